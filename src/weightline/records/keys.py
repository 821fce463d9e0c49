"""Idempotency keys that say when their call was made and when its caller gives it up.

The leader refuses a call that reaches it outside that span, so no proxy can deliver it after a later one.
The refusal uses the key up and tells the time, so a caller whose clock is wrong can try again safely.
"""

import re

from weightline.records.reasons import Code, Reason

OUT_OF_TIME = "out_of_time"
AHEAD_S = 1.0
"""How far a caller's clock may be ahead of the leader's before it has to correct for that."""

_TIMED = re.compile(r"valid:(\d{1,15})-(\d{1,15}):.*")
"""It also fits the keys of a call's steps, which begin with the call's."""
_TOLD = re.compile(r"the cluster's time is (\d+\.\d+)")


def timed(made_at: float, limit_s: float, unique: str) -> str:
    return f"valid:{max(0, int(made_at * 1000))}-{max(0, int((made_at + limit_s) * 1000))}:{unique}"


def refusal_for_time(key: str, now: float) -> Reason | None:
    span = _TIMED.fullmatch(key)
    if span is None or int(span[1]) / 1000 - AHEAD_S <= now <= int(span[2]) / 1000:
        return None
    message = f"this call came outside the time that its key allows; the cluster's time is {now:.3f}"
    return Reason(Code.CONFLICT, message, OUT_OF_TIME)


def is_void_by(key: str, at: float) -> bool:
    span = _TIMED.fullmatch(key)
    return span is not None and int(span[2]) / 1000 < at


def time_told_by(refusal: Reason) -> float | None:
    told = _TOLD.search(refusal.message) if refusal.cause == OUT_OF_TIME else None
    return float(told[1]) if told else None

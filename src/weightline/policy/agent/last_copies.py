"""Copies that may be a version's last, which are evicted only once the origin is confirmed to have them."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass
from math import inf

from weightline.policy.agent.actions import ActionQueue, ConfirmAtOrigin, Note
from weightline.policy.agent.disk_usage import Copy
from weightline.policy.agent.events import OriginExamined
from weightline.records.reasons import Code, Reason

CONFIRMED_FOR_S = 10.0
REMEMBER_TROUBLE_S = 30.0
OVERDUE_S = 2.0
RETRY_S = 1.0


@dataclass(slots=True)
class _Check:
    """The question whether the origin has one version, and its latest answer."""

    asked_at: float
    answer: OriginExamined | None = None
    answered_at: float = inf
    """Infinite while the question is out."""

    @property
    def confirmed(self) -> bool:
        return self.answer is not None and not (self.answer.lost or self.answer.problem)

    def problem(self, now: float) -> str | None:
        if self.answer:
            return self.answer.problem
        return "it has not finished answering" if now >= self.asked_at + OVERDUE_S else None


class LastCopies:
    """Asks the origin about such copies when they are chosen for eviction, and remembers briefly."""

    def __init__(self, actions_due: ActionQueue) -> None:
        self._actions_due = actions_due
        self._checks: dict[str, _Check] = {}

    def examined(self, answer: OriginExamined, now: float) -> None:
        check = self._checks[answer.version]
        check.answer, check.answered_at = answer, now
        if answer.lost:
            text = f"keeping the copy of {answer.version}, since the origin has lost or damaged its files"
            self._actions_due.add(Note(text, alarming=True))

    def expire(self, now: float) -> None:
        self._checks = {
            version: check
            for version, check in self._checks.items()
            if now < check.answered_at + (CONFIRMED_FOR_S if check.confirmed else REMEMBER_TROUBLE_S)
        }

    def lost(self) -> tuple[str, ...]:
        return tuple(version for version, check in self._checks.items() if check.answer and check.answer.lost)

    def order(self, victims: Iterable[Copy], last: Collection[str], now: float) -> Iterable[Copy]:
        """Reorders victims for eviction, and leaves out last copies whose files the origin has lost.

        While the origin is silent, copies that need no answer from it go first.
        """
        if not self._checks:
            return victims

        def rank(copy: Copy) -> float:
            check = self._checks.get(copy.version)
            if copy.version not in last or (check and check.confirmed):
                return -inf
            # One version's bucket may refuse us for good, so the others get their turn.
            return check.asked_at if check and check.problem(now) else -1.0

        lost = set(self.lost()).intersection(last)
        victims = (copy for copy in victims if copy.version not in lost)
        return sorted(victims, key=rank) if self._problem(now) else victims

    def allow(self, victims: Iterable[Copy], last: Collection[str], now: float) -> bool:
        """Whether all of them may go now. If not, the origin is asked."""
        allowed = True
        for copy in victims:
            check = self._checks.get(copy.version)
            if copy.version in last and not (check and check.confirmed):
                allowed = False
                if check is None or now >= check.answered_at + RETRY_S:
                    self._checks[copy.version] = _Check(now, check.answer if check else None)
                    self._actions_due.add(ConfirmAtOrigin(copy.manifest))
        return allowed

    def reason_to_wait(self, now: float) -> Reason | None:
        """Why a fetch waits for room that `allow` has not granted. It is None until an answer is overdue."""
        if (problem := self._problem(now)) is None:
            return None
        message = (
            "making room would evict what may be the last copy of another version, "
            f"and the origin has not confirmed that it still has that version: {problem}"
        )
        return Reason(Code.ORIGIN_UNAVAILABLE, message, "last_copy")

    def _problem(self, now: float) -> str | None:
        return next(filter(None, (check.problem(now) for check in self._checks.values())), None)

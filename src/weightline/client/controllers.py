"""Gets one answer from whichever controller gives it first.

A fault must not multiply the load, or the controllers never recover from it. So a connection that has had its
handshake is kept whatever the answer was, retries slow down, and hedging waits longer while answers are slow.
journal/reconnect-storms.md has the measurements.
"""

import math
import random
import ssl
import threading
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from http.client import HTTPException, HTTPResponse
from queue import Empty, SimpleQueue
from urllib.parse import quote

import msgspec

from weightline.client.connections import Controller
from weightline.client.forking import await_before_fork
from weightline.net import lookup
from weightline.net.pki.identity import KEY_EXCHANGE
from weightline.records.anywhere import RECALLING_SHARES, SITE_UNREACHABLE
from weightline.records.keys import OUT_OF_TIME
from weightline.records.reasons import OUTCOME_UNKNOWN, PASSING, Code, WeightlineError
from weightline.records.views import LATE_HEADER, LEADING_HEADER, RETRY_HEADER, Failure

HEDGE_S = 0.7
"""When a call is also sent to the next controller.

Two silent controllers of five then still leave time for a third within 3 s.
"""
MAX_FIRST_HEDGE_S = 1.8
"""The longest that HEDGE_S grows to after a slow answer. It too leaves time for a third controller."""
BUSY_PATIENCE = 4
FIRST_RETRY_S = 0.2
MAX_RETRY_S = 2.5
LAST_CHANCE_S = 1.5
"""Once a majority has refused a call, the others have this long to accept it."""
MAX_LOOKUP_S = 30.0
"""A call's time limit is extended by its name look-ups, up to this much."""

_LOCAL = (
    Code.BAD_CONFIG,
    Code.INTERNAL,
    Code.UNAUTHORIZED,
    Code.FORBIDDEN,
    Code.ORIGIN_UNAVAILABLE,
    Code.NOT_FOUND,
    Code.METHOD_NOT_ALLOWED,
)
"""These can come from one controller's certificate, tokens, network or release, so the others are asked."""
_OUTCOME_UNKNOWN = (Code.CATALOG_UNAVAILABLE, Code.ORIGIN_UNAVAILABLE, Code.INTERNAL)
_OF_OTHER_SITES = ("no_majority", "not_yet_lasting", SITE_UNREACHABLE, RECALLING_SHARES)


@dataclass(frozen=True)
class Call:
    method: str
    path: str
    body: bytes | None
    headers: Mapping[str, str]
    timeout_s: float
    stream: bool = False
    instead_of_retrying: str | None = None
    """If set, a copy that may have had its effect is not sent again, and this tells the user what to do."""


class _Late(msgspec.Struct):
    status: int
    body: msgspec.Raw


def at_site(path: str, site: str | None) -> str:
    return (
        f"{path}{'&' if '?' in path else '?'}site={quote(site, safe='', errors='replace')}" if site else path
    )


class Attempt:
    """One call to one controller, on a thread of its own so that a silent controller blocks nobody."""

    response: HTTPResponse

    def __init__(self, controller: Controller, call: Call, finished: "SimpleQueue[Attempt]") -> None:
        self.controller = controller
        self.connection = controller.connection(call.timeout_s)
        self.began = time.monotonic()
        self.body = b""
        self.error: WeightlineError | None = None
        self.retry_after_s = 0.0
        self.delay_s = 0.0
        """From the request to the beginning of its answer."""
        self.sent = self.is_leading = False
        self.beat_at = -math.inf
        """When its controller last showed that it is still at work on a long call."""
        self._looked_up_at: float | None = self.began if self.connection.sock else None
        self._lock = threading.Lock()
        self._abandoned = self._pooled = False
        (thread := threading.Thread(target=self._run, args=(call, finished), daemon=True)).start()
        await_before_fork(thread)

    @property
    def lookup_s(self) -> float:
        return (self._looked_up_at or time.monotonic()) - self.began

    @property
    def may_have_acted(self) -> bool:
        code = self.error.reason.code if self.error else None
        return self.sent and code in (None, *_OUTCOME_UNKNOWN)

    def abandon(self) -> None:
        with self._lock:
            self._abandoned = True
            if not self._pooled:
                self.connection.cut()

    def _run(self, call: Call, finished: "SimpleQueue[Attempt]") -> None:
        url, reusable = self.controller.url, False
        try:
            self._exchange(call)
            reusable = True
        except ssl.SSLCertVerificationError as error:
            message = f"{url} is not trusted ({error.verify_message}); check ca_file and its clock"
            self.error = WeightlineError(Code.BAD_CONFIG, message)
        except (OSError, HTTPException, ValueError) as error:
            cause = getattr(error, "strerror", None) or str(error) or type(error).__name__
            self.error = WeightlineError(Code.CATALOG_UNAVAILABLE, f"{url}: {cause}")
            if not self._abandoned:
                # Whatever broke this connection has probably broken the idle ones too.
                self.controller.close()
        with self._lock:
            if self._abandoned or not reusable:
                self.connection.close()
            elif self.error or not call.stream:
                self._pooled = True
                self.controller.keep(self.connection)
        finished.put(self)

    def _exchange(self, call: Call) -> None:
        if self.connection.sock is None:
            try:
                lookup.resolve(self.controller.host)
            except OSError:
                self._looked_up_at = self.began
                raise
            self._looked_up_at = time.monotonic()
            self.connection.connect()
        with self._lock:
            if self._abandoned:
                return
            self.sent = True
        asked_at = time.monotonic()
        self.connection.request(
            call.method, self.controller.path + call.path, call.body, {**call.headers, LATE_HEADER: "true"}
        )
        self.response = response = self.connection.getresponse()
        self.delay_s = time.monotonic() - asked_at
        self.is_leading = bool(response.getheader(LEADING_HEADER))
        if response.status == 200 and call.stream:
            return
        parts = []
        while response.getheader(LATE_HEADER) and (part := response.read1()):
            parts.append(part)
            self.beat_at = time.monotonic()
        self.body = b"".join((*parts, response.read()))
        if response.headers.get_content_type() != "application/json":
            raise HTTPException(f"HTTP {response.status} {response.reason}, not from a Weightline controller")
        status = response.status
        if response.getheader(LATE_HEADER):
            late = msgspec.json.decode(self.body, type=_Late)
            status, self.body = late.status, bytes(late.body)
        if status == 200:
            return
        self.error = WeightlineError.of(msgspec.json.decode(self.body, type=Failure).reason)
        if self.error.reason.code is Code.OVERLOADED:
            asked = response.getheader("Retry-After", "")
            self.retry_after_s = (int(asked) if asked.isdecimal() else 1) * random.uniform(1, 1.5)


class Controllers:
    """All of a cluster's controllers, of which the last to answer promptly is asked first. Thread-safe."""

    def __init__(self, urls: Sequence[str], ca_file: str | None) -> None:
        if not urls:
            raise WeightlineError(Code.BAD_CONFIG, "no controller given; list their URLs under `api`")
        secure = [url.strip().lower().startswith("https:") for url in urls]
        tls = _trust(ca_file) if any(secure) else None
        self._all = [Controller(url, tls if each else None) for url, each in zip(urls, secure, strict=True)]
        self._preferred = random.randrange(len(urls))
        self._last_delay_s = 0.0
        self._spared: Controller | None = None
        self.has_answered = False

    def close(self) -> None:
        for controller in self._all:
            controller.close()

    def avoid(self, controller: Controller) -> None:
        controller.note_failure()
        if self._all[self._preferred] is controller:
            self._preferred = (self._preferred + 1) % len(self._all)

    def has_better_than(self, controller: Controller) -> bool:
        return bool(controller.slowness_s) and not all(each.slowness_s for each in self._all)

    def ask(self, call: Call, hedge_s: float = HEDGE_S) -> Attempt:
        """Tries the next controller when one fails or is slow, until one answers or the time is up."""
        order = self._all[self._preferred :] + self._all[: self._preferred]
        # A call that hedges late goes to the controller that its caller has just seen answering.
        if hedge_s <= HEDGE_S:
            order.sort(key=lambda controller: controller.slowness_s)
        first_hedge_s = max(hedge_s, min(2 * self._last_delay_s, MAX_FIRST_HEDGE_S))
        try:
            answer = _Race(call, order, hedge_s, first_hedge_s).run()
        except WeightlineError:
            # With a time limit that is shorter than a hedge, no other controller has been asked.
            self.avoid(order[0])
            raise
        self._last_delay_s, self.has_answered = answer.delay_s, True
        if answer.controller is order[0] and answer.is_leading:
            self._spare(answer.controller)
        else:
            self._preferred = self._all.index(answer.controller)
        if answer.error:
            raise answer.error
        return answer

    def _spare(self, leader: Controller) -> None:
        """Only once for each leader, since it may be the one controller that this client can reach."""
        others = [n for n, each in enumerate(self._all) if each is not leader and not each.slowness_s]
        if others and leader is not self._spared:
            self._spared, self._preferred = leader, random.choice(others)


class _Race:
    """The attempts of one call."""

    def __init__(self, call: Call, order: list[Controller], hedge_s: float, first_hedge_s: float) -> None:
        self._call = call
        self._order = order
        self._hedge_s = hedge_s
        self._first_hedge_s = first_hedge_s
        self._next_at = time.monotonic()
        self._deadline = self._next_at + call.timeout_s
        self._free_at = dict.fromkeys(order, self._next_at)
        self._attempts: list[Attempt] = []
        self._running: list[Attempt] = []
        self._errors: dict[Controller, WeightlineError] = {}
        self._refusals: list[WeightlineError] = []
        self._finished: SimpleQueue[Attempt] = SimpleQueue()

    def run(self) -> Attempt:
        """Returns the attempt that has the cluster's answer, which may be an error."""
        try:
            while (self._running or self._free_at) and (left_s := self._left_s()) > 0:
                try:
                    attempt = self._finished.get(timeout=min(left_s, self._launch_if_due()))
                except Empty:
                    continue
                self._running.remove(attempt)
                if attempt.error is None or self._is_final(attempt.error):
                    self._won(attempt)
                    return attempt
                if (advice := self._call.instead_of_retrying) and attempt.may_have_acted:
                    message = f"{attempt.error}; the outcome is unknown, so {advice}"
                    raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, OUTCOME_UNKNOWN)
                self._failed(attempt, attempt.error)
        finally:
            for attempt in self._running:
                attempt.abandon()
        raise self._give_up()

    def _left_s(self) -> float:
        lookup_s = max((attempt.lookup_s for attempt in self._attempts), default=0.0)
        return self._deadline + min(lookup_s, MAX_LOOKUP_S) - time.monotonic()

    def _launch_if_due(self) -> float:
        """Returns how long to wait before looking again."""
        if not self._free_at:
            return self._hedge_s
        now, controller = time.monotonic(), min(self._free_at, key=self._free_at.__getitem__)
        silent_at = (attempt.beat_at + self._hedge_s for attempt in self._running)
        if (wait_s := max(self._next_at, self._free_at[controller], *silent_at) - now) > 0:
            return wait_s
        del self._free_at[controller]
        call = self._call
        if call.method != "GET" and (first := next((a for a in self._attempts if a.may_have_acted), None)):
            call = replace(call, headers={**call.headers, RETRY_HEADER: f"{(now - first.began) * 1000:.0f}"})
        self._running.append(Attempt(controller, call, self._finished))
        self._attempts.append(self._running[-1])
        if 2 * len(self._running) > len(self._order):
            # A silent majority means that all are busy, and more copies would make it worse.
            self._next_at = now + self._hedge_s * BUSY_PATIENCE
        else:
            self._next_at = now + (self._first_hedge_s if len(self._attempts) == 1 else self._hedge_s)
        return self._next_at - now

    def _is_final(self, error: WeightlineError) -> bool:
        if error.reason.code is Code.INTERNAL and self._hedge_s >= self._call.timeout_s:
            # The caller allows no second copy, and this one may have done part of its work.
            return True
        if error.reason.code is Code.NOT_FOUND and error.reason.cause not in (None, "unknown_site"):
            return True  # It is the catalog that lacks something.
        # With these causes, another controller would say the same.
        return error.reason.code not in PASSING + _LOCAL or error.reason.cause in (
            OUT_OF_TIME,
            OUTCOME_UNKNOWN,
        )

    def _won(self, winner: Attempt) -> None:
        winner.controller.note_answer(winner.delay_s)
        for loser in self._running:
            if loser.began < winner.began:
                loser.controller.note_overtaken(time.monotonic() - loser.began)
        if not self._call.stream and self._hedge_s <= HEDGE_S:
            # Copies of a short call that have been sent are left to finish, which saves their connections.
            self._running = [loser for loser in self._running if not loser.sent]

    def _failed(self, attempt: Attempt, error: WeightlineError) -> None:
        now, count = time.monotonic(), len(self._order)
        self._errors[attempt.controller] = error
        attempt.controller.note_failure()
        self._next_at = now
        if error.reason.code in _LOCAL:
            self._refusals.append(error)
            if 2 * len(self._refusals) > count:
                self._deadline = min(self._deadline, now + LAST_CHANCE_S)
            return
        if 2 * len(self._refusals) <= count:
            self._free_at[attempt.controller] = now + attempt.retry_after_s
        if error.reason.cause == "ask_another":
            # The cluster is well, so only this controller is left alone for a while.
            self._free_at[attempt.controller] = now + MAX_RETRY_S
        elif (retries := len(self._attempts) - count) >= 0:
            self._next_at += min(FIRST_RETRY_S * 2 ** min(retries, 8), MAX_RETRY_S) * random.uniform(0.5, 1)

    def _give_up(self) -> WeightlineError:
        harmless = self._call.method == "GET" or not any(each.may_have_acted for each in self._attempts)
        if 2 * len(self._refusals) > len(self._order):
            unknown = [error for error in self._refusals if error.reason.code in _OUTCOME_UNKNOWN]
            if harmless or unknown:
                return (unknown or self._refusals)[-1]
        errors = list(self._errors.values())
        if harmless and errors and all(error.reason.code is Code.OVERLOADED for error in errors):
            return errors[0]
        if errors and all(error.reason.cause in _OF_OTHER_SITES for error in errors):
            return errors[-1]
        causes = dict.fromkeys(
            str(self._errors.get(each) or f"{each.url}: no answer") for each in self._order
        )
        message = f"no controller could serve this in {self._call.timeout_s:g} s ({'; '.join(causes)})"
        return WeightlineError(Code.CATALOG_UNAVAILABLE, message)


def _trust(ca_file: str | None) -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"cannot use ca_file {ca_file}: {error}") from None
    # Offering the controllers' curve at once saves a round trip.
    context.set_ecdh_curve(KEY_EXCHANGE)
    return context

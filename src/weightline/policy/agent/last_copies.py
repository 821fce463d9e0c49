"""Any copy may be a version's last, so none is given up until its bytes are confirmed to be elsewhere."""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from math import inf

from weightline.policy.agent.actions import ActionQueue, CallOffConfirmation, ConfirmElsewhere, Note
from weightline.policy.agent.disk_usage import Copy
from weightline.policy.agent.events import Confirming, LookedElsewhere
from weightline.records.manifests import Manifest
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase
from weightline.records.versions import MAX_DAMAGE

CONFIRMED_FOR_S = 10.0
REMEMBER_TROUBLE_S = 30.0
OVERDUE_S = 2.0
RETRY_S = 1.0
CRAWL = (10.0, 10e6, 600.0)
"""After so many seconds, a read crawls if it is below this rate and would take over so many in all."""

Doubtful = Mapping[str, Manifest | None]
"""The versions whose files an eviction would delete. A leftover may have no manifest."""


@dataclass(slots=True)
class _Check:
    """The question whether one version's bytes are elsewhere, and the latest news of it."""

    asked_at: float
    news: LookedElsewhere | Confirming | None = None
    answered_at: float = inf
    """Infinite while the question is out."""
    relied_on: bool = False
    """Another machine has been promised this copy since the question, so its promise would be circular."""
    called_off: bool = False
    furthest: tuple[int, ...] = (0, 0, 0)
    """The most that any try has reached: of all bytes, of the holders' bytes, and of the origin's ranges."""

    @property
    def lost(self) -> bool:
        return isinstance(self.news, LookedElsewhere) and bool(self.news.lost)

    @property
    def confirmed(self) -> bool:
        return isinstance(self.news, LookedElsewhere) and not (self.news.lost or self.news.problem)

    def problem(self, now: float) -> str | None:
        if self.news:
            return self.news.problem
        return "it has not finished answering" if now >= self.asked_at + OVERDUE_S else None

    def is_reading(self, now: float) -> bool:
        """Whether it is overdue only because many bytes are being read."""
        under_way = isinstance(self.news, Confirming) and not self.news.problem
        return under_way and now >= self.asked_at + OVERDUE_S

    def crawls(self, total_bytes: int, now: float) -> bool:
        after_s, bytes_per_s, longest_s = CRAWL
        read_bytes, took_s = (
            self.news.read_bytes if isinstance(self.news, Confirming) else 0,
            now - self.asked_at,
        )
        return took_s >= after_s and read_bytes < took_s * min(bytes_per_s, total_bytes / longest_s)

    def is_late(self, now: float) -> bool:
        return bool(self.problem(now)) or self.is_reading(now)


class LastCopies:
    """Asks about each copy that is chosen for eviction, and remembers the answer briefly.

    Either the origin is read, or another holder vouches for its own copy. A holder that vouches gives up
    every promise that it has asked of others, so no circle of machines can rely on each other.
    """

    def __init__(self, actions_due: ActionQueue) -> None:
        self._actions_due = actions_due
        self._checks: dict[str, _Check] = {}
        self._awaited = False
        self._lost_files: dict[str, float] = {}
        """By SHA-256: when the origin was found to lack it."""

    def hear(self, news: LookedElsewhere | Confirming, now: float) -> None:
        check = self._checks[news.version]
        if isinstance(news, Confirming):
            # A try that only repeats what a failed one had read is no progress, and leaves the trouble shown.
            furthest = tuple(map(max, check.furthest, (news.read_bytes, news.holders_bytes, news.ranges)))
            if news.problem or furthest != check.furthest or not (check.news and check.news.problem):
                check.news, check.furthest = news, furthest
            return
        check.news, check.answered_at = news, now
        if news.called_off or (news.holder and check.relied_on):
            del self._checks[news.version]
        elif news.lost:
            self.found_lost(news.lost, now)
            text = f"keeping the copy of {news.version}, since the origin has lost or damaged its files"
            self._actions_due.add(Note(text, alarming=True))

    def found_lost(self, hashes: Iterable[str], now: float) -> None:
        self._lost_files |= dict.fromkeys(hashes, now)

    def forget_losses(self, before: float) -> bool:
        """The origin may have been repaired since. Says whether there were any."""
        stale = [version for version in self.lost() if self._checks[version].answered_at < before]
        for version in stale:
            del self._checks[version]
        return bool(stale)

    def is_leaving(self, version: str) -> bool:
        check = self._checks.get(version)
        return check is not None and (check.confirmed or check.answered_at == inf) and not check.relied_on

    def promise(self, version: str) -> None:
        """Another machine is about to rely on this one's copy."""
        if check := self._checks.get(version):
            check.relied_on = True
            if isinstance(check.news, LookedElsewhere) and check.news.holder:
                del self._checks[version]

    def expire(self, now: float) -> None:
        self._checks = {
            version: check
            for version, check in self._checks.items()
            if now < check.answered_at + (CONFIRMED_FOR_S if check.confirmed else REMEMBER_TROUBLE_S)
        }
        self._lost_files = {
            file: at for file, at in self._lost_files.items() if now < at + REMEMBER_TROUBLE_S
        }

    def lost(self) -> tuple[str, ...]:
        return tuple(version for version, check in self._checks.items() if check.lost)

    def lost_files(self) -> tuple[str, ...]:
        """Only some, since a controller that hears of one looks at the whole version."""
        return tuple(self._lost_files)[-MAX_DAMAGE:]

    def is_ripe(self, version: str, now: float) -> bool:
        """Whether it is confirmed, and half of the time for which that counts has passed."""
        check = self._checks.get(version)
        return check is not None and check.confirmed and now >= check.answered_at + CONFIRMED_FOR_S / 2

    def late(self, now: float) -> list[str]:
        return [version for version, check in self._checks.items() if check.is_late(now)]

    def asked_at(self, versions: Iterable[str]) -> float:
        """When the latest question about any of them was put."""
        return max((self._checks[v].asked_at for v in versions if v in self._checks), default=-inf)

    def order(self, victims: Iterable[Copy], last: Collection[str], now: float) -> Iterable[Copy]:
        """Reorders victims for eviction, and leaves out those whose files the origin has lost.

        While an answer is late, copies that may get a quicker one go first. `last` probably get none.
        """
        if not self._checks:
            return victims

        def rank(copy: Copy) -> tuple[int, float]:
            check = self._checks.get(copy.version)
            if not copy.precious or (check and check.confirmed):
                return 0, 0.0
            if check and check.is_late(now):
                # One version's bucket may refuse us or crawl for good, so the others get their turn.
                is_poor = check.problem(now) or check.crawls(copy.manifest.bytes, now)
                return 4 if is_poor else 2, check.asked_at
            return 3 if copy.version in last else 1, 0.0

        lost = set(self.lost())
        victims = (copy for copy in victims if not (copy.version in lost and copy.precious))
        return sorted(victims, key=rank) if self.late(now) else victims

    def unconfirmed(self, doubtful: Doubtful, now: float) -> list[str]:
        """Those that may not go yet. It asks about each of them."""
        waiting = []
        for version, manifest in doubtful.items():
            check = self._checks.get(version)
            if not (check and check.confirmed):
                waiting.append(version)
                self._awaited = True
                if check is None or now >= check.answered_at + RETRY_S:
                    again = _Check(now, check.news, furthest=check.furthest) if check else None
                    self._checks[version] = again or _Check(now)
                    self._actions_due.add(ConfirmElsewhere(version, manifest))
        return waiting

    def call_off_needless(self) -> None:
        """Ends the open questions, unless an eviction has waited for one since the last call.

        The oldest goes on if a later one has overtaken it, since its copy is first in line for the next.
        """
        awaited, self._awaited = self._awaited, False
        by_age = sorted(self._checks.items(), key=lambda item: item[1].asked_at)
        in_line = [
            (version, check) for version, check in by_age if check.confirmed or check.answered_at == inf
        ]
        for version, check in () if awaited else in_line[1:]:
            if check.answered_at == inf and not check.called_off:
                check.called_off = True
                self._actions_due.add(CallOffConfirmation(version))

    def wait_for(self, unconfirmed: Iterable[str], wanted: Manifest, now: float) -> CopyWork | None:
        """What to report of a fetch that needs their room. It is None until an answer is late."""
        checks = {version: self._checks[version] for version in unconfirmed} | self._checks
        preamble = "making room would evict what may be the last copy of"
        for version, check in checks.items():
            if isinstance(check.news, Confirming) and check.is_reading(now):
                message = f"{preamble} {version}, which is first being read at the origin or another machine"
                reason, read = Reason(Code.STALLED, message, "last_copy"), check.news.read_bytes
                return CopyWork(
                    wanted.version, Phase.WAITING, 0, wanted.bytes, reason=reason, proof_bytes=read
                )
        for version, check in checks.items():
            if problem := check.problem(now):
                message = f"{preamble} {version}, and the origin has not confirmed that it has it: {problem}"
                reason = Reason(Code.ORIGIN_UNAVAILABLE, message, "last_copy")
                return CopyWork(wanted.version, Phase.WAITING, 0, wanted.bytes, reason=reason)
        return None

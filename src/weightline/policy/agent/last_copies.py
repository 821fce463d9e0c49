"""Whether a copy's bytes are elsewhere: recent orders mark it as evictable, or the origin has confirmed it.

A *proof* shows that the origin has the files right. A *look* shows only that they are there, and so can only
renew a proof while other victims are checked. That counts for the evictions that the proof was made for.
"""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from math import inf

from msgspec.structs import replace

from weightline.policy.agent.actions import ActionQueue, CallOffConfirmation, ConfirmElsewhere, Note
from weightline.policy.agent.disk_usage import Copy
from weightline.policy.agent.events import Confirming, LookedElsewhere
from weightline.policy.agent.leases import Leases
from weightline.records.manifests import Manifest
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase
from weightline.records.versions import MAX_DAMAGE

CONFIRMED_FOR_S = 9.0
"""From when the files were seen. No last copy may go 10 s after a loss."""
REMEMBER_TROUBLE_S = 30.0
OVERDUE_S = 2.0
SHARED_OVERDUE_S = 0.5
"""The same if another custodian could read its copy. A store that needs no read has answered by then."""
RETRY_S = 1.0
ASKED_AT_ONCE = 128
"""Further questions wait until some of these have been answered, or are overdue."""
CRAWL = (10.0, 10e6, 600.0)
"""After so many seconds, a read crawls if it is below this rate and would take over so many in all."""
RELIEF = (10.0, 100e6)
"""For what the origin has lost, a custodian's read is awaited so long, plus its time at this rate."""
LAST_COPIES_WAIT_S = 3600.0
"""A last copy goes last until it has been idle for this long. Or old versions would fill the disk."""

Doubtful = Mapping[str, Manifest | None]
"""The versions whose files an eviction would delete. A leftover may have no manifest."""


@dataclass(slots=True)
class _Wait:
    """The evictions that wait for one version. Each is known by the name that its caller gives it."""

    since: float
    goes_well: bool = True
    looked: bool = False
    evictions: set[str] = field(default_factory=set)
    """Those that have asked since the last `settle`."""
    proved_for: set[str] = field(default_factory=set)
    """Those that have waited ever since a proof was fresh."""
    hurried_rounds: int = 0
    """It is positive while one of them does not give way, whichever of them asks first."""
    was_marked: bool = False
    """A custodian's read marks it only briefly, and one custodian reads large victims one after another."""


@dataclass(slots=True)
class _Check:
    """The question whether the origin has one version's bytes, and the latest news of it."""

    asked: ConfirmElsewhere
    asked_at: float
    news: LookedElsewhere | Confirming | None = None
    furthest: tuple[int, ...] = (0, 0)
    """The most that any try has reached: of bytes, and of ranges."""
    bytes_per_s: float = 0.0
    """Of all this machine's reads since it was asked, as of the latest news."""
    answered_at: float = inf
    """Infinite while the question is out."""
    called_off: bool = False

    @property
    def lapses_at(self) -> float:
        if isinstance(self.news, LookedElsewhere) and self.confirmed:
            return self.answered_at - self.news.age_s + CONFIRMED_FOR_S
        return self.answered_at + REMEMBER_TROUBLE_S

    @property
    def lost(self) -> bool:
        return isinstance(self.news, LookedElsewhere) and bool(self.news.lost)

    @property
    def confirmed(self) -> bool:
        return isinstance(self.news, LookedElsewhere) and not (self.news.lost or self.news.problem)

    @property
    def proves(self) -> bool:
        return self.confirmed and not (self.asked.only_look or self.called_off)

    def problem(self, now: float) -> str | None:
        if self.news:
            return self.news.problem if isinstance(self.news, LookedElsewhere) else None
        return "it has not finished answering" if now >= self.asked_at + OVERDUE_S else None

    def is_reading(self, now: float) -> bool:
        """Whether it is overdue only because many bytes are being read."""
        return isinstance(self.news, Confirming) and now >= self.asked_at + OVERDUE_S

    def crawls(self, total_bytes: int, now: float) -> bool:
        """Not in a queue, at whose end any other victim would begin."""
        if isinstance(self.news, Confirming) and self.news.is_hashed:
            return False
        after_s, bytes_per_s, longest_s = CRAWL
        read_bytes, took_s = (
            self.news.read_bytes if isinstance(self.news, Confirming) else 0,
            now - self.asked_at,
        )
        return took_s >= after_s and read_bytes < took_s * min(bytes_per_s, total_bytes / longest_s)

    def is_late(self, now: float) -> bool:
        return bool(self.problem(now)) or self.is_reading(now)


class LastCopies:
    """Holds back each eviction that is not marked, asks the origin about it, and has its custody ended.

    A proof is safe whatever others do. So only the marks rest on the leader.
    """

    def __init__(self, leases: Leases, actions_due: ActionQueue) -> None:
        self.warmed: Collection[str] = ()
        """As in `Wants`."""
        self.reserve_holds_any = True
        """Whether the largest version fits into a whole reserve."""
        self._leases = leases
        self._actions_due = actions_due
        self._checks: dict[str, _Check] = {}
        self._waits: dict[str, _Wait] = {}
        self._found_last: dict[str, float] = {}
        """When each victim was last seen to have no other custodian."""
        self._lost_files: dict[str, float] = {}
        """By SHA-256: when the origin was found to lack it."""

    def hear(self, news: LookedElsewhere | Confirming, now: float) -> None:
        check = self._checks[news.version]
        if isinstance(news, Confirming) and news.awaits_controller:
            check.asked_at = now
        elif isinstance(news, Confirming):
            # A try that only repeats what a failed one had read is no progress, and leaves the trouble shown.
            furthest = tuple(map(max, check.furthest, (news.read_bytes, news.ranges)))
            if furthest != check.furthest or not (check.news and check.problem(now)):
                check.news, check.furthest = news, furthest
            check.bytes_per_s = news.read_bytes / max(now - check.asked_at, 1e-3)
        elif news.called_off:
            del self._checks[news.version]
        else:
            check.news, check.answered_at, check.bytes_per_s = news, now, 0.0
            if wait := self._waits.get(news.version):
                wait.looked, wait.was_marked = check.confirmed, wait.was_marked and not news.lost
                if news.lost:
                    wait.proved_for.clear()
            if news.lost:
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

    def ask_anew(self, versions: Iterable[str]) -> None:
        """After a purge, a question from before would take the deleted files for lost.

        After news of damage, an answer from before may have missed it.
        """
        for version in versions:
            self._call_off(version)
            self._waits.pop(version, None)
            if (check := self._checks.get(version)) and check.answered_at < inf:
                del self._checks[version]

    def expire(self, now: float) -> None:
        self._checks = {version: check for version, check in self._checks.items() if now < check.lapses_at}
        self._found_last |= {version: now for version in self._waits if self._leases.is_last(version)}
        self._found_last, self._lost_files = (
            {name: at for name, at in each.items() if now < at + REMEMBER_TROUBLE_S}
            for each in (self._found_last, self._lost_files)
        )

    def lost(self) -> tuple[str, ...]:
        return tuple(version for version, check in self._checks.items() if check.lost)

    def lost_files(self) -> tuple[str, ...]:
        """Only some, since a controller that hears of one looks at the whole version."""
        return tuple(self._lost_files)[-MAX_DAMAGE:]

    def spare(self) -> tuple[str, ...]:
        """As in `CustodyReport`, like the next two."""
        return tuple(self._waits)

    def pressing(self) -> tuple[str, ...]:
        return tuple(version for version, wait in self._waits.items() if not wait.goes_well)

    def proved(self) -> tuple[str, ...]:
        return tuple(version for version, wait in self._waits.items() if wait.proved_for)

    def may_go(self, version: str, now: float, eviction: str | None = None, alone: bool = False) -> bool:
        """`alone`: no controller is there to end a custody, and the disk cannot wait for one."""
        if self._leases.is_evictable(version, now):
            return True
        check = self._checks.get(version)
        if not (check and check.confirmed and (alone or version not in self._leases.custody)):
            return False
        return check.proves or eviction in self._passed_for(version)

    def may_be_refused(self, versions: Iterable[str], eviction: str, now: float) -> bool:
        """Whether neither the origin nor a custodian has confirmed one of them since its wait began."""
        marked = {version for version, wait in self._waits.items() if wait.was_marked}
        return not all(
            self.may_go(v, now) or eviction in self._passed_for(v) or v in marked for v in versions
        )

    def expected_s(self, doubtful: Doubtful, now: float) -> float:
        """How much longer their wait will last: by the rate of their reads, or else as long as it has."""
        awaited = {version: each for version, each in doubtful.items() if version in self._waits}
        waited_s = now - min((self._waits[version].since for version in awaited), default=now)
        checks = [c for c in map(self._checks.get, awaited) if c and c.news and not c.confirmed]
        if not checks:
            return waited_s
        bytes_per_s = max(check.bytes_per_s for check in checks)
        total_bytes = sum(manifest.bytes if manifest else inf for manifest in awaited.values())
        return total_bytes / bytes_per_s - waited_s if bytes_per_s else inf

    def late(self, now: float) -> list[str]:
        return [version for version, check in self._checks.items() if check.is_late(now)]

    def failed(self) -> list[str]:
        """The versions whose latest question was answered with a loss or a problem."""
        return [v for v, check in self._checks.items() if check.answered_at < inf and not check.confirmed]

    def has_met_trouble(self) -> bool:
        """Whether some question has failed, which says more than one that is only late."""
        return any(isinstance(c.news, LookedElsewhere) and c.news.problem for c in self._checks.values())

    def hopeless(self, patience_s: float, now: float) -> list[str]:
        """The versions whose question has failed, or has been out for that long."""
        return [
            version
            for version, check in self._checks.items()
            if check.is_late(now)
            and (isinstance(check.news, LookedElsewhere) or now >= check.asked_at + patience_s)
        ]

    def asked_at(self, versions: Iterable[str]) -> float:
        """When the latest question about any of them was put."""
        return max((self._checks[v].asked_at for v in versions if v in self._checks), default=-inf)

    def order(self, victims: Iterable[Copy], now: float, ahead: bool = False) -> list[Copy]:
        """Puts first the victims that can go soonest, and leaves out those that nobody else can confirm.

        `ahead` of need there is time, so a last copy that has long been idle keeps its place. It does so for
        a start too if the reserve cannot spare all starts a check, or dead copies would crowd out live ones.
        """

        def rank(copy: Copy) -> tuple[int, float]:
            version, check, wait = copy.version, self._checks.get(copy.version), self._waits.get(copy.version)
            if not copy.precious or self.may_go(version, now):
                return 0, 0.0
            is_old = takes_old and (now >= copy.used_at + LAST_COPIES_WAIT_S or version in retired)
            if self._passed_for(version):
                # It keeps its place while its answer is renewed, or many victims would never all have passed.
                return 0 if is_old else 1, 0.0
            if version in lost:
                return 5, now
            is_thin = self._leases.is_thin(version, now)
            if check and (check.problem(now) if is_thin else check.is_late(now)):
                # One version's bucket may refuse us or crawl for good, so the others get their turn.
                is_poor = check.problem(now) or check.crawls(copy.manifest.bytes, now)
                return 5 if is_poor else 3, check.asked_at
            if answers and (is_old or is_thin):
                return 0 if is_old or ahead else 1, 0.0
            if check and check.proves:
                return 1, 0.0
            # The leader's answers may make it withdraw a request only once, or machines would go in circles.
            is_shared = wait is not None or self._leases.has_other_custodian(version)
            return 2 if is_shared and version not in self._found_last else 4, 0.0

        def place(copy: Copy) -> tuple[int, float]:
            """A warmed copy follows all but those whose check has failed or crawls."""
            return max(rank(copy), (4, inf)) if copy.version in self.warmed else rank(copy)

        def is_open(copy: Copy) -> bool:
            if copy.version not in lost or not copy.precious:
                return True
            wait = self._waits.get(copy.version)
            return wait is not None and self._needs_custodian(copy.version, copy.manifest, now - wait.since)

        lost, retired = set(self.lost()), set(self._leases.orders.retired)
        takes_old = ahead or not self.reserve_holds_any
        answers = not any(check.problem(now) for check in self._checks.values())
        return sorted(filter(is_open, victims), key=place)

    def unconfirmed(
        self,
        doubtful: Doubtful,
        eviction: str,
        now: float,
        alone: bool = False,
        ahead: bool = False,
        gives_way: bool = False,
    ) -> list[str]:
        """Those that may not go yet, about which it asks.

        With `gives_way` no start waits, so fetches go first at the origin. `ahead` is that too, for the
        reserve, which evicts each by itself and so has no proof renewed.
        """
        gives_way |= ahead
        if not (waiting := [v for v in doubtful if not self.may_go(v, now, eviction, alone)]):
            return []
        out = sum(now < c.asked_at + OVERDUE_S and c.answered_at == inf for c in self._checks.values())
        unanswered = [v for v in waiting if not (v in self._checks and self._checks[v].confirmed)]
        unanswered = [v for v in unanswered if v in self._checks or v not in self._waits][:2]
        for version in doubtful:
            if version in self._waits or not self._leases.is_evictable(version, now):
                self._note_wait(version, eviction, now)
        for version in waiting:
            wait, check = self._waits[version], self._checks.get(version)
            needs_custodian = not alone and self._needs_custodian(
                version, doubtful[version], now - wait.since
            )
            is_shared = self._leases.has_other_custodian(version) and not self._leases.is_alone(now)
            wait.hurried_rounds = wait.hurried_rounds if gives_way else 2
            is_calm = not wait.hurried_rounds
            is_overdue = now >= wait.since + (SHARED_OVERDUE_S if is_shared and not is_calm else OVERDUE_S)
            wait.goes_well &= not (needs_custodian or is_overdue or (check and check.problem(now)))
            renews = eviction in wait.proved_for and not ahead and any(v != version for v in unanswered)
            asked = ConfirmElsewhere(version, doubtful[version], is_calm, renews, alone, is_shared=is_shared)
            if check and check.confirmed and not (check.proves or eviction in wait.proved_for):
                del self._checks[version]
                check = None
            if needs_custodian or (check and _is_outdated(check.asked, asked)):
                self._call_off(version)
            if needs_custodian or out >= ASKED_AT_ONCE:
                continue
            if check is None or (now >= check.answered_at + RETRY_S and not check.confirmed):
                out += 1
                earlier = (check.news, check.furthest) if check else (None, (0, 0))
                files = asked.manifest.files if asked.manifest and self._lost_files else ()
                asked = replace(asked, doubted=tuple(f.sha256 for f in files if f.sha256 in self._lost_files))
                self._checks[version] = _Check(asked, now, *earlier)
                self._actions_due.add(asked)
        return waiting

    def settle(self) -> None:
        """Ends the open questions, unless an eviction has waited for one since the last call."""
        self._waits = {version: wait for version, wait in self._waits.items() if wait.evictions}
        for wait in self._waits.values():
            wait.proved_for, wait.evictions = wait.proved_for & wait.evictions, set()
            wait.hurried_rounds = max(0, wait.hurried_rounds - 1)
        for version in () if self._waits else self._checks:
            self._call_off(version)

    def wait_for(self, unconfirmed: Iterable[str], wanted: Manifest, now: float) -> CopyWork | None:
        """What to report of a fetch that needs their room. It is None until an answer is late."""

        def waiting(code: Code, version: str, why: str, read: int = 0) -> CopyWork:
            reason = Reason(
                code, f"making room would evict what may be the last copy of {version}, {why}", "last_copy"
            )
            return CopyWork(wanted.version, Phase.WAITING, 0, wanted.bytes, reason=reason, proof_bytes=read)

        checks = {v: self._checks[v] for v in unconfirmed if v in self._checks} | self._checks
        for version, check in checks.items():
            if isinstance(check.news, Confirming) and check.is_reading(now):
                return waiting(
                    Code.STALLED, version, "which is first being read at the origin", check.news.read_bytes
                )
        for version in unconfirmed:
            is_asked = version in checks and not checks[version].confirmed
            if not is_asked and now >= self._waits[version].since + OVERDUE_S and not self.late(now):
                return waiting(Code.STALLED, version, "whose custody is first being handed over")
        for version, check in checks.items():
            if problem := check.problem(now):
                return waiting(
                    Code.ORIGIN_UNAVAILABLE,
                    version,
                    f"and the origin has not confirmed that it has it: {problem}",
                )
        return None

    def _note_wait(self, version: str, eviction: str, now: float) -> None:
        wait, check = self._waits.setdefault(version, _Wait(now)), self._checks.get(version)
        wait.evictions.add(eviction)
        wait.was_marked |= self._leases.is_evictable(version, now)
        if check and check.proves:
            wait.looked = True
            wait.proved_for.add(eviction)

    def _passed_for(self, version: str) -> Collection[str]:
        """The evictions for which the origin's last answer was all that they need, even if it has lapsed."""
        return wait.proved_for if (wait := self._waits.get(version)) and wait.looked else ()

    def _needs_custodian(self, version: str, manifest: Manifest | None, waited_s: float) -> bool:
        """The origin cannot confirm what it has lost, but another holder can."""
        least_s, bytes_per_s = RELIEF
        is_patient = waited_s < least_s + (manifest.bytes if manifest else 0) / bytes_per_s
        if version in self._leases.orders.broken:
            return is_patient and self._leases.awaits_leader(version)
        check = self._checks.get(version)
        return is_patient and bool(check and check.lost) and self._leases.has_other_custodian(version)

    def _call_off(self, version: str) -> None:
        if (check := self._checks.get(version)) and check.answered_at == inf and not check.called_off:
            check.called_off = True
            self._actions_due.add(CallOffConfirmation(version))


def _is_outdated(out: ConfirmElsewhere, due: ConfirmElsewhere) -> bool:
    """Whether a proof is under way that gives way, although a start now depends on it."""
    gives_way = out.ahead or (out.is_shared and not due.is_shared)
    return gives_way and not (out.only_look or due.only_look or due.ahead)

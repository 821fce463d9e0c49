"""Whether a copy's bytes are elsewhere: recent orders mark it as evictable, or the origin has been read.

A look at the origin, which reads no large file, is enough for what is not a version's last copy.
"""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from math import inf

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
RETRY_S = 1.0
ASKED_AT_ONCE = 128
"""Further questions wait until some of these have been answered, or are overdue."""
CRAWL = (10.0, 10e6, 600.0)
"""After so many seconds, a read crawls if it is below this rate and would take over so many in all."""
RELIEF = (10.0, 100e6)
"""A custodian that is not relieved within so long, plus a read's time at this rate, reads the origin too."""
WORTH_KEEPING_S = 15.0
"""A read of the origin that counts for less is so quick that it is left until the room is needed."""
LAST_COPIES_WAIT_S = 3600.0
"""A last copy goes last until it has been idle for this long. Or old versions would fill the disk."""

Doubtful = Mapping[str, Manifest | None]
"""The versions whose files an eviction would delete. A leftover may have no manifest."""


@dataclass(slots=True)
class _Check:
    """The question whether the origin has one version's bytes, and the latest news of it."""

    asked_at: float
    news: LookedElsewhere | Confirming | None = None
    answered_at: float = inf
    """Infinite while the question is out."""
    called_off: bool = False
    furthest: tuple[int, ...] = (0, 0)
    """The most that any try has reached: of bytes, and of ranges."""
    only_look: bool = False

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

    def problem(self, now: float) -> str | None:
        if self.news:
            return self.news.problem if isinstance(self.news, LookedElsewhere) else None
        return "it has not finished answering" if now >= self.asked_at + OVERDUE_S else None

    def is_reading(self, now: float) -> bool:
        """Whether it is overdue only because many bytes are being read."""
        return isinstance(self.news, Confirming) and now >= self.asked_at + OVERDUE_S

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
    """Holds back each eviction that is not marked, asks the leader for it, and reads the origin if told to.

    A read of the origin is safe whatever others do. So only the marks rest on the leader.
    """

    def __init__(self, leases: Leases, actions_due: ActionQueue) -> None:
        self.spare: tuple[str, ...] = ()
        self.latent: Collection[str] = ()
        """The versions that are here only as a base and deltas."""
        self.warmed: Collection[str] = ()
        """As in `Wants`."""
        self._leases = leases
        self._actions_due = actions_due
        self._checks: dict[str, _Check] = {}
        self._pressing: dict[str, float] = {}
        """The versions for which an eviction waits, and since when."""
        self._pressed: set[str] = set()
        """Those that have been asked for since the last `settle`."""
        self._once_confirmed: set[str] = set()
        """Those that the origin has confirmed since any eviction began to wait, even if that has lapsed."""
        self._looking: set[str] = set()
        """Those for which a look at the origin is going well."""
        self._ahead: str | None = None
        """The version that is being read at the origin ahead of need."""
        self._proved_until: dict[str, float] = {}
        """While such a read counts, a quick look at the origin is enough."""
        self._quick: set[str] = set()
        self._resting: dict[str, float] = {}
        """Versions for which such a read has failed, and until when no other is asked for."""
        self._lost_files: dict[str, float] = {}
        """By SHA-256: when the origin was found to lack it."""

    def hear(self, news: LookedElsewhere | Confirming, now: float) -> None:
        if news.version == self._ahead:
            if isinstance(news, LookedElsewhere):
                self._read_ahead(news, now)
            return
        check = self._checks[news.version]
        if isinstance(news, Confirming) and news.awaits_controller:
            check.asked_at = now
            return
        if isinstance(news, Confirming):
            # A try that only repeats what a failed one had read is no progress, and leaves the trouble shown.
            furthest = tuple(map(max, check.furthest, (news.read_bytes, news.ranges)))
            if furthest != check.furthest or not (check.news and check.problem(now)):
                check.news, check.furthest = news, furthest
            return
        check.news, check.answered_at = news, now
        if not news.called_off:
            (self._once_confirmed.add if check.confirmed else self._once_confirmed.discard)(news.version)
        if news.called_off:
            del self._checks[news.version]
        elif news.lost:
            self._proved_until.pop(news.version, None)
            self.found_lost(news.lost, now)
            text = f"keeping the copy of {news.version}, since the origin has lost or damaged its files"
            self._actions_due.add(Note(text, alarming=True))

    def _read_ahead(self, answer: LookedElsewhere, now: float) -> None:
        version, self._ahead = answer.version, None
        if answer.lost or answer.problem:
            self._resting[version] = now + REMEMBER_TROUBLE_S
            self.found_lost(answer.lost, now)
        elif answer.counts_s >= WORTH_KEEPING_S:
            self._proved_until[version] = now + answer.counts_s
        elif not answer.called_off:
            self._quick.add(version)

    def found_lost(self, hashes: Iterable[str], now: float) -> None:
        self._lost_files |= dict.fromkeys(hashes, now)

    def forget_losses(self, before: float) -> bool:
        """The origin may have been repaired since. Says whether there were any."""
        stale = [version for version in self.lost() if self._checks[version].answered_at < before]
        for version in stale:
            del self._checks[version]
        return bool(stale)

    def purged(self, versions: Iterable[str]) -> None:
        """A question from before a purge would take the deleted files for lost, so it is put again."""
        for version in versions:
            self._call_off(version)
            if version == self._ahead:
                self._actions_due.add(CallOffConfirmation(version))
            elif (check := self._checks.get(version)) and check.lost and check.answered_at < inf:
                del self._checks[version]

    def expire(self, now: float) -> None:
        self._checks = {version: check for version, check in self._checks.items() if now < check.lapses_at}
        self._lost_files = {
            file: at for file, at in self._lost_files.items() if now < at + REMEMBER_TROUBLE_S
        }
        self._proved_until = {v: until for v, until in self._proved_until.items() if now < until}
        self._resting = {v: until for v, until in self._resting.items() if now < until}

    def lost(self) -> tuple[str, ...]:
        return tuple(version for version, check in self._checks.items() if check.lost)

    def lost_files(self) -> tuple[str, ...]:
        """Only some, since a controller that hears of one looks at the whole version."""
        return tuple(self._lost_files)[-MAX_DAMAGE:]

    def pressing(self) -> tuple[str, ...]:
        """The leader has a custodian read its copy for these, which a look that succeeds makes needless."""
        return tuple(version for version in self._pressing if version not in self._looking)

    def proved(self) -> tuple[str, ...]:
        return tuple(
            v for v in (*self._pressing, *self.spare) if self._is_confirmed(v) or v in self._proved_until
        )

    def may_go(self, version: str, now: float, alone: bool = False) -> bool:
        """`alone`: no controller is there to end a custody, and the disk cannot wait for one."""
        if self._leases.is_evictable(version, now):
            return True
        if (check := self._checks.get(version)) and check.only_look:
            return check.confirmed and self._takes_only_a_look(version, now)
        return self._is_confirmed(version) and (alone or version not in self._leases.custody)

    def is_ready(self, copy: Copy, now: float) -> bool:
        """Whether it could go without a read that is worth speaking of."""
        if not copy.precious or self.may_go(copy.version, now):
            return True
        is_read = copy.version in self._proved_until or copy.version in self._quick
        is_read = is_read or self._takes_only_a_look(copy.version, now)
        return is_read and not any(check.problem(now) for check in self._checks.values())

    def is_ripe(self, version: str, now: float) -> bool:
        """Whether it may go, but could lose that while other victims are awaited.

        A marked one would be given the custody that other machines are shedding.
        """
        if self._leases.is_evictable(version, now):
            return True
        return self.may_go(version, now) and now >= self._checks[version].lapses_at - CONFIRMED_FOR_S / 2

    def may_be_refused(self, versions: Iterable[str]) -> bool:
        """Whether any of them rests on the origin, which has not confirmed it since the wait began."""
        resting = (v for v in versions if v in self._checks or v in self._leases.orders.sole)
        return not all(
            v in self._once_confirmed or (v in self._checks and self._checks[v].confirmed) for v in resting
        )

    def late(self, now: float) -> list[str]:
        return [version for version, check in self._checks.items() if check.is_late(now)]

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
        """Puts first the victims that can go soonest, and leaves out those whose files the origin has lost.

        `ahead` of need there is time, so a copy that has long been idle keeps its place.
        """

        def rank(copy: Copy) -> tuple[int, float]:
            version, check = copy.version, self._checks.get(copy.version)
            is_old = now >= copy.used_at + LAST_COPIES_WAIT_S or version in retired
            if not copy.precious or self.may_go(version, now):
                return 0, 0.0
            if check and check.is_late(now):
                # One version's bucket may refuse us or crawl for good, so the others get their turn.
                is_poor = check.problem(now) or check.crawls(copy.manifest.bytes, now)
                return 5 if is_poor else 3, check.asked_at
            if self.is_ready(copy, now) or self._is_confirmed(version) or (ahead and is_old):
                return 0 if is_old or self._leases.is_thin(version, now) else 1, 0.0
            # The leader's answer to a request must not make it withdraw that, or the two would go in circles.
            is_asked = version in asked and version not in self._leases.orders.last
            return 2 if is_asked or self._leases.has_other_custodian(version) else 4, 0.0

        def place(copy: Copy) -> tuple[int, float]:
            """A warmed copy follows all that are as ready to go, or that there is time to make so."""
            return max(rank(copy), (4 if ahead else 1, inf)) if copy.version in self.warmed else rank(copy)

        lost, retired = set(self.lost()), set(self._leases.orders.retired)
        asked = {*self._pressing, *filter(self._leases.is_told_to_prove, self.spare)}
        return sorted((copy for copy in victims if not (copy.version in lost and copy.precious)), key=place)

    def unconfirmed(self, doubtful: Doubtful, now: float, alone: bool = False) -> list[str]:
        """Those that may not go yet. It asks about each of them."""
        waiting = [version for version in doubtful if not self.may_go(version, now, alone)]
        if waiting:
            self._pressed.update(self._pressing.keys() & doubtful.keys(), waiting)
        out = sum(now < c.asked_at + OVERDUE_S and c.answered_at == inf for c in self._checks.values())
        for version in waiting:
            since = self._pressing.setdefault(version, now)
            check, manifest = self._checks.get(version), doubtful[version]
            only_look = self._takes_only_a_look(version, now) and not self._leases.is_told_to_prove(version)
            goes_well = only_look and now < since + OVERDUE_S and not (check and check.problem(now))
            (self._looking.add if goes_well else self._looking.discard)(version)
            if check and check.only_look and check.confirmed:
                del self._checks[version]
                check = None
            if not (alone or only_look or self._turns_to_origin(version, manifest, now - since)):
                self._call_off(version)
            elif version == self._ahead:
                self._checks[version], self._ahead = _Check(now), None
            elif out >= ASKED_AT_ONCE:
                continue
            elif check is None or (now >= check.answered_at + RETRY_S and not check.confirmed):
                out += 1
                again = _Check(now, check.news, furthest=check.furthest) if check else None
                self._checks[version] = again or _Check(now)
                self._checks[version].only_look = only_look
                self._actions_due.add(ConfirmElsewhere(version, manifest, only_look=only_look, alone=alone))
        return waiting

    def _turns_to_origin(self, version: str, manifest: Manifest | None, waited_s: float) -> bool:
        if not self._leases.awaits_leader(version) or version in self._proved_until or version in self._quick:
            return True
        least_s, bytes_per_s = RELIEF
        patience_s = least_s + (manifest.bytes if manifest else 0) / bytes_per_s
        return version in self._leases.custody and waited_s >= patience_s

    def settle(self) -> None:
        """Ends the open questions, unless an eviction has waited for one since the last call.

        The oldest goes on if a later one has overtaken it, since its copy is first in line for the next.
        """
        pressed, self._pressed = self._pressed, set()
        self._pressing = {version: since for version, since in self._pressing.items() if version in pressed}
        self._looking &= pressed
        if not pressed:
            self._once_confirmed.clear()
        by_age = sorted(self._checks.items(), key=lambda item: item[1].asked_at)
        in_line = [version for version, check in by_age if check.confirmed or check.answered_at == inf]
        for version in () if pressed else in_line[1:]:
            self._call_off(version)

    def look_ahead(self, next_victims: Doubtful, now: float) -> None:
        """Tells the leader which copies will go next, and reads the origin for one if the leader says so."""
        self._quick &= self._leases.custody
        self.spare = tuple(v for v in next_victims if v not in self._quick and v not in self._resting)
        unread = (v for v in self.spare if v not in self._proved_until and v not in self._checks)
        due = [version for version in unread if self._leases.is_told_to_prove(version)]
        if self._ahead is None and due:
            self._ahead = due[0]
            self._actions_due.add(ConfirmElsewhere(due[0], next_victims[due[0]], ahead=True))
        elif self._ahead and self._ahead not in due:
            self._actions_due.add(CallOffConfirmation(self._ahead))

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
            if version not in checks and now >= self._pressing[version] + OVERDUE_S:
                return waiting(Code.STALLED, version, "which is first being read on another machine")
        for version, check in checks.items():
            if problem := check.problem(now):
                return waiting(
                    Code.ORIGIN_UNAVAILABLE,
                    version,
                    f"and the origin has not confirmed that it has it: {problem}",
                )
        return None

    def _is_confirmed(self, version: str) -> bool:
        """By a whole read."""
        check = self._checks.get(version)
        return check is not None and check.confirmed and not check.only_look

    def _takes_only_a_look(self, version: str, now: float) -> bool:
        leases = self._leases
        if version in self.latent:
            return version not in leases.custody and version not in leases.orders.broken
        return leases.is_thin(version, now)

    def _call_off(self, version: str) -> None:
        if (check := self._checks.get(version)) and check.answered_at == inf and not check.called_off:
            check.called_off = True
            self._actions_due.add(CallOffConfirmation(version))

"""The read of the disk beneath a start's copies, and who waits for it.

A check through the page cache says nothing of what a server reads once a page has been reclaimed, or if it
bypasses the cache. So each file is read from the disk itself after its start has come to the machine.
A server gets its weights before that only if it is *shielded*: the pages of every unread file are locked, it
cannot read past them, and its keeper pauses it if the lock ends. Such a read is in no hurry, and leaves the
disk to others. Every other reader waits for the read, except of what a fetch has written since it came.
That can hold no rot from before its request, and is read behind it too.
A server whose lock is in doubt leaves the endpoints. If routers would not hear of that, it is also paused.
journal/warm-starts.md has the reasons.
"""

from collections.abc import Callable, Collection, Iterable, Mapping
from math import inf

from msgspec.structs import replace

from weightline.policy.agent.actions import ActionQueue, PauseServer, ReleaseReads, TieServer
from weightline.policy.agent.disk_usage import Copy, HeldFile
from weightline.policy.agent.events import Loading, Reading
from weightline.policy.agent.health import EXPLAIN_AFTER_S
from weightline.policy.agent.memory import Memory
from weightline.policy.agent.pins import Hold, LoadHold
from weightline.policy.agent.restarts import AWAY_AFTER_S
from weightline.policy.agent.store import Store
from weightline.policy.agent.verifier import Confirmation, Verifier
from weightline.records.reasons import Code, Reason
from weightline.records.reports import ALIVE, UP, Phase

READ_FIRST_S = 0.05
"""A copy that the disk can read in this time is read before its pin."""
GIVE_UP_READING_FIRST_S = 1.0
_READY = Reason(
    Code.STALLED, "its server is ready, and its machine is still checking the copy on its disk", "verifying"
)
_BEFORE_HOOK = Reason(Code.STALLED, "its machine is still checking the copy on its disk", "verifying")
_HELD = Reason(
    Code.STALLED,
    "its server reads past the page cache, and waits until the disk has been checked",
    "verifying",
)
_UNSHIELDED = Reason(
    Code.STALLED,
    "its copy is no longer locked in memory, so it is not offered until the disk has been checked",
    "verifying",
)


class Beneath:
    """Says what is to be locked and read for each start, and offers the servers that are ready."""

    def __init__(
        self,
        store: Store,
        memory: Memory,
        verifier: Verifier,
        actions_due: ActionQueue,
        prestarted: Callable[[Hold], Reading | None],
    ) -> None:
        self.runtimes: Mapping[str | None, Reading] = {}
        self.memory_is_short = False
        self.with_rings: set[str] = set()
        """The starts of `RingMade`, while their processes live."""
        self._store = store
        self._verifier = verifier
        self._actions_due = actions_due
        self._memory = memory
        self._prestarted = prestarted

    def reading_of(self, hold: Hold) -> Reading:
        """Today's runtimes say only how a process will read that has yet to begin."""
        server = hold.server if isinstance(hold, LoadHold) else hold
        if server.start.owner:
            return Reading(Loading.DIRECT if server.direct_io else Loading.CACHED)
        begun = server.reading or self._prestarted(server)
        reading = begun or self.runtimes.get(server.start.spec.runtime) or Reading()
        return replace(reading, can_shield=False) if server.start.name in self.with_rings else reading

    def unread(self, hold: Hold, counts_writes: bool = False) -> list[str]:
        """The versions whose disk has yet to be read for this start."""
        if self.reading_of(hold).checks_itself:
            return []
        is_confirmed = self._verifier.is_confirmed
        return [v for v in hold.start.spec.versions if not is_confirmed(v, hold.began_at, counts_writes)]

    def shares_unread_files(self, hold: Hold) -> bool:
        """Whether a private copy would give way to older files, which no write-back puts on the disk anew."""
        copy = self._store.usage.copies.get(hold.version)
        shared = copy.shared if copy and not self.reading_of(hold).checks_itself else ()
        return any(file.saved and file.seen_at(counts_writes=True) < hold.began_at for file in shared)

    def to_read_first(self, hold: Hold, now: float) -> list[str]:
        """The copies whose disk is read before this pin, where a repair still saves the start."""
        if hold.phase is not Phase.WAITING or (reading := self.reading_of(hold)).loading is Loading.DIRECT:
            return []
        is_late = now >= max(hold.began_at, hold.admitted_at) + GIVE_UP_READING_FIRST_S
        most_bytes = -1 if is_late else READ_FIRST_S * self._verifier.disk_bytes_per_s
        must_wait = not (reading.can_shield or hold.start.owner)
        return [
            copy.version
            for copy in filter(None, map(self._store.listed, self.unread(hold, counts_writes=True)))
            # The check of any other copy may well read the disk anyway.
            if copy.manifest.bytes <= most_bytes or (must_wait and self._verifier.is_resident(copy))
        ]

    def is_exposed(self, hold: Hold) -> bool:
        """Whether its launch or its hook would give a server a file that is neither read nor shielded."""
        if not (hold.awaits_weights and (unread := self.unread(hold))):
            return False
        if not self.reading_of(hold).can_shield:
            return bool(self.unread(hold, counts_writes=True))
        return self._memory.locks.is_pending(hold.page_lock) or not self._is_shielded(hold, unread)

    def puts_off_check(self, hold: Hold) -> bool:
        """The last check comes after the lock or the read, unless it is that read itself."""
        return self.is_exposed(hold) and self.reading_of(hold).loading is not Loading.DIRECT

    def offer(self, holds: Iterable[Hold], now: float) -> None:
        for hold in holds:
            if hold.awaits_weights:
                self._prepare(hold)
            # A server may be held as it stops, and only the read lets it finish.
            if hold.phase not in (UP if hold.start.owner else ALIVE):
                hold.unconfirmed = []
            elif hold.unconfirmed:
                self._follow(hold, now)
            else:
                hold.page_lock = 0
            if hold.phase is Phase.STARTING and hold.ready_at <= now:
                if not hold.unconfirmed or self._is_shielded(hold, hold.unconfirmed):
                    hold.phase, hold.reason = Phase.READY, None
                elif now >= hold.ready_at + EXPLAIN_AFTER_S:
                    hold.reason = _READY

    def pause_unlocked(self, holds: Iterable[Hold], orders_age_s: float, now: float) -> None:
        """Routers have a restarted server's port from its launch, and keep any while the catalog is away."""
        lost = self._memory.locks.lost
        for hold in holds if lost else ():
            is_reached = hold.restart or (hold.ready_at <= now and orders_age_s >= AWAY_AFTER_S)
            if is_reached and hold.page_lock in lost and hold.unconfirmed and not hold.was_paused:
                hold.was_paused, hold.held_since = True, min(hold.held_since, now)
                self._actions_due.add(PauseServer(*hold.address))

    def read(
        self, holds: Iterable[Hold], first: Mapping[str, float], others: Mapping[str, float], now: float
    ) -> None:
        """`first` and `others` are further versions, with the earliest read that counts for each."""
        urgent = {version: Confirmation(since) for version, since in others.items()}
        urgent |= {v: Confirmation(since, is_shown=True, counts_writes=True) for v, since in first.items()}
        calm: dict[str, Confirmation] = {}
        for hold in holds:
            is_kept_back = hold.phase is Phase.PINNED and self.puts_off_check(hold)
            unread = self.unread(hold) if is_kept_back else hold.unconfirmed
            if not unread or (hold.phase is Phase.STOPPING and hold.held_since == inf):
                continue
            is_pressed = self.memory_is_short or hold.held_since < inf
            spared = () if is_pressed else self._memory.locks.expected(hold.page_lock)
            for version in unread:
                copy = self._store.usage.copies.get(version)
                if copy and (is_pressed or not self._are_locked(copy, hold, spared)):
                    # The start that came first is served first. Later ones then lack only what they missed.
                    if version not in urgent or hold.began_at < urgent[version].since:
                        is_shown = version in first or bool((hold.due or hold.start.owner) and not spared)
                        urgent[version] = Confirmation(hold.began_at, spared, is_shown, -inf, not is_pressed)
                elif not is_kept_back:
                    known = calm.get(version, Confirmation(-inf, asked_at=inf))
                    since, asked_at = max(known.since, hold.began_at), min(known.asked_at, hold.began_at)
                    calm[version] = Confirmation(since, asked_at=asked_at)
        self._verifier.confirm(urgent, calm, now)

    def _follow(self, hold: Hold, now: float) -> None:
        hold.unconfirmed = [version for version in self.unread(hold) if version in hold.unconfirmed]
        if hold.start.owner:  # Nothing could pause its containers, so they wait for the read.
            return
        if not hold.unconfirmed:
            self._actions_due.add(ReleaseReads(*hold.address))
            if hold.held_since < inf:
                hold.deadline += now - hold.held_since
            hold.page_lock, hold.held_since = 0, inf
            if hold.phase is not Phase.STOPPING:
                hold.reason = None
            return
        was_locked = self._memory.locks.certain(hold.page_lock) or hold.page_lock in self._memory.locks.lost
        if was_locked and not (hold.is_tied or hold.awaits_weights):
            hold.is_tied = True
            self._actions_due.add(TieServer(*hold.address, hold.page_lock))
        if hold.phase is Phase.READY and not self._is_shielded(hold, hold.unconfirmed):
            hold.reason = _UNSHIELDED
        elif hold.phase is Phase.STARTING and now >= hold.held_since + EXPLAIN_AFTER_S:
            hold.reason = _HELD
        elif hold.due and now >= hold.began_at + EXPLAIN_AFTER_S:
            hold.reason = _BEFORE_HOOK

    def _prepare(self, hold: Hold) -> None:
        unread = self.unread(hold)
        if isinstance(hold, LoadHold):  # It may have been mounted long ago, or by another agent.
            hold.unconfirmed = hold.unconfirmed or unread
        if not (unread and self.reading_of(hold).can_shield):
            hold.page_lock = 0
        elif not hold.page_lock and all(copies := [*map(self._store.listed, unread)]):
            files = (file for copy in filter(None, copies) for file in copy.files.values())
            hold.page_lock = self._memory.lock(file for file in files if file.on_disk_at < hold.began_at)

    def _is_shielded(self, hold: Hold, versions: list[str]) -> bool:
        locked = self._memory.locks.certain(hold.page_lock)
        copies = map(self._store.usage.copies.get, versions)
        return all(copy and self._are_locked(copy, hold, locked) for copy in copies)

    @staticmethod
    def _are_locked(copy: Copy, hold: Hold, locked: Collection[HeldFile]) -> bool:
        files = copy.files.values()
        return bool(files) and all(
            f in locked or f.seen_at(counts_writes=True) >= hold.began_at for f in files
        )

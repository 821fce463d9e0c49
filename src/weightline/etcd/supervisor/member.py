"""Looking after a running etcd member: watching it, and changing the membership while it leads."""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from time import monotonic
from typing import Any

from aetcd import rpc
from msgspec.structs import replace

from weightline.etcd import codec
from weightline.etcd.census import check_keys_and_values
from weightline.etcd.client import SLOW_CALL_S, Etcd, UnavailableError
from weightline.etcd.gossip import Invitation, Lead, ReplicaNews, ReplicaPhase
from weightline.etcd.history_check import check_history
from weightline.etcd.lasting import new_cluster_id
from weightline.etcd.supervisor import applied, roster
from weightline.etcd.supervisor.disk import QuorumNote, ReplicaDisk
from weightline.etcd.supervisor.rejoin import Rejoin
from weightline.etcd.supervisor.resumption import copies_agree, copies_differ, is_outvoted, latest_hashed
from weightline.etcd.supervisor.roster import EtcdMember
from weightline.etcd.supervisor.straying import OutgrownError, StrayedError, has_strayed, is_outgrown
from weightline.etcd.supervisor.upkeep import drop_history
from weightline.records.levels import LEAST_LEVEL

_FLUSH_S = 2.0
_POLL_S = 0.02
_IDLE_POLL_S = 0.1
_COMPARE_S = 1.0
"""A resumed member waits this long for the others' hashes to match its own, and then checks every value."""
_HISTORY_S = 2.0
_QUICKLY_COMPACTED_BYTES = 2 * 1024**3
_TELL_AFTER_S = 10.0
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 10.0, 300.0
"""Between two handovers of etcd's lead for the same learner."""
_REST_S = 0.5
"""While nothing changes, the catalog's header and etcd's members are read only this often."""
log = logging.getLogger(__name__)


class WrongMemberError(Exception):
    pass


class MemberSupervisor:
    """Watches one run of an etcd member and, while that leads, changes etcd's membership."""

    def __init__(
        self,
        etcd: Etcd,
        rejoin: Rejoin,
        disk: ReplicaDisk,
        copy: Path,
        resumed: bool = False,
        unchecked: bool = False,
        on_disk: Callable[..., Awaitable[Any]] = asyncio.to_thread,
        logged: applied.Steps = (),
    ) -> None:
        self.etcd = etcd
        self.header: codec.Header | None = None
        self.opened = False
        """Whether it has been a voter among enough voters. Their number never falls back below that."""
        self._rejoin = rejoin
        self._disk = disk
        self.copy = copy
        self._invitation: Invitation | None = None
        self._sight: object = None
        self._rest_until = 0.0
        self._on_disk = on_disk
        self._unchecked = resumed or unchecked
        """Whether the values still need a check. Until then nobody may copy them, nor a learner adopt them.

        A resumed member's copy may have been damaged in the outage, and a learner's on the leader's disk.
        """
        self._resumed = resumed
        self._logged = logged
        self._checked_for: dict[str, str] = {}
        """The run of each replica that it last invited after checking every value, until that votes."""
        self._gave_way_for: dict[str, tuple[float, float]] = {}
        """By replica, until it votes: when etcd's lead was last handed over for it, and the pause since."""
        self._offers: Counter[int] = Counter()
        """By member, how often it was offered etcd's lead since a handover last did any good."""
        self.trusted = not self._unchecked
        """Whether its copy may be read. A record whose key is damaged would seem not to exist."""
        self.differs = False
        """Whether the resumed members' copies are not alike, so that one must found a cluster instead."""
        self.outvoted = False
        self._compare_until = math.inf
        self._answered = False
        self._failing: tuple[float, str] | None = None
        """Since when its checks have not finished, and why the last did not."""
        self._vouched: dict[str, bool] = {}
        """The runs that may be invited, and whether every value was checked since each has stopped."""

    async def check_applied(self) -> None:
        """Raises DamagedError if a member that reopened its disk has skipped commits in its log."""
        if self._logged:
            await applied.check_applied(self.etcd, self._logged)
            self._logged = ()

    async def compare_copy(self) -> None:
        """Trusts a resumed member's copy once its hash matches the others', which is quicker than a check."""
        rejoin = self._rejoin
        while self._resumed and (ballot := rejoin.own.ballot):
            await asyncio.sleep(_IDLE_POLL_S if self.trusted else _POLL_S)
            if self.header and not rejoin.own.copy_hash:
                with suppress(UnavailableError):
                    try:
                        reply = await self.etcd.call(
                            self.etcd.maintenance.HashKV, rpc.HashKVRequest(), SLOW_CALL_S
                        )
                        rejoin.update(copy_hash=(reply.header.revision, reply.hash))
                    finally:
                        self._compare_until = min(self._compare_until, monotonic() + _COMPARE_S)
            heard, is_behind = rejoin.recent(monotonic()), False
            if rejoin.own.copy_hash and (latest := latest_hashed(ballot, heard)) > rejoin.own.copy_hash[0]:
                with suppress(UnavailableError):
                    is_behind = not await self._hash_at(latest)
            if copies_agree(ballot, heard):
                self.trusted = True
                return
            if is_behind or copies_differ(ballot, heard):
                self.trusted, self.differs = False, True
                self.outvoted = is_outvoted(rejoin.own, heard)
                return

    async def _hash_at(self, revision: int) -> bool:
        """False if the whole log does not bring it to that revision, which another member has reached."""
        if await self.etcd.flush(SLOW_CALL_S) < revision:
            return False
        request = rpc.HashKVRequest(revision=revision)
        reply = await self.etcd.call(self.etcd.maintenance.HashKV, request, SLOW_CALL_S)
        self._rejoin.update(copy_hash=(revision, reply.hash))
        return True

    async def check_copy(self) -> None:
        """Checks the copy before it is read, adopted or given out. `etcd` notes any damage."""
        while not (self.etcd.damaged or self.differs):
            await asyncio.sleep(_IDLE_POLL_S if self.trusted and self.opened else _POLL_S)
            waiting = self.stopped_runs() if self._rejoin.own.lead else {}
            if self._resumed:
                due = not self.trusted and monotonic() > self._compare_until
            else:
                due = not self.trusted and self._answered
            if due or waiting.keys() - self._vouched.keys():
                with suppress(UnavailableError, codec.DamagedError), self.checking():
                    await self._check(waiting)
            elif self._rejoin.own.phase != ReplicaPhase.FOUNDING:
                self._failing = None

    async def _check(self, waiting: dict[str, ReplicaNews]) -> None:
        """A learner can check its values itself, but not the marks of deletions."""
        whole = self._unchecked or any(news.got_damage for news in waiting.values())
        if self._rejoin.own.phase == ReplicaPhase.VOTING:
            await self._check_history()
        if whole:
            await check_keys_and_values(self.etcd)
            self._unchecked, self.trusted = False, not self.differs
        self.vouch(waiting, whole)

    async def _check_history(self) -> None:
        """After a flood, reading the history takes minutes. It is quicker to drop it, damage and all.

        Only a trusted member may, since it goes by the keys that it holds in memory.
        """
        etcd, revision = self.etcd, self.etcd.revision
        if self.trusted and etcd.used_bytes < _QUICKLY_COMPACTED_BYTES:
            with suppress(TimeoutError):
                async with asyncio.timeout(_HISTORY_S * self._rejoin.stretch):
                    return await check_history(etcd)
            others = (
                news for name, news in self._rejoin.recent(monotonic()).items() if name != self._rejoin.name
            )
            in_use = filter(None, (*etcd.being_read, *(news.reading for news in others)))
            await drop_history(etcd, min([revision, *in_use]))
        return await check_history(etcd)

    @contextmanager
    def checking(self) -> Iterator[None]:
        """Notes why a check could not be made, once etcd answers at all."""
        try:
            yield
        except UnavailableError as error:
            if self.etcd.revision:
                self._failing = self._failing[0] if self._failing else monotonic(), str(error)
            raise
        self._failing = None

    @property
    def problem(self) -> str:
        if self._failing and monotonic() - self._failing[0] > _TELL_AFTER_S * self._rejoin.stretch:
            return f"it cannot finish checking its copy ({self._failing[1]}); if that lasts, restart it"
        return ""

    def stopped_runs(self) -> dict[str, ReplicaNews]:
        heard = self._rejoin.recent(monotonic()).values()
        return {news.run_id: news for news in heard if news.phase == ReplicaPhase.STOPPED}

    def vouch(self, runs: dict[str, ReplicaNews], whole: bool) -> None:
        """The copy has passed a check that began when these runs had stopped."""
        self._vouched, self._rest_until = {run: whole or self._vouched.get(run, False) for run in runs}, 0.0

    async def note_quorum(self) -> None:
        """Notes on the disk how many votes an election takes, whenever that changes in an open catalog."""
        noted = 0
        while True:
            header = self.header
            if self.opened and header and (quorum := header.voters_needed // 2 + 1) != noted:
                with suppress(UnavailableError, OSError):
                    # Those that commit this entry have also learned that the membership is committed.
                    await self.etcd.flush(SLOW_CALL_S)
                    since = (await self.etcd.status()).raftAppliedIndex
                    note = QuorumNote(self.copy.name, header.era, quorum, since)
                    writing = asyncio.ensure_future(self._on_disk(self._disk.note_quorum, note))
                    try:
                        await asyncio.shield(writing)
                    finally:
                        # A note that came after its removal would let a damaged copy be resumed.
                        await asyncio.wait([writing])
                    noted = quorum
            await asyncio.sleep(_REST_S)

    async def look(self) -> None:
        """Reads the member's status into the replica's news.

        etcd answers only once its own arrival has gone through the log, so a member that answers has caught
        up.
        """
        rejoin = self._rejoin
        try:
            status = await self.etcd.status()
        except UnavailableError:
            rejoin.update(lead=None, led=False)
            raise
        rejoin.update(led=self.opened and bool(status.leader))
        rejoin.update(reading=min(filter(None, self.etcd.being_read), default=0))
        own_id = status.header.member_id
        if rejoin.own.member_id not in (0, own_id):
            # Two invitations crossed, and etcd took an id that another run may have been given.
            raise WrongMemberError
        self._answered = True
        if status.isLearner and self._unchecked:
            return None
        if status.leader != own_id:
            rejoin.update(lead=None)
        heard = rejoin.recent(monotonic())
        for name in (name for name, news in heard.items() if news.phase == ReplicaPhase.VOTING):
            if self._gave_way_for.pop(name, None):
                self._offers.clear()
            self._checked_for.pop(name, None)
        sight = status.leader, status.raftTerm, {name: news.gist for name, news in heard.items()}
        if sight == self._sight and monotonic() < self._rest_until:
            return None
        self._sight, self._rest_until = sight, 0.0
        await self.check_applied()
        if (stored := await self.etcd.get(codec.HEADER_KEY)) is None:
            if self._resumed:
                with self.etcd.noting_damage():
                    raise codec.DamagedError(codec.HEADER_KEY)
            raise UnavailableError("it has no header yet")
        header = codec.decode_header(stored)
        if header != self.header:
            await self._on_disk(self._disk.adopt, self.copy, header)
            self.header = header
            rejoin.learn(replace(header.membership, generation=header.generation))
            rejoin.update(
                generation=header.generation, era=header.era, stored_membership=header.membership.version
            )
        if status.isLearner:
            return rejoin.update(phase=ReplicaPhase.CAUGHT_UP, member_id=own_id)
        rejoin.seats = await self._list_seats()
        lead = Lead(tuple(seat.id for seat in rejoin.seats), self._invitation)
        rejoin.update(
            phase=ReplicaPhase.VOTING,
            member_id=own_id,
            lead=lead if status.leader == own_id else None,
        )
        self.opened |= sum(not seat.learner for seat in rejoin.seats) >= header.voters_needed
        return None

    async def lead(self) -> bool:
        """Makes one change, if one is due. Call it right after `look`."""
        if self._rest_until:
            return False
        if self.header and self._fault_of(self.header, own := self._rejoin.own, heard := self._audible()):
            await self.etcd.flush(SLOW_CALL_S)
            latest = codec.decode_header(await self.etcd.get(codec.HEADER_KEY) or b"")
            if fault := self._fault_of(latest, own, heard):
                raise fault
            return False
        vouched = self._vouched
        changed = await self._make_change()
        if self.opened and not changed and vouched is self._vouched:
            self._rest_until = monotonic() + _REST_S * self._rejoin.stretch
        return changed

    def _audible(self) -> dict[str, ReplicaNews]:
        return self._rejoin.audible(monotonic())

    @staticmethod
    def _fault_of(
        header: codec.Header, own: ReplicaNews, heard: dict[str, ReplicaNews]
    ) -> OutgrownError | None:
        if has_strayed(header, heard):
            return StrayedError()
        return OutgrownError() if own.lead and is_outgrown(header, own.membership, heard) else None

    async def _make_change(self) -> bool:
        rejoin, header, cluster = self._rejoin, self.header, self.etcd.cluster
        if header is None or rejoin.own.lead is None:
            return False
        heard = rejoin.recent(monotonic())
        if await self._hand_over_if_suspect(heard):
            return True
        eligible = {n: news for n, news in heard.items() if news.member_id or news.run_id in self._vouched}
        change = roster.next_change(
            rejoin.seats, rejoin.own.membership, header.voters_needed, eligible, self._invitation
        )
        if isinstance(change, roster.Remove):
            # etcd lists only what it has applied. With a change still in the log, from a call that timed out
            # or from an earlier leader, this could leave too few voters.
            await self.etcd.flush(_FLUSH_S)
            if await self._list_seats() != rejoin.seats:
                return False
        match change:
            case None:
                return await self._settle_header(header, heard)
            case roster.Readdress(id, url):
                await self.etcd.call(cluster.MemberUpdate, rpc.MemberUpdateRequest(ID=id, peerURLs=[url]))
            case roster.Invite(run_id, url):
                request = rpc.MemberAddRequest(peerURLs=[url], isLearner=True)
                added = await self.etcd.call(cluster.MemberAdd, request)
                peers = {seat.id: seat.url for seat in _seats(added)}
                self._invitation = Invitation(
                    run_id, added.member.ID, peers, self._vouched.get(run_id, False)
                )
                if self._invitation.checked:
                    self._checked_for |= {
                        name: run_id for name, news in heard.items() if news.run_id == run_id
                    }
            case roster.Promote(id):
                await self.etcd.call(cluster.MemberPromote, rpc.MemberPromoteRequest(ID=id))
            case roster.Remove(id) if id == rejoin.own.member_id:
                await self._hand_over(self._heir(heard))
            case roster.Remove(id):
                await self.etcd.call(cluster.MemberRemove, rpc.MemberRemoveRequest(ID=id))
        log.info("changed the catalog's membership: %s", change)
        return True

    async def _hand_over_if_suspect(self, heard: dict[str, ReplicaNews]) -> bool:
        """Some damage shows only to a member that opens the file, so another voter must give its copy.

        An election may bring the lead back. It then gives way again, but ever more seldom, since the cause
        may lie with the learner.
        """
        failed = {
            name
            for name, news in heard.items()
            if news.got_damage and self._checked_for.get(name, news.run_id) != news.run_id
        }
        pauses = {name: self._gave_way_for.get(name, (-math.inf, 0.0)) for name in failed}
        is_due = any(monotonic() >= at + pause_s for at, pause_s in pauses.values())
        if not is_due or not (heir := self._heir(heard)):
            return False
        log.warning("a learner failed on this replica's checked copy, so etcd's lead goes to %x", heir)
        await self._hand_over(heir)
        for name, (_, pause_s) in pauses.items():
            self._gave_way_for[name] = monotonic(), min(2 * pause_s or _FIRST_PAUSE_S, _LONGEST_PAUSE_S)
        return True

    def _heir(self, heard: dict[str, ReplicaNews]) -> int:
        return roster.next_leader(self._rejoin.own.member_id, heard, self._offers)

    async def _hand_over(self, heir: int) -> None:
        self._offers[heir] += 1
        await self.etcd.call(self.etcd.maintenance.MoveLeader, rpc.MoveLeaderRequest(targetID=heir))

    async def _list_seats(self) -> list[EtcdMember]:
        return _seats(await self.etcd.call(self.etcd.cluster.MemberList, rpc.MemberListRequest()))

    async def _settle_header(self, header: codec.Header, heard: dict[str, ReplicaNews]) -> bool:
        """Brings the catalog's header up to date, and returns whether it changed.

        It drops controllers that have left, notes certificates and levels, and raises the number of voters
        needed once more of them are back.
        """
        membership = max(header.membership, self._rejoin.own.membership, key=lambda m: m.version)
        voters = {seat.url for seat in self._rejoin.seats if not seat.learner}
        stand_ins = roster.standing_in(membership, self._rejoin.seats)
        successors = {old.name: membership.successors[old.name] for old in stand_ins}
        leaving = tuple(
            old for old in membership.leaving if old in stand_ins or roster.peer_url(old.etcd_peer) in voters
        )
        if (leaving, successors) != (membership.leaving, membership.successors):
            membership = replace(
                membership, version=membership.version + 1, leaving=leaving, successors=successors
            )
        needed = max(header.voters_needed, min(len(voters), roster.voters_needed(len(membership.members))))
        known = header.serials | {name: news.serial for name, news in heard.items() if news.serial}
        serials = {member.name: known[member.name] for member in membership.members if member.name in known}
        level = min(heard[member.name].level if member.name in heard else 0 for member in membership.everyone)
        settled = replace(
            header,
            format=max(header.format, level, LEAST_LEVEL),
            membership=membership,
            voters_needed=needed,
            serials=serials,
            cluster=header.cluster or new_cluster_id(),
        )
        if settled == header or self._fault_of(header, self._rejoin.own, self._audible()):
            return False
        stored = await self.etcd.get(codec.HEADER_KEY)
        if stored is None or codec.decode_header(stored) != header:
            return False
        return await self.etcd.swap(codec.HEADER_KEY, stored, codec.seal(codec.HEADER_KEY, settled))


def _seats(reply: rpc.MemberListResponse) -> list[EtcdMember]:
    seats = (EtcdMember(member.ID, member.peerURLs[0], member.isLearner) for member in reply.members)
    return sorted(seats, key=lambda seat: seat.id)

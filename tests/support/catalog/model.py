"""The real rejoin and roster decisions on a toy Raft, with late news, partitions, pauses and bad disks."""

from collections import Counter, deque
from dataclasses import dataclass, field
from itertools import count
from random import Random

from msgspec.structs import replace

from weightline.common.config import MemberConfig
from weightline.etcd.gossip import (
    EMPTY,
    Invitation,
    Lead,
    LogPosition,
    Membership,
    ReplicaNews,
    ReplicaPhase,
    StoppedMember,
)
from weightline.etcd.supervisor import roster
from weightline.etcd.supervisor.rejoin import Bootstrap, Join, Promise, Rejoin, Resume, Stop, Survey
from weightline.etcd.supervisor.roster import EtcdMember

TICK_S = 0.1


@dataclass(frozen=True)
class Entry:
    term: int
    era: int
    seats: tuple[EtcdMember, ...]
    write: int | None = None


@dataclass
class Etcd:
    id: int
    log: tuple[Entry, ...] = ()
    term: int = 0
    quorum: int = 0
    """Noted on the disk once the catalog has opened."""
    serves: bool = True
    """A resumed member answers only once a leader has committed an entry."""
    leads: bool = False
    committed: bool = False
    opened: bool = False
    invitation: Invitation | None = None
    frozen: bool = False
    """It is paused by itself, and its supervisor goes on gossiping."""
    failed_offers: Counter[int] = field(default_factory=Counter)

    def as_stored(self) -> "Etcd":
        return Etcd(self.id, self.log, self.term, self.quorum)

    @property
    def voters(self) -> set[int]:
        return {seat.id for seat in self.log[-1].seats if not seat.learner} if self.log else set()

    @property
    def last(self) -> tuple[int, int]:
        return (self.log[-1].term, len(self.log)) if self.log else (0, 0)


@dataclass
class Node:
    name: str
    disk: Etcd | None = None
    promised: int = 0
    old_disks: list[tuple[Etcd | None, int]] = field(default_factory=lambda: [(None, 0)])
    history: deque[tuple[Etcd | None, int]] = field(default_factory=lambda: deque(maxlen=12))
    """Its disk and its promise at each of the last ticks."""
    may_bootstrap: bool = True
    rejoin: Rejoin | None = None
    etcd: Etcd | None = None
    paused: bool = False
    full: bool = False
    """Its disk can be read, but no member starts on it."""
    hung: bool = False
    """Its supervisor waits for its disk, and goes on gossiping."""


class Model:
    def __init__(self, seed: int, size: int, bad_disks: bool = False) -> None:
        """With `bad_disks`, any disk may also fill or hang, and a learner takes a while to check its copy."""
        self.bad_disks = bad_disks
        self.rng = Random(seed)
        self.now = 0.0
        self.ids = count(1)
        self.nodes = [Node(f"c{i}") for i in range(size)]
        members = (
            MemberConfig(
                name=n.name, api="https://a", address="a:1", etcd_client="a:1", etcd_peer=f"{n.name}:1"
            )
            for n in self.nodes
        )
        self.membership = Membership(0, tuple(members))
        self.needed = roster.voters_needed(size)
        self.unreliable = self.rng.sample(self.nodes, (size - 1) // 2)
        self.fault_rate, self.late_share = self.rng.choice([(0.1, 0.15), (0.03, 0.15), (0.05, 0.01)])
        """In calmer runs the catalog opens more often, so more outages end in a resumption."""
        self.cuts: set[tuple[str, str]] = set()
        self.news: list[tuple[float, Node, str, ReplicaNews]] = []
        self.acknowledged: set[int] = set()
        self.committed_seats: set[tuple[EtcdMember, ...]] = set()
        self.started: set[int] = set()
        self.seen: Counter[str] = Counter()
        for node in self.nodes:
            self._boot(node)

    def run(self, ticks: int, faults: bool) -> None:
        for _ in range(ticks):
            self.now += TICK_S
            if faults and self.rng.random() < self.fault_rate:
                self._fault()
            if faults and self.bad_disks and self.rng.random() < self.fault_rate:
                self._disk_fault()
            for node in self.unreliable if faults else ():
                # The worst moment to lose a disk: nobody else has seen its founding yet.
                if node.etcd and node.etcd.leads and not node.etcd.opened and self.rng.random() < 0.2:
                    self._crash(node)
            self._deliver()
            for node in self.rng.sample(self.nodes, len(self.nodes)):
                if node.rejoin and not node.paused:
                    node.history.append((node.disk and node.disk.as_stored(), node.promised))
                    self._raft(node, faults)
                    node.rejoin.update(sidelined=node.hung)
                    if not node.hung:
                        self._supervise(node, node.rejoin)
                    self._broadcast(node, node.rejoin, faults)

    def heal(self) -> None:
        self.cuts.clear()
        for node in self.nodes:
            node.paused = node.hung = False
            if node.rejoin is None:
                self._boot(node)

    def free_space(self, node: Node) -> None:
        node.full = False
        if node.rejoin and node.rejoin.own.unusable and not node.etcd:
            node.rejoin.stopped()

    def hand_over(self) -> bool:
        """A leader offers its lead to another voter. Returns whether that took it."""
        for node in self.nodes:
            if (etcd := node.etcd) and node.rejoin and etcd.leads and not (node.paused or etcd.frozen):
                id = roster.next_leader(etcd.id, node.rejoin.recent(self.now), etcd.failed_offers)
                etcd.failed_offers[id] += 1
                for other in self._peers(node, etcd):
                    if (heir := other.etcd) and heir.id == id and heir.term <= etcd.term:
                        heir.log, heir.term, etcd.leads = etcd.log, etcd.term, False
                        self._raft(other, faults=False)
                        return heir.leads
        return False

    def is_whole(self) -> bool:
        ids = {node.etcd.id for node in self.nodes if node.etcd}
        return all(node.etcd and node.etcd.voters == ids for node in self.nodes)

    def _boot(self, node: Node) -> None:
        node.rejoin = Rejoin(node.name, self.membership, node.may_bootstrap, lambda: f"{self.rng.random()}")
        node.rejoin.update(era=node.disk.log[-1].era if node.disk else 0)
        node.rejoin.promised = node.promised

    def _fault(self) -> None:
        rng = self.rng
        node = rng.choice(self.nodes)
        match rng.choice(["crash", "crash", "outage", "etcd", "pause", "cut", "heal", "heal", "heal"]):
            case "crash":
                self._crash(node)
            case "outage":
                for node in rng.sample(self.nodes, rng.randint(2, len(self.nodes))):
                    self._crash(node)
            case "etcd" if node.etcd and node.rejoin:
                node.etcd = None
                node.rejoin.stopped()
            case "pause":
                node.paused = True
            case "cut":
                self.cuts |= {(node.name, other.name) for other in self.nodes if rng.random() < 0.7}
            case "heal":
                self.heal()

    def _disk_fault(self) -> None:
        node = self.rng.choice(self.nodes)
        match self.rng.choice(["fill", "free", "free", "hang"]):
            case "fill":
                node.full = True
            case "free":
                self.free_space(node)
            case "hang":
                node.hung = True

    def _crash(self, node: Node) -> None:
        node.rejoin, node.etcd, node.paused = None, None, False
        node.old_disks.append((node.disk and node.disk.as_stored(), node.promised))
        if node in self.unreliable and self.rng.random() < 0.7:
            old, node.promised = self.rng.choice(node.old_disks)
            node.disk = old and old.as_stored()
        if node in self.unreliable and node.history and self.rng.random() < 0.5:
            # A disk that is only moments old is the hardest to tell from a sound one.
            old, node.promised = self.rng.choice(node.history)
            node.disk = old and old.as_stored()
        if self.rng.random() < 0.6:
            self._boot(node)

    def _broadcast(self, node: Node, rejoin: Rejoin, faults: bool) -> None:
        for other in self.nodes:
            if other is not node and (node.name, other.name) not in self.cuts:
                late = faults and self.rng.random() < self.late_share
                delay = self.rng.uniform(0, 8) if late else 0.0
                self.news.append((self.now + delay, other, node.name, rejoin.own))

    def _deliver(self) -> None:
        news, self.news = self.news, []
        for item in news:
            due, node, sender, content = item
            if due > self.now or node.paused:
                self.news.append(item)
            elif node.rejoin:
                node.rejoin.hear(sender, content, self.now)

    def _peers(self, node: Node, etcd: Etcd) -> list[Node]:
        seats = {seat.id for seat in etcd.log[-1].seats}
        return [
            other
            for other in self.nodes
            if other.etcd
            and other.etcd.id in seats
            and not (other.paused or other.etcd.frozen)
            and (other is node or not {(node.name, other.name), (other.name, node.name)} & self.cuts)
        ]

    def _raft(self, node: Node, faults: bool) -> None:
        if not (etcd := node.etcd) or etcd.id not in etcd.voters or etcd.frozen:
            return
        peers = [other.etcd for other in self._peers(node, etcd) if other.etcd]
        quorum = len(etcd.voters) // 2 + 1
        if not etcd.leads:
            backers = [peer for peer in peers if peer.id in etcd.voters and peer.last <= etcd.last]
            if len(backers) >= quorum and not any(peer.leads for peer in peers):
                term = max(peer.term for peer in backers) + 1
                for peer in backers:
                    peer.term = term
                etcd.leads, etcd.committed = True, False
            else:
                return
        if sum(peer.id in etcd.voters for peer in peers) < quorum or any(p.term > etcd.term for p in peers):
            etcd.leads = False
            return
        is_open = etcd.opened
        last = etcd.log[-1]
        etcd.log += (Entry(etcd.term, last.era, last.seats, next(self.ids) if is_open else None),)
        reached = [peer for peer in peers if peer is etcd or not faults or self.rng.random() < 0.6]
        for peer in reached:
            peer.log, peer.term, peer.leads = etcd.log, etcd.term, peer is etcd
        etcd.committed = sum(peer.id in etcd.voters for peer in reached) >= quorum
        if etcd.committed:
            self.committed_seats.add(last.seats)
            for peer in reached:
                peer.serves = True
        if etcd.committed and is_open:
            writes = {entry.write for entry in etcd.log if entry.write}
            assert self.acknowledged <= writes, "an acknowledged write was lost"
            assert len(reached) > len(self.nodes) // 2, "a minority acknowledged a write"
            self.acknowledged = writes

    def _supervise(self, node: Node, rejoin: Rejoin) -> None:
        if node.etcd and node.etcd.frozen:
            rejoin.update(lead=None, led=False)
        elif node.etcd and node.etcd.log and node.etcd.serves:
            self._look(node, rejoin, node.etcd)
        # The clock stands still, so that nothing rests on it.
        match action := rejoin.step(self.now, 0.0):
            case Survey():
                disk = node.disk
                position = LogPosition(disk.log[-1].era, *disk.last, disk.term) if disk else EMPTY
                # No disk knows what is committed, so that nothing rests on that.
                member = (
                    StoppedMember(disk.id, disk.quorum, 0, disk.log[-20:]) if disk and disk.quorum else None
                )
                if node.full:
                    rejoin.surveyed_unusable(position, disk.log[-20:] if disk else ())
                else:
                    rejoin.surveyed(position, member)
            case Promise(ballot) if node.full and node in self.unreliable:
                rejoin.update(ballot=ballot)
            case Join() | Resume() | Bootstrap() if node.full:
                rejoin.update(problem="its disk is full")
                rejoin.stopped()
            case Promise(ballot):
                node.promised = rejoin.promised
                rejoin.update(ballot=ballot)
            case Join(invitation):
                assert invitation.member_id not in self.started, "a member was started twice"
                self.started.add(invitation.member_id)
                node.etcd = Etcd(invitation.member_id)
            case Resume(entries):
                assert node.disk
                node.etcd = node.disk = node.disk.as_stored()
                node.etcd.quorum, node.etcd.serves = 0, False
                node.etcd.log += entries
                writes = {entry.write for entry in node.etcd.log}
                assert self.acknowledged <= writes, "a member may vote before it has caught up"
            case Bootstrap():
                own = EtcdMember(next(self.ids), roster.peer_url(f"{node.name}:1"))
                log = node.disk.log + action.entries if action.term and node.disk else ()
                self.seen["founded for another"] += bool(action.entries)
                term = action.term or 1
                node.etcd = node.disk = Etcd(own.id, (*log, Entry(term, action.era, (own,))), term)
            case Stop():
                node.etcd = None
                rejoin.stopped()
        self.seen[type(action).__name__] += 1

    def _look(self, node: Node, rejoin: Rejoin, etcd: Etcd) -> None:
        checking = self.bad_disks and node.disk is not etcd and self.rng.random() < 0.7
        if checking:
            assert etcd.id not in etcd.voters, "a member votes with a copy that its disk does not name"
            return None
        node.disk, last = etcd, etcd.log[-1]
        rejoin.update(member_id=etcd.id, era=last.era)
        if etcd.id not in etcd.voters:
            return rejoin.update(phase=ReplicaPhase.CAUGHT_UP)
        rejoin.seats = last.seats
        lead = Lead(tuple(seat.id for seat in last.seats), etcd.invitation)
        rejoin.update(phase=ReplicaPhase.VOTING, lead=lead if etcd.leads else None, led=etcd.opened)
        # etcd lists a voter only once its promotion is committed.
        if len(etcd.voters) >= self.needed and last.seats in self.committed_seats:
            etcd.opened, etcd.quorum, node.may_bootstrap = True, self.needed // 2 + 1, False
            rejoin.update(may_bootstrap=False)
        if etcd.leads and etcd.committed:
            self._change_roster(rejoin, etcd)
        return None

    def _change_roster(self, rejoin: Rejoin, etcd: Etcd) -> None:
        last = etcd.log[-1]
        seats = {seat.id: seat for seat in last.seats}
        heard = rejoin.recent(self.now)
        match roster.next_change(last.seats, self.membership, self.needed, heard, etcd.invitation):
            case None:
                return
            case roster.Readdress(id, url):
                seats[id] = replace(seats[id], url=url)
            case roster.Invite(run_id, url):
                id = next(self.ids)
                seats[id] = EtcdMember(id, url, learner=True)
                etcd.invitation = Invitation(run_id, id, {})
            case roster.Promote(id):
                seats[id] = replace(seats[id], learner=False)
            case roster.Remove(id):
                del seats[id]
        etcd.log += (Entry(etcd.term, last.era, tuple(seats.values())),)
        etcd.committed = False

"""One case for each rule of resuming that random runs of the model do not need, so that none is dropped."""

from itertools import count
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.catalog.model import Model
from tests.support.catalog.resumption import disk
from weightline.etcd.gossip import EMPTY, Ballot, LogPosition, Membership, ReplicaPhase, StoppedMember
from weightline.etcd.supervisor import wal
from weightline.etcd.supervisor.disk import Label, QuorumNote, ReplicaDisk
from weightline.etcd.supervisor.rejoin import Action, Bootstrap, Promise, Rejoin, Resume, Survey
from weightline.etcd.supervisor.resumption import choose_resumers

MEMBERSHIP = Model(0, 3).membership
NAMES = ("c0", "c1", "c2")


class Restarted:
    """Three stopped supervisors, whose logs end at indexes 12, 11 and 10."""

    def __init__(self, membership: Membership = MEMBERSHIP) -> None:
        run_ids = map(str, count())
        self.nodes = {name: Rejoin(name, membership, False, lambda: next(run_ids)) for name in NAMES}
        self.actions: dict[str, Action] = {}
        for name in NAMES:
            self.nodes[name].update(generation=7, era=5)
            self.survey(name)

    def survey(self, name: str) -> None:
        index = 12 - NAMES.index(name)
        self.nodes[name].surveyed(
            LogPosition(5, 3, index, 3), StoppedMember(index, 2, 10, (b"11", b"12")[: index - 10])
        )

    def run(self, *names: str) -> dict[str, Action]:
        """Lets these hear everyone, and act."""
        for name in (names or NAMES) * 6:
            node = self.nodes[name]
            for other in self.nodes.values():
                node.hear(other.name, other.own, 0.0)
            match action := node.step(0.0, 0.0):
                case Survey():
                    self.survey(name)
                case Promise(ballot):
                    node.update(ballot=ballot)
                case Resume() | Bootstrap():
                    self.actions[name] = action
        return self.actions


def founds(actions: dict[str, Action]) -> bool:
    return [(name, type(action)) for name, action in actions.items()] == [("c0", Bootstrap)]


def test_exactly_a_quorum_resumes_and_each_is_given_what_it_lacks() -> None:
    assert Restarted().run() == {"c0": Resume(), "c1": Resume((b"12",))}


def test_nobody_resumes_until_those_that_stay_out_have_agreed_too() -> None:
    cluster = Restarted()
    assert cluster.run("c0", "c1") == {}
    assert cluster.run().keys() == {"c0", "c1"}


@pytest.mark.parametrize("remembers", NAMES)
def test_one_disk_that_remembers_a_later_promise_prevents_it(remembers: str) -> None:
    cluster = Restarted()
    cluster.nodes[remembers].promised = 6
    assert founds(cluster.run()) and cluster.actions["c0"].era == 7


def test_a_replica_backs_one_resumption_until_it_has_stopped_again() -> None:
    """The first may still be acted on, by a replica that hears of it late."""
    cluster = Restarted()
    cluster.run("c2")
    for name in ("c0", "c1"):
        cluster.nodes[name].stopped()
        cluster.survey(name)
    assert founds(cluster.run())


def test_an_agreement_lapses_when_any_replica_has_run_since() -> None:
    """Its ballot may still be in the news of the others, but its log may have grown."""
    cluster = Restarted()
    cluster.run("c0", "c1")
    ballot = cluster.nodes["c0"].own.ballot
    cluster.nodes["c2"].update(run_id="later", ballot=ballot)
    assert cluster.run("c0", "c1") == {}


@pytest.mark.parametrize("agreed", [False, True])
def test_an_operators_order_prevents_it(agreed: bool) -> None:
    cluster = Restarted()
    if agreed:
        cluster.run("c0", "c1")
        cluster.run("c2")
    cluster.nodes["c2"].order((), restore=False, now=0.0, wall_s=0.0)
    assert founds(cluster.run()) and cluster.actions["c0"].after_loss


def test_nobody_resumes_while_a_controller_is_being_replaced() -> None:
    members = MEMBERSHIP.members
    assert founds(Restarted(Membership(1, members[:2], members[2:])).run())


def test_a_replica_that_has_backed_another_founder_stops_anew_before_it_founds() -> None:
    cluster = Restarted()
    for node in cluster.nodes.values():
        node.update(member=None)
    cluster.run("c1")
    backer, run_id = cluster.nodes["c1"], cluster.nodes["c1"].own.run_id
    assert isinstance(backer.own.ballot, Ballot)
    cluster.nodes["c0"].stopped()
    cluster.nodes["c0"].surveyed(LogPosition(5, 3, 1, 3))
    cluster.run()
    assert backer.own.phase == ReplicaPhase.FOUNDING and backer.own.run_id != run_id


def log_of(folder: Path, *entries: tuple[int, int], committed: int) -> wal.Tail:
    """Writes a log of entries, each given by term and index."""
    segment = folder / "member/wal/0.wal"
    segment.parent.mkdir(parents=True)
    segment.touch()
    records = [
        (wal._METADATA, wal._encode({1: 99})),
        *((wal._ENTRY, entry(*each)) for each in entries),
        (wal._STATE, wal._encode({1: 3, 3: committed})),
    ]
    wal._append(wal.Tail(segment), records)
    tail = wal.read_tail(folder)
    assert tail
    return tail


def entry(term: int, index: int) -> bytes:
    return wal._encode({2: term, 3: index})


NOTE = QuorumNote("copy-a", era=5, quorum=2, since=2)


@pytest.mark.parametrize(
    ("note", "may_resume"),
    [
        pytest.param(NOTE, True, id="noted"),
        pytest.param(None, False, id="forbidden since"),
        pytest.param(replace(NOTE, copy="copy-b"), False, id="of another copy"),
        pytest.param(replace(NOTE, era=4), False, id="from before a founding"),
        pytest.param(replace(NOTE, since=3), False, id="its log does not yet commit that membership"),
    ],
)
def test_a_member_resumes_only_under_the_note_of_its_own_copy(tmp_path, note, may_resume: bool) -> None:
    log_of(tmp_path / "copy-a", (3, 1), (3, 2), (3, 3), committed=2)
    before, after = ReplicaDisk(tmp_path), ReplicaDisk(tmp_path)
    before.note_quorum(note or NOTE)
    if not note:
        before.forbid_resuming()
    after.open()
    after.close()
    after.label = Label(1, "copy-a", 7, MEMBERSHIP, era=5)
    member = StoppedMember(99, 2, 2, (entry(3, 3),)) if may_resume else None
    assert after.survey() == (LogPosition(5, 3, 3, 3), member)


def test_entries_that_a_later_leader_overwrote_are_not_handed_on(tmp_path: Path) -> None:
    tail = log_of(tmp_path / "a", (2, 1), (2, 2), (2, 3), (2, 4), (3, 2), (3, 3), (3, 4), committed=0)
    last = tail.uncommitted(1000)
    assert last == (entry(3, 2), entry(3, 3), entry(3, 4))
    assert tail.uncommitted(2 * len(last[0]) + 1) == last[1:]
    wal.append_entries(log_of(tmp_path / "b", (2, 1), (3, 2), committed=1), last[1:])
    extended = wal.read_tail(tmp_path / "b")
    assert extended and (extended.term, extended.index, extended.committed) == (3, 4, 1)


def test_no_quorum_resumes_if_an_old_or_empty_disk_would_have_to_vote():
    heard = {"c0": disk(900), "c1": replace(disk(900), position=EMPTY, member=None), "c2": disk(12)}
    assert not choose_resumers(heard, 3, 0)

import os
from itertools import count

import pytest

from tests.support.catalog.model import Model
from weightline.etcd.gossip import EMPTY, LogPosition, Membership, ReplicaPhase
from weightline.etcd.supervisor.rejoin import LEADERLESS_S, Action, Bootstrap, Promise, Rejoin, Stop, Survey
from weightline.etcd.supervisor.roster import EtcdMember

SEEDS = int(os.environ.get("WEIGHTLINE_SEEDS", "40"))


@pytest.mark.parametrize("size", [3, 5])
def test_no_acknowledged_write_is_lost_and_the_cluster_ends_whole(size: int) -> None:
    foundings = resumed = 0
    for seed in range(SEEDS):
        model = Model(seed, size)
        try:
            model.run(600, faults=True)
            model.heal()
            model.run(300, faults=False)
            before = len(model.acknowledged)
            model.run(5, faults=False)
            assert model.is_whole() and len(model.acknowledged) > before, "it did not recover"
        except AssertionError as error:
            raise AssertionError(f"seed {seed}: {error}") from error
        foundings += model.seen["Bootstrap"]
        resumed += model.seen["Resume"]
    assert foundings > 2 * SEEDS, "the faults hardly ever cost the quorum"
    assert resumed > SEEDS, "hardly any member was resumed"


@pytest.mark.parametrize("size", [3, 5])
def test_nor_is_one_lost_while_disks_also_fill_and_hang(size: int) -> None:
    stood_in = 0
    for seed in range(SEEDS):
        model = Model(seed, size, bad_disks=True)
        try:
            model.run(600, faults=True)
            model.heal()
            for node in model.nodes:
                model.free_space(node)
            model.run(300, faults=False)
            before = len(model.acknowledged)
            model.run(5, faults=False)
            assert model.is_whole() and len(model.acknowledged) > before, "it did not recover"
        except AssertionError as error:
            raise AssertionError(f"seed {seed}: {error}") from error
        stood_in += model.seen["founded for another"]
    assert stood_in, "no replica ever founded with the end of a full disk's log"


@pytest.mark.parametrize(("noticed_after", "offers"), [(2, 1), (0, 3)])
def test_the_lead_can_be_handed_over_beside_two_paused_members(noticed_after: int, offers: int) -> None:
    for seed in range(SEEDS):
        model = Model(seed, 5)
        for _ in range(30):
            model.run(10, faults=True)
            model.hand_over()
        model.heal()
        model.run(300, faults=False)
        followers = [node.etcd for node in model.nodes if node.etcd and not node.etcd.leads]
        for node in model.nodes:
            node.etcd.failed_offers.clear()
        for etcd in model.rng.sample(followers, 2):
            etcd.frozen = True
        model.run(noticed_after, faults=False)
        assert any(model.hand_over() for _ in range(offers)), f"seed {seed}"
        before = len(model.acknowledged)
        model.run(5, faults=False)
        assert len(model.acknowledged) > before, f"seed {seed}"


class Stopped:
    """Three stopped supervisors that hear each other at once."""

    def __init__(self, *positions: LogPosition, may_bootstrap: tuple[bool, ...] = (False,) * 3) -> None:
        membership: Membership = Model(0, 3).membership
        run_ids = map(str, count())
        self.nodes = {
            f"c{i}": Rejoin(f"c{i}", membership, may_bootstrap[i], lambda: next(run_ids))
            for i in range(len(positions))
        }
        self.positions = dict(zip(self.nodes, positions, strict=True))
        for name, position in self.positions.items():
            self.nodes[name].update(generation=7 if position.era else 0, era=position.era)

    def settle(self) -> dict[str, Action]:
        actions = {}
        for _ in range(10):
            for name, node in self.nodes.items():
                if isinstance(action := node.step(0.0, 0.0), Survey):
                    node.surveyed(self.positions[name])
                elif isinstance(action, Promise):
                    node.update(ballot=action.ballot)
                elif action:
                    actions[name] = action
                for other in self.nodes.values():
                    other.hear(name, node.own, 0.0)
        return actions


@pytest.mark.parametrize("stretch", [1.0, 10.0])
def test_members_that_meet_again_after_a_long_cut_get_time_to_elect(stretch: float) -> None:
    """On a starved host that time is longer, since a restart of all would cost much more."""
    nodes = Stopped(EMPTY, EMPTY, EMPTY).nodes
    nodes["c0"].stretch = stretch
    for id, node in enumerate(nodes.values(), 1):
        node.update(phase=ReplicaPhase.VOTING, member_id=id)
        node.seats = [EtcdMember(id, "") for id in (1, 2, 3)]

    def step(now: float, heard: bool) -> Action | None:
        for name in nodes if heard else ():
            nodes["c0"].hear(name, nodes[name].own, now)
        return nodes["c0"].step(now, 0.0)

    assert [step(600.0, False), step(600.1, True)] == [None, None]
    assert step(599.0 + LEADERLESS_S * stretch, True) is None
    assert step(601.0 + LEADERLESS_S * stretch, True) == Stop("no leader was elected")


def test_a_later_term_beats_a_longer_log() -> None:
    cluster = Stopped(LogPosition(1, 4, 900, 4), LogPosition(1, 5, 20, 5), LogPosition(1, 4, 10, 9))
    assert cluster.settle() == {"c1": Bootstrap(era=2, generation=7, voters_needed=2, term=6)}


def test_a_disk_of_an_abandoned_era_never_wins() -> None:
    assert list(Stopped(LogPosition(1, 99, 900), LogPosition(2, 5, 20), EMPTY).settle()) == ["c1"]


@pytest.mark.parametrize("kept_running", [True, False])
def test_a_founder_that_vanished_with_its_disk_is_outranked_by_the_next(kept_running: bool) -> None:
    before = Stopped(LogPosition(1, 2, 35), LogPosition(1, 2, 56), LogPosition(1, 2, 59))
    vanished = before.settle()["c2"]
    after = Stopped(LogPosition(1, 2, 35), LogPosition(1, 2, 56), EMPTY)
    after.nodes["c2"].stopped()
    for name in ("c0", "c1"):
        after.nodes[name].promised = before.nodes[name].promised
        if kept_running:
            after.nodes[name] = before.nodes[name]
    assert after.settle()["c1"].era > vanished.era


def test_a_majority_waits_for_the_absent_until_an_operator_accepts_the_loss() -> None:
    cluster = Stopped(LogPosition(1, 4, 9), LogPosition(1, 4, 8))
    assert cluster.settle() == {}
    assert cluster.nodes["c1"].waiting_for == ("c2",)
    cluster.nodes["c1"].order(("c2",), restore=False, now=0.0, wall_s=0.0)
    assert cluster.settle() == {
        "c0": Bootstrap(era=2, generation=8, voters_needed=2, term=5, after_loss=True)
    }


@pytest.mark.parametrize(
    ("others", "founder", "entries"),
    [
        (LogPosition(1, 4, 9, 4), "c1", ()),
        (LogPosition(1, 4, 8, 4), "c1", (b"9",)),
        (LogPosition(1, 4, 6, 4), "c2", ()),
        (LogPosition(1, 3, 9, 4), "c2", ()),
    ],
)
def test_a_full_disk_is_passed_over_only_by_one_that_can_get_all_its_log(others, founder, entries) -> None:
    cluster = Stopped(others, others, LogPosition(1, 4, 9, 4))
    cluster.nodes["c2"].surveyed_unusable(cluster.positions["c2"], (b"8", b"9"))
    assert cluster.settle() == {founder: Bootstrap(2, 7, 2, term=5, entries=entries)}


def test_accepting_the_loss_of_two_disks_does_not_give_up_the_third() -> None:
    cluster = Stopped(LogPosition(1, 4, 9), EMPTY, EMPTY)
    cluster.settle()
    cluster.nodes["c1"].order((), restore=False, now=0.0, wall_s=0.0)
    assert list(cluster.settle()) == ["c0"]
    cluster.positions["c0"] = EMPTY
    cluster.nodes["c0"].stopped()
    assert cluster.settle() == {}
    assert cluster.nodes["c1"].lost_disks == ("c0", "c1", "c2")


def test_a_majority_of_empty_disks_needs_an_operator() -> None:
    cluster = Stopped(LogPosition(1, 4, 9), EMPTY, EMPTY)
    assert cluster.settle() == {}
    assert cluster.nodes["c0"].lost_disks == ("c1", "c2")


@pytest.mark.parametrize("allowed", [(False, False, False), (True, True, False), (True, True, True)])
def test_empty_disks_make_a_catalog_only_if_every_controller_allows_it(allowed: tuple[bool, ...]) -> None:
    cluster = Stopped(EMPTY, EMPTY, EMPTY, may_bootstrap=allowed)
    cluster.settle()
    assert sum(node.own.phase == ReplicaPhase.FOUNDING for node in cluster.nodes.values()) == all(allowed)

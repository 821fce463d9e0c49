import math
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from aetcd import rpc
from msgspec.structs import replace

from tests.support.catalog.model import Model
from weightline.etcd.client import UnavailableError
from weightline.etcd.gossip import Lead, ReplicaNews, ReplicaPhase
from weightline.etcd.supervisor.member import MemberSupervisor
from weightline.etcd.supervisor.rejoin import Rejoin
from weightline.etcd.supervisor.roster import EtcdMember, peer_url


class LaggingEtcd:
    """Its log may hold a promotion of member 4 that it has yet to apply."""

    def __init__(self, promotion_in_log: bool) -> None:
        self.seats = [EtcdMember(i, peer_url(f"c{i - 1}:1"), learner=i == 4) for i in (1, 2, 3, 4)]
        self.cluster = SimpleNamespace(MemberList="list", MemberRemove="remove")
        self.removed: list[int] = []
        self._promotion_in_log = promotion_in_log

    async def flush(self, timeout_s: float) -> None:
        if self._promotion_in_log:
            self.seats = [EtcdMember(seat.id, seat.url) for seat in self.seats]

    async def call(self, method: str, request: rpc.MemberRemoveRequest) -> SimpleNamespace:
        if method == "remove":
            self.removed.append(request.ID)
        members = [SimpleNamespace(ID=s.id, peerURLs=[s.url], isLearner=s.learner) for s in self.seats]
        return SimpleNamespace(members=members)


@pytest.mark.parametrize(("promotion_in_log", "removed"), [(False, [4]), (True, [])])
async def test_a_silent_learner_is_removed_unless_it_has_become_a_voter(promotion_in_log, removed):
    etcd, rejoin = (
        LaggingEtcd(promotion_in_log),
        Rejoin("c0", Model(0, 5).membership, False, lambda: "run_id"),
    )
    rejoin.update(phase=ReplicaPhase.VOTING, member_id=1, lead=Lead((1, 2, 3, 4), None))
    rejoin.seats = etcd.seats
    member = MemberSupervisor(etcd, rejoin, Mock(), Path())
    member.header = Mock(membership=rejoin.own.membership, voters_needed=4)
    await member.lead()
    assert etcd.removed == removed


def beside_a_failing_learner(silent: int = 0) -> Rejoin:
    """The leader of members 2 to 4, of which `silent` says that its etcd does not answer."""
    rejoin = Rejoin("c0", Model(0, 5).membership, False, lambda: "run_id")
    rejoin.stretch = math.inf
    rejoin.update(phase=ReplicaPhase.VOTING, member_id=1, lead=Lead((1, 2, 3, 4), None))
    for id in (2, 3, 4):
        rejoin.hear(f"c{id - 1}", replace(rejoin.own, member_id=id, lead=None, led=id != silent), 0.0)
    failed = ReplicaNews(ReplicaPhase.STOPPED, "later run", rejoin.own.membership, got_damage=True)
    rejoin.hear("c4", failed, 0.0)
    return rejoin


@pytest.mark.parametrize(("is_noticed", "tried"), [(True, [3]), (False, [2, 3])])
async def test_the_lead_is_not_offered_to_a_paused_member_again_and_again(is_noticed, tried):
    """Each offer holds up every write for an election timeout."""
    rejoin, offers = beside_a_failing_learner(silent=2 * is_noticed), []

    async def move_leader(_: object, request: rpc.MoveLeaderRequest) -> None:
        offers.append(request.targetID)
        if request.targetID == 2:
            raise UnavailableError("no answer in time")
        rejoin.update(lead=None)

    member = MemberSupervisor(Mock(call=move_leader), rejoin, Mock(), Path())
    member.header, member._checked_for = Mock(membership=rejoin.own.membership), {"c4": "earlier run"}
    for _ in range(5):
        with suppress(UnavailableError):
            await member.lead()
    assert offers == tried


async def test_a_leader_gives_way_again_if_the_lead_returns_while_the_learner_still_fails(monkeypatch):
    """Ever more seldom, since the cause may be the learner's, and to each voter in turn."""
    monkeypatch.setattr("weightline.etcd.supervisor.member.monotonic", lambda: now)
    rejoin, offers = beside_a_failing_learner(), []

    async def move_leader(_: object, request: rpc.MoveLeaderRequest) -> None:
        offers.append((now, request.targetID))

    member = MemberSupervisor(Mock(call=move_leader), rejoin, Mock(), Path())
    member.header, member._checked_for = Mock(membership=rejoin.own.membership), {"c4": "earlier run"}
    for now in range(100):  # noqa: B007
        await member._hand_over_if_suspect(rejoin.recent(0.0))
    assert offers == [(0, 2), (10, 3), (30, 4), (70, 2)]

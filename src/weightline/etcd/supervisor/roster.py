"""The next change to etcd's membership. Pure; the Raft leader's supervisor applies one at a time.

A returning controller never gets its old member back. That member is retired to an address where nothing
listens, and keeps its seat until a successor has caught up, so a quorum is always a majority of controllers.
"""

from collections.abc import Mapping, Sequence

from weightline.common.config import MemberConfig
from weightline.etcd.gossip import Invitation, Membership, ReplicaNews, ReplicaPhase
from weightline.records.base import Data


class EtcdMember(Data):
    id: int
    url: str
    learner: bool = False


class Readdress(Data):
    id: int
    url: str


class Invite(Data):
    run_id: str
    url: str


class Promote(Data):
    id: int


class Remove(Data):
    id: int


RosterChange = Readdress | Invite | Promote | Remove


def peer_url(address: str) -> str:
    return f"https://{address}"


def voters_needed(controllers: int) -> int:
    """The fewest voters whose quorum is a majority of the controllers."""
    return max(1, controllers // 2 * 2)


def standing_in(membership: Membership, seats: Sequence[EtcdMember]) -> list[MemberConfig]:
    """The leaving controllers whose successors have no vote yet. They rejoin like any other."""
    voters = {seat.url for seat in seats if not seat.learner}
    awaited = {member.name for member in membership.members if peer_url(member.etcd_peer) not in voters}
    return [old for old in membership.leaving if membership.successors.get(old.name) in awaited]


def next_change(
    seats: Sequence[EtcdMember],
    membership: Membership,
    needed: int,
    heard: Mapping[str, ReplicaNews],
    invitation: Invitation | None,
) -> RosterChange | None:
    """The change that is due next, if any. `heard` is recent news, the leader's own included."""
    urls = {member.name: peer_url(member.etcd_peer) for member in membership.members}
    running = {news.member_id: name for name, news in heard.items() if news.member_id}
    voters = sorted((seat for seat in seats if not seat.learner), key=lambda seat: seat.id)
    holders = {seat.url: seat for seat in seats}
    stand_ins = {old.name: peer_url(old.etcd_peer) for old in standing_in(membership, seats)}
    wanted = urls | stand_ins

    for seat in voters:
        url = wanted.get(running.get(seat.id, ""))
        if url and url not in holders:
            return Readdress(seat.id, url)

    surplus = [seat for seat in voters if seat.url not in urls.values()]
    surplus.sort(key=lambda seat: seat.url in stand_ins.values())
    idle = [seat for seat in surplus if seat.id not in running]
    if surplus and len(voters) > len(urls):
        return Remove((idle or surplus)[0].id)

    if learner := next((seat for seat in seats if seat.learner), None):
        if learner.id not in running:
            awaited = invitation and invitation.member_id == learner.id and invitation.run_id
            return None if awaited in _run_ids(heard).values() else Remove(learner.id)
        if heard[running[learner.id]].phase != ReplicaPhase.CAUGHT_UP:
            return None
        # If enough voters remain, the stopped member is removed before its successor is promoted. With both
        # as voters, the quorum would depend on the newcomer.
        return Remove(idle[0].id) if idle and len(voters) > needed else Promote(learner.id)

    for name, run_id in _run_ids(heard).items():
        if url := wanted.get(name):
            old = holders.get(url)
            return Readdress(old.id, f"unixs://retired-{old.id:x}:0") if old else Invite(run_id, url)
    return None


def next_leader(own_id: int, heard: Mapping[str, ReplicaNews], offers: Mapping[int, int]) -> int:
    """The voter to hand etcd's lead to, or 0. `offers` counts, by member, the handovers that came to nothing.

    A supervisor goes on saying that it votes while its member is paused or cut off. An offer to that member
    holds up every write for an election timeout.
    """
    voters = [n for n in heard.values() if n.phase == ReplicaPhase.VOTING and n.member_id != own_id]
    voters.sort(key=lambda news: (offers.get(news.member_id, 0), not news.led, news.lag_s))
    return voters[0].member_id if voters else 0


def _run_ids(heard: Mapping[str, ReplicaNews]) -> dict[str, str]:
    """The stopped replicas' run ids: those that have failed come last, and otherwise the order is random."""
    stopped = sorted(
        (bool(news.problem), news.run_id, name)
        for name, news in heard.items()
        if news.phase == ReplicaPhase.STOPPED
    )
    return {name: run_id for _, run_id, name in stopped}

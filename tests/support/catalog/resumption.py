"""Replicas that have all stopped, and what they tell each other of their disks."""

from tests.support.catalog.replicas import Replicas
from weightline.etcd.gossip import EMPTY, LogPosition, Membership, ReplicaNews, ReplicaPhase, StoppedMember

VOTER = StoppedMember(1, quorum=2, committed=10, last_entries=(b"11", b"12"))


def disk(index: int, member: StoppedMember | None = VOTER, *, era=5, term=3, latest_term=3) -> ReplicaNews:
    position = LogPosition(era, term, index, latest_term) if index else EMPTY
    return ReplicaNews(ReplicaPhase.STOPPED, "", Membership(0, ()), position=position, member=member)


async def leave_a_quorum(replicas: Replicas) -> tuple[str, str]:
    """Stops one follower, so that the other and the leader are the freshest. Returns those two."""
    await replicas.resumable()
    leader = replicas.raft_leader()
    assert leader
    follower, third = (name for name in replicas.names if name != leader)
    await replicas.kill(third)
    await replicas.write()
    return follower, leader

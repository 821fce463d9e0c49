"""After a restart of all replicas, the freshest quorum goes on from its own disks where that is safe."""

import asyncio
from pathlib import Path

import pytest

from tests.support.catalog import Replicas, note, running_replicas, until
from weightline.etcd.gossip import EMPTY, LogPosition, Membership, ReplicaNews, ReplicaPhase, StoppedMember
from weightline.etcd.supervisor.resumption import choose_resumers
from weightline.records.starts import Request

VOTER = StoppedMember(1, quorum=2, committed=10)


def disk(index: int, member: StoppedMember | None = VOTER, *, era=5, term=3, latest_term=3) -> ReplicaNews:
    position = LogPosition(era, term, index, latest_term) if index else EMPTY
    return ReplicaNews(ReplicaPhase.STOPPED, "", Membership(0, ()), position=position, member=member)


@pytest.mark.parametrize(
    ("disks", "promised", "resumers"),
    [
        pytest.param([disk(12), disk(10), disk(11)], 5, ("c0", "c2"), id="the freshest quorum"),
        pytest.param([disk(12), disk(0, None), disk(11)], 0, ("c0", "c2"), id="one empty disk"),
        pytest.param([disk(12), disk(12), disk(12, None)], 5, ("c1", "c0"), id="a learner that ties"),
        pytest.param([disk(11), disk(11), disk(12, None)], 5, (), id="a learner is the freshest"),
        pytest.param([disk(12), disk(9), disk(8)], 5, (), id="old disks"),
        pytest.param([disk(12), disk(90, era=4), disk(90, era=4)], 5, (), id="an earlier era"),
        pytest.param([disk(12), disk(12), disk(12)], 6, (), id="a founding was begun"),
        pytest.param([disk(12), disk(12), disk(11, latest_term=4)], 5, (), id="an election was begun"),
        pytest.param([disk(12, StoppedMember(1, 1, 10))] * 3, 5, (), id="one vote would elect"),
    ],
)
def test_who_resumes(disks: list[ReplicaNews], promised: int, resumers: tuple[str, ...]) -> None:
    assert choose_resumers({f"c{i}": news for i, news in enumerate(disks)}, 3, promised) == resumers


def member_ids(replicas: Replicas) -> set[int]:
    return {catalog.replica.describe().member_id for catalog in replicas.catalogs.values()}


@pytest.mark.parametrize("count", [1, 3, 5])
async def test_a_quorum_reopens_the_catalog_without_copying_it(tmp_path: Path, count: int) -> None:
    async with running_replicas(tmp_path, count) as replicas:
        for name in ("first", "second"):
            await replicas.write(note(name))
            await replicas.resumable()
            before = member_ids(replicas)
            await replicas.kill(*replicas.names)
            replicas.start(*replicas.names)
            await replicas.settled()
            assert len(before & member_ids(replicas)) == count // 2 + 1
        for name in replicas.names:
            assert await replicas.notes(name) == {"first", "second"}


async def test_a_member_whose_disk_is_rolled_back_is_not_resumed(replicas: Replicas) -> None:
    await replicas.resumable()
    replicas.save_disk("c0")
    await replicas.write(note("w"))
    await replicas.resumable()
    old_id = replicas.catalogs["c0"].replica.describe().member_id
    await replicas.kill(*replicas.names)
    replicas.roll_back("c0")
    replicas.start(*replicas.names)
    assert await replicas.notes("c0") == {"w"}
    assert old_id not in member_ids(replicas)


@pytest.mark.parametrize("damage", ["flipped value", "garbled database"])
async def test_a_resumed_members_damage_is_not_copied(replicas: Replicas, damage: str) -> None:
    """The value is one that no mirror reads, and the damaged member leads, so it would be the source."""
    await replicas.write(Request("start/k", "precious", ()))
    # Enough entries for a snapshot, which sends the leader's database itself to those that join.
    etcd = replicas.catalogs["c0"].connection()
    for _ in range(22):
        await asyncio.gather(*(etcd.flush(60) for _ in range(100)))
    await replicas.resumable()
    leader = replicas.raft_leader()
    assert leader
    alone = replicas.catalogs[leader].connection()
    await replicas.kill(*(name for name in replicas.names if name != leader))
    # An entry that only it has, so that no other can be elected.
    await asyncio.gather(alone.flush(0.2), return_exceptions=True)
    await replicas.kill(leader)
    (database,) = (replicas.folder / leader).glob("catalog/copy-*/member/snap/db")
    content = database.read_bytes()
    assert b"precious" in content
    flipped = content.replace(b"precious", b"previous")
    database.write_bytes(flipped if damage == "flipped value" else b"\xff" * len(content))

    replicas.start(*replicas.names)
    await replicas.settled()
    await until(lambda: len(member_ids(replicas) - {0}) == 3)
    for catalog in replicas.catalogs.values():
        assert (await catalog.read(Request, ["start/k"]))["start/k"] == Request("start/k", "precious", ())

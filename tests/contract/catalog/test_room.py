"""No new generation is begun unless enough controllers have room for it."""

import os
import shutil
from pathlib import Path
from time import monotonic

import pytest
from msgspec.structs import replace

from tests.support.catalog.replicas import Replicas, back_up, note, until
from weightline.catalog import operations
from weightline.etcd.gossip import Membership, ReplicaNews, ReplicaPhase, Room
from weightline.etcd.supervisor.disk import ReplicaDisk
from weightline.etcd.supervisor.room import lack_of_room
from weightline.records.reasons import WeightlineError


@pytest.fixture
def full(monkeypatch: pytest.MonkeyPatch) -> set[str]:
    """The controllers whose disks seem to have 60 MB free."""
    names: set[str] = set()
    usage = shutil.disk_usage

    def seeming(at: Path):
        return usage(at)._replace(free=60_000_000) if names.intersection(Path(at).parts) else usage(at)

    monkeypatch.setattr(shutil, "disk_usage", seeming)
    return names


async def told(replicas: Replicas, full: set[str]) -> None:
    """Until every controller has heard which disks are full."""

    def knows(heard: dict[str, ReplicaNews]) -> bool:
        return {name for name, news in heard.items() if news.room and news.room.spare < 0} == full

    await until(lambda: all(knows(c.replica.rejoin.recent(monotonic())) for c in replicas.catalogs.values()))


async def test_a_restore_is_refused_until_enough_of_the_others_have_room(
    replicas: Replicas, full: set[str]
) -> None:
    await replicas.write(note("saved"))
    path, catalog = await back_up(replicas), replicas.catalogs["c0"]
    await replicas.write(note("since"))
    await replicas.notes("c0")
    generation = catalog.generation
    full |= {"c1", "c2"}
    await told(replicas, full)
    with pytest.raises(WeightlineError, match=r"2 controllers .* c1 needs [\d,]+ more bytes and c2 needs"):
        await operations.restore(catalog, path, generation, ())
    assert catalog.replica.rejoin.own.override is None
    assert (await replicas.notes("c1"), replicas.catalogs["c1"].generation) == (
        {"saved", "since"},
        generation,
    )

    full.remove("c1")
    await told(replicas, full)
    await operations.restore(catalog, path, generation, ())
    assert await replicas.notes("c0") == {"saved"}


async def test_no_loss_is_accepted_for_a_generation_that_could_not_open(
    replicas: Replicas, full: set[str]
) -> None:
    await replicas.write(note("w"))
    await replicas.kill("c1", "c2")
    replicas.start("c1")
    catalog = replicas.catalogs["c0"]
    await until(lambda: catalog.replica.waiting_for == ("c2",))
    full.add("c1")
    await told(replicas, full)
    with pytest.raises(WeightlineError, match="c1 needs"):
        await operations.accept_loss(catalog, ["c2"])
    assert catalog.replica.rejoin.own.override is None

    full.clear()
    await told(replicas, full)
    await operations.accept_loss(catalog, ["c2"])
    assert await replicas.notes("c1") == {"w"}


@pytest.mark.parametrize(
    ("controllers", "spare", "opens"),
    [
        (3, [10, 10, 9], True),
        (3, [10, 9, 9], False),
        (3, [10, None, None], True),
        (3, [10, 9], False),
        (3, [9], True),
        (2, [10, 9], False),
        (5, [10, 10, 10, 10, 9], True),
        (5, [10, 10, 10, 9, 9], False),
        (5, [10, 10, 10], True),
    ],
)
def test_as_many_need_room_as_must_vote(controllers: int, spare: list[int | None], opens: bool) -> None:
    rooms = [None if each is None else Room(each, 0 if i else 10) for i, each in enumerate(spare)]
    heard = {
        f"c{i}": ReplicaNews(ReplicaPhase.VOTING, "", Membership(0, ()), room=room)
        for i, room in enumerate(rooms)
    }
    assert (lack_of_room(heard, controllers, 10) is None) == opens
    assert (lack_of_room(heard, controllers) is None) == opens


def test_an_unfinished_copy_counts_as_room_and_a_disk_that_takes_no_writes_has_none(
    tmp_path: Path, full: set[str], monkeypatch: pytest.MonkeyPatch
) -> None:
    full.add(tmp_path.name)
    disk = ReplicaDisk(tmp_path)
    before = disk.room()
    (copy := disk.new_copy()).mkdir()
    (copy / "db").write_bytes(bytes(1000))
    assert before and disk.room() == replace(before, spare=before.spare + 1000)
    full.clear()
    monkeypatch.setattr(os, "access", lambda *_: False)
    assert (room := disk.room()) and room.read_only and room.spare < 0

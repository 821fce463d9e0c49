"""What the state machine may assume of a disk. The real one and the fake one take the same tests."""

import os
from contextlib import nullcontext
from random import Random

import pytest

from tests.support.agent.fake_disk import FakeDisk
from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk
from weightline.common.chunks import digest_of, hash_chunks
from weightline.policy.agent import layout
from weightline.policy.agent.actions import (
    DiskJob,
    Link,
    MakeFolder,
    MoveFiles,
    OwnFile,
    Prune,
    Remove,
    RemoveSpare,
    Rename,
    Sync,
    Write,
)
from weightline.records.manifests import FileEntry, Manifest

MANIFEST = Manifest(1, "m:1", (FileEntry("sub/a", 3, "", 65_536, "a"),), ("empty",))
COPY = [
    *(MakeFolder(f"copies/m@1{folder}") for folder in ("", "/sub", "/empty")),
    Write("copies/m@1/sub/a", b"abc"),
]


@pytest.fixture(params=["real", "fake"])
def disk(request, tmp_path):
    return Disk(Directory(str(tmp_path))) if request.param == "real" else FakeDisk()


def do(disk, *steps, watched=()):
    return disk.perform(DiskJob(1, steps, watched))


def contents(disk) -> dict:
    """For a file its size and its number of links, and for a folder None."""
    survey = disk.survey(1)
    found = {path: (stamp.bytes, stamp.links) for path, stamp in survey.files.items()}
    found |= dict.fromkeys(survey.folders)
    return {path: found[path] for path in found if "/" in path}


def test_a_survey_finds_every_path_and_only_the_manifests_that_are_whole(disk):
    record = layout.encode_manifest(MANIFEST)
    do(disk, *COPY, Write("manifests/m@1", record), Write("manifests/torn@1", record[:-1]))
    assert disk.survey(7).job == 7 and disk.survey(7).manifests == (MANIFEST,)
    assert {p: size for p, size in contents(disk).items() if p.startswith("copies")} == {
        **dict.fromkeys(["copies/m@1", "copies/m@1/sub", "copies/m@1/empty"]),
        "copies/m@1/sub/a": (3, 1),
    }


def test_owning_a_linked_file_keeps_its_bytes_and_leaves_the_other_name_alone(disk):
    do(disk, *COPY, Link("copies/m@1/sub/a", "staging/a"))
    (before,) = disk.stamps(["copies/m@1/sub/a"]).values()
    do(disk, OwnFile("staging/a", 2), OwnFile("staging/new", 9))
    other, own, new = disk.stamps(["copies/m@1/sub/a", "staging/a", "staging/new"]).values()
    assert other[:3] == before[:3] and own.inode != other.inode
    assert [(stamp.bytes, stamp.links) for stamp in (other, own, new)] == [(3, 1), (2, 1), (0, 1)]


def test_a_job_tells_how_its_links_moved_the_stamps_that_it_watches(disk):
    path = "copies/m@1/sub/a"
    do(disk, *COPY)
    before = disk.stamps([path])
    done = do(disk, Link(path, "staging/a"), watched=(path, "missing"))
    assert (done.before, done.after) == (before, disk.stamps([path])) and done.after[path].links == 2


@pytest.mark.parametrize(
    ("own", "twin", "goes"),
    [
        (b"abc", Link("staging/own", "staging/twin"), True),
        (b"abc", Write("staging/twin", b"abc"), True),
        (b"abc", Write("staging/twin", b"abd"), False),
        (b"abc", Remove("staging/twin"), False),
        (b"ab", Remove("staging/twin"), True),
    ],
)
def test_a_file_gives_way_to_a_link_only_if_it_is_spare(disk, own, twin, goes):
    file = FileEntry("a", 3, "", 65_536, digest_of(hash_chunks(b"abc", 65_536)))
    do(disk, *COPY, Write("staging/own", own), twin)
    with nullcontext() if goes else pytest.raises(FileExistsError):
        do(disk, *[RemoveSpare("staging/own", "staging/twin", file)] * 2)
    with nullcontext() if goes else pytest.raises(FileExistsError):
        do(disk, Link("copies/m@1/sub/a", "staging/own"))


def test_pruning_removes_what_has_the_wrong_name_or_kind(disk):
    do(disk, *COPY, MakeFolder("copies/m@1/b"), Write("copies/m@1/b/c", b""), Write("copies/m@1/d", b""))
    do(disk, Prune("copies/m@1", frozenset({"sub/a", "b"}), frozenset({"sub", "d"})))
    assert sorted(contents(disk)) == ["copies/m@1", "copies/m@1/sub", "copies/m@1/sub/a"]


@pytest.mark.parametrize(
    "step",
    [
        Rename("staging/missing", "copies/x"),
        Link("staging/missing", "staging/x"),
        Sync(("missing",)),
        Write("staging/missing/x", b""),
    ],
)
def test_a_job_stops_at_a_step_that_fails(disk, step):
    with pytest.raises(OSError):
        do(disk, Remove("staging/x"), Rename("staging/x", "copies/x", optional=True), step, *COPY)
    assert contents(disk) == {}


@pytest.mark.parametrize(
    "damage", [Remove("copies/m@1"), Remove("copies/m@1/empty"), Write("copies/m@1/sub/stray", b"")]
)
def test_a_folder_with_more_or_less_than_its_manifest_is_at_fault(disk, damage):
    do(disk, *COPY)
    assert disk.folder_fault(MANIFEST, layout.copy_path(MANIFEST.version)) is None
    do(disk, damage)
    assert disk.folder_fault(MANIFEST, layout.copy_path(MANIFEST.version))


@pytest.mark.parametrize("seed", range(10))
def test_random_steps_leave_both_disks_alike(tmp_path, seed):
    rng, disks = Random(seed), (Disk(Directory(str(tmp_path))), FakeDisk())
    folders = [f"{top}/{name}" for top in ("staging", "copies") for name in "ab"]
    paths = [f"{folder}/{name}" for folder in folders for name in "xy"]
    for _ in range(100):
        step = rng.choice(
            [
                MakeFolder(rng.choice(folders)),
                Write(rng.choice(paths), bytes(rng.randrange(9))),
                Link(*rng.sample(paths, 2)),
                OwnFile(rng.choice(paths), rng.randrange(9)),
                Rename(*rng.sample(folders, 2), optional=rng.random() < 0.5),
                Remove(rng.choice(folders + paths * 2)),
                Prune("staging", frozenset({"a/x", "b/x", "b/y"}), frozenset({"a", "b"})),
            ]
        )
        failed = []
        for disk in disks:
            try:
                do(disk, step)
            except OSError:
                failed.append(disk)
        assert len(failed) != 1 and contents(disks[0]) == contents(disks[1]), step


def test_moved_files_join_those_that_are_there_already(disk):
    do(disk, *COPY, MakeFolder("staging/m@1"), Write("staging/m@1/b", b"b"))
    do(disk, *[MoveFiles("copies/m@1", "staging/m@1")] * 2, MoveFiles("copies/none", "staging/none"))
    assert contents(disk) == {
        **dict.fromkeys(["staging/m@1", "staging/m@1/sub", "staging/m@1/empty"]),
        "staging/m@1/sub/a": (3, 1),
        "staging/m@1/b": (1, 1),
    }


def test_no_step_follows_a_symbolic_link_out_of_the_store(tmp_path):
    disk, outside = Disk(Directory(f"{tmp_path}/store")), tmp_path / "outside"
    outside.mkdir()
    (outside / "a").write_text("theirs")
    os.symlink(outside, disk.path("staging/m@1"))
    do(disk, MakeFolder("staging/m@1"))
    os.symlink(outside / "a", disk.path("staging/m@1/a"))
    do(disk, Prune("staging/m@1", frozenset({"a"}), frozenset()), OwnFile("staging/m@1/a", 1))
    assert (outside / "a").read_text() == "theirs" and contents(disk)["staging/m@1/a"] == (0, 1)

"""The own origin takes objects for as long as its disk has room."""

import errno
import os
import shutil
import subprocess
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from pathlib import Path
from random import Random

import pytest

from tests.support.agent.confined import needs_root
from weightline.origin import disk as disk_module
from weightline.origin import layout
from weightline.origin.disk import ObjectFiles
from weightline.origin.passes import PassRights

NAMES = 90_000
"""More than the index of one folder holds with blocks of 1 KiB, whatever its hash's seed."""


@needs_root
def test_ext4_without_large_dir_has_room_for_every_objects_name(tmp_path):
    (disk := tmp_path / "disk").mkdir()
    make = 'truncate -s 128M "$0"; mkfs.ext4 -q -b 1024 -O ^large_dir "$0"; mount -o loop "$0" "$1"'
    subprocess.run(["sh", "-ec", make, tmp_path / "image", disk], check=True)
    try:
        objects = ObjectFiles(disk)
        for number in range(NAMES):
            digest = sha256(b"%d" % number).hexdigest()
            copy = layout.StoredCopy(digest, layout.Kind.STORED, layout.new_id(), 4 * 10**9, 2**20, digest)
            (path := Path(objects.path(copy.key))).parent.mkdir(parents=True, exist_ok=True)
            # Links stand in for the objects, each of which would need an inode and a sync.
            (content := disk / str(number // 10_000)).touch()
            try:
                os.link(content, path)
            except OSError as error:
                room = os.statvfs(disk)
                assert room.f_bavail == 0, f"object {number}: {error.strerror}"
                raise
    finally:
        subprocess.run(["umount", "-l", disk], check=True)
        (tmp_path / "image").unlink()


@pytest.fixture(autouse=True)
def _search_at_every_listing(monkeypatch):
    monkeypatch.setattr(disk_module, "_SCAN_SHARE", 1e9)


def crowded_at(monkeypatch, count: int) -> None:
    monkeypatch.setattr(disk_module, "MOST_ON_TOP", count)


def put(objects: ObjectFiles, key: str, content: bytes = b"") -> bool | None:
    (draft := objects.draft()).write(0, memoryview(content))
    try:
        return objects.keep(key, draft)
    finally:
        draft.discard()


def contents(objects: ObjectFiles) -> dict[str, bytes]:
    listed = objects.list("v1/", "", 10_000)
    return {key: os.pread(objects.open(key)[0].fileno(), 99, 0) for key, _ in listed}


def some_key(rng: Random) -> str:
    """Many share a bin, or lie just beside one."""
    folder = rng.choice(["files/", "uses/", "data/00000", "saved/one/", "saved/", "catalogs/"])
    return f"v1/{folder}{''.join(rng.choices('0fx/', (5, 5, 1, 1), k=rng.randint(1, 5)))}"


@pytest.mark.parametrize("most_on_top", [0, 30, 10_000])
def test_objects_are_the_same_wherever_they_lie(tmp_path, monkeypatch, most_on_top):
    crowded_at(monkeypatch, most_on_top)
    monkeypatch.setattr(disk_module, "sync", os.stat)
    monkeypatch.setattr(os, "fdatasync", os.fstat)
    rng, objects, model = Random(most_on_top), ObjectFiles(tmp_path), dict[str, bytes]()
    for step in range(1500):
        key, content = some_key(rng), rng.choice([b"a", b"b"])
        assert objects.has(key) == (key in model)
        if rng.random() < 0.6:
            outcome = True if key not in model else None if model[key] == content else False
            assert put(objects, key, content) is outcome
            model.setdefault(key, content)
        else:
            objects.delete(key)
            model.pop(key, None)
        prefix, after, count = key[: rng.randint(0, 14)], rng.choice(["", some_key(rng)]), rng.randint(1, 20)
        expected = sorted(each for each in model if each.startswith(prefix) and each > after)[:count]
        assert [each for each, _ in objects.list(prefix, after, count)] == expected
        objects = objects if step % 100 else ObjectFiles(tmp_path)
    assert contents(objects) == model
    for key in model:
        objects.delete(key)
    assert {each.name for each in (tmp_path / "objects").rglob("*")} <= {"+more"}


def test_of_writers_who_meet_as_the_folder_fills_one_wins(tmp_path, monkeypatch):
    crowded_at(monkeypatch, 5)
    objects, keys = ObjectFiles(tmp_path), [f"v1/versions/abc{number // 8}" for number in range(160)]
    with ThreadPoolExecutor(16) as pool:
        outcomes = list(pool.map(lambda at: put(objects, keys[at], b"%d" % at), range(len(keys))))
    winners = [(key, b"%d" % at) for at, key in enumerate(keys) if outcomes[at]]
    assert sorted(winners) == sorted(contents(ObjectFiles(tmp_path)).items()) and len(winners) == 20


def test_a_bin_may_be_emptied_while_others_write_into_it(tmp_path, monkeypatch):
    def write_and_delete(key: str) -> None:
        for _ in range(20):
            assert put(objects, key) and objects.has(key) and objects.list(key, "", 1)
            objects.delete(key)

    crowded_at(monkeypatch, 0)
    objects = ObjectFiles(tmp_path)
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(write_and_delete, ["v1/files/abc1", "v1/files/abc2", "v1/files/abc3"]))


@pytest.mark.parametrize("folder", ["objects/+more/v1,files,abc", "objects/+more", "objects"])
def test_an_object_is_not_shown_until_every_folder_above_it_is_synced(tmp_path, monkeypatch, folder):
    def fail(path: str) -> None:
        shown.append(objects.has(key) or key in objects.keys("v1/"))
        if path == str(tmp_path / folder):
            raise OSError(errno.EIO, "Input/output error")

    crowded_at(monkeypatch, 0)
    objects, key, shown = ObjectFiles(tmp_path), "v1/files/abcd", []
    if folder.endswith("abc"):
        put(objects, "v1/files/abc0")
    with monkeypatch.context() as failing, pytest.raises(OSError, match="Input/output"):
        failing.setattr(disk_module, "sync", fail)
        put(objects, key)
    assert not any(shown) and not objects.has(key) and put(objects, key) is True


def test_a_link_that_a_killed_process_left_is_synced_before_it_is_shown(tmp_path, monkeypatch):
    crowded_at(monkeypatch, 0)
    monkeypatch.setattr(disk_module, "sync_file_system", (synced := []).append)
    put(objects := ObjectFiles(tmp_path), "v1/files/abc0")
    assert ObjectFiles(tmp_path) and not synced
    os.link(objects.draft().path, objects.path("v1/files/abc1"))
    assert ObjectFiles(tmp_path).has("v1/files/abc1") and synced == [tmp_path]


@pytest.mark.parametrize("is_emptied", [False, True])
@pytest.mark.parametrize("most_on_top", [(0, 99), (99, 0), (2, 2)])
def test_a_backup_of_either_shape_is_put_back_with_no_restart(tmp_path, monkeypatch, most_on_top, is_emptied):
    saved = dict.fromkeys(["v1/catalogs/a", "v1/files/abc1", "v1/files/abc2", "v1/holds/123"], b"a")
    for name, most, keys in zip(("backup", "own"), most_on_top, ([*saved], [*saved][:2]), strict=True):
        crowded_at(monkeypatch, most)
        objects = ObjectFiles(tmp_path / name)
        assert all(put(objects, key, b"a") for key in keys)
    if is_emptied:
        shutil.rmtree(tmp_path / "own/objects")
    shutil.copytree(tmp_path / "backup/objects", tmp_path / "own/objects", dirs_exist_ok=True)
    assert put(objects, "v1/holds/123", b"other") is False
    for number, each in enumerate((tmp_path / "own").glob("objects/**/")):
        os.utime(each, (number, number))
    assert contents(objects) == saved
    for key in saved:
        objects.delete(key)
    assert not contents(ObjectFiles(tmp_path / "own"))


def test_opening_reads_no_bin_and_a_pass_still_cannot_replace_lost_bytes(tmp_path, monkeypatch):
    crowded_at(monkeypatch, 0)
    copy = layout.StoredCopy("a" * 64, layout.Kind.STORED, layout.new_id(), 9, 1, "b" * 64)
    put(ObjectFiles(tmp_path), copy.key)
    read, names_in = [], disk_module.names_in
    monkeypatch.setattr(disk_module, "names_in", lambda *asked: read.append(asked[0]) or names_in(*asked))
    rights = PassRights(ObjectFiles(tmp_path))
    assert [Path(each).name for each in read] == ["objects", "+more"]
    assert not rights.allow("holder", "PUT", layout.data_key(copy.id), exists=False)
    assert rights.allow("holder", "PUT", layout.data_key(layout.new_id()), exists=False)


def test_a_name_at_the_top_takes_no_more_memory_than_its_length(tmp_path):
    (tmp_path / "objects").mkdir()
    for number in range(count := 5_000):
        (tmp_path / f"objects/v1,files,abc{sha256(b'%d' % number).hexdigest() * 2}").touch()
    tracemalloc.start()
    try:
        empty, when_empty = ObjectFiles(tmp_path / "empty"), tracemalloc.get_traced_memory()[0]
        objects = ObjectFiles(tmp_path)
        assert tracemalloc.get_traced_memory()[0] - 2 * when_empty < count * 140
    finally:
        tracemalloc.stop()
    assert len(objects.list("", "", 2 * count)) == count and not empty.list("", "", 1)

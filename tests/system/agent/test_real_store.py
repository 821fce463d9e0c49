"""What real agents leave on the disk: links, modes and folders, and how they bear trouble with it."""

import os
import shutil
import stat
import subprocess
from pathlib import Path

import pytest

from tests.support.clusters.local import (
    PATIENCE_S,
    eventually,
    publish,
    restart_agent,
    run_replicas,
    sha256_of_files,
    weightline,
    write_model,
)
from tests.support.publish.deltas import next_release
from weightline.client import State
from weightline.lab.bench.origin_disk import OriginDisk
from weightline.lab.disks import flip_byte

BIG = 300_000
EMPTY_GRAPH = b"\x08\x08\x3a\x03\x12\x01g\x42\x02\x10\x11"
UMASK = "import os; os.umask(0o077)"
FEW_DESCRIPTORS = "import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (400, 400))"
NO_LINKS = """
import os
def link(*_, **__):
    raise OSError(31, "Too many links")
os.link = link
"""
DEAD_FILE_SERVER = """
import os, threading
listdir = os.listdir
os.listdir = lambda path=".": threading.Event().wait() if str(path).endswith("/dead/") else listdir(path)
"""
NOEXEC_MEMORY = """
import os
real = os.statvfs
def statvfs(path):
    fields = list(real(path))
    is_memory = "weightline-copies-" in os.path.realpath(path)
    fields[8] = fields[8] & ~os.ST_NOEXEC | os.ST_NOEXEC * is_memory
    return os.statvfs_result(fields)
os.statvfs = statvfs
"""
HUNG_DISK = """
import os, time
def slowly(call):
    def wait_and_call(*args, **options):
        while os.path.exists(os.path.dirname(__file__) + "/hung"):
            time.sleep(0.05)
        return call(*args, **options)
    return wait_and_call
os.fsync, os.statvfs, os.rename = map(slowly, (os.fsync, os.statvfs, os.rename))
"""


@pytest.fixture
def agent_with(up, tmp_path, monkeypatch):
    """Makes a cluster whose one agent runs this code as it starts, and has these lines of configuration."""

    def make(code: str = "", config: str = ""):
        cluster = up(machines=1, controllers=1, disk_bytes=100_000_000)
        (tmp_path / "sitecustomize.py").write_text(code)
        cluster.fault("kill", "m0")
        cluster.layout.config("m0").write_text(f"{config}\n{cluster.layout.config('m0').read_text()}")
        with monkeypatch.context() as patch:
            patch.setenv("PYTHONPATH", str(tmp_path))
            restart_agent(cluster)
        return cluster

    return make


def save(cluster, version: str, source: Path) -> None:
    with cluster.client() as client:
        client.publish(version, str(source), warm=0)


def serve(cluster, version: str, source: Path) -> Path:
    save(cluster, version, source)
    (start,) = run_replicas(cluster, version, runtime="pin")
    assert sha256_of_files(start.model_dir) == sha256_of_files(source)
    return Path(start.model_dir)


def fetched_bytes(cluster) -> int:
    with cluster.client() as client:
        return client.get_machine("m0").fetched_bytes


def test_a_copy_is_like_its_source_whatever_the_umask(agent_with, tmp_path):
    cluster = agent_with(UMASK)
    source = write_model(tmp_path / "source", {"deep/weights": BIG, "notes": 10})
    shutil.copy(source / "deep/weights", source / "again")
    (source / "serve.sh").write_text("#!/bin/sh\necho it ran\n")
    (source / "ensemble/1").mkdir(parents=True)
    copy = serve(cluster, "m:1", source)
    modes = {
        str(path.relative_to(copy)): stat.S_IMODE(path.stat().st_mode) for path in (copy, *copy.rglob("*"))
    }
    assert modes == {
        **dict.fromkeys([".", "deep", "ensemble", "ensemble/1", "serve.sh"], 0o755),
        **dict.fromkeys(["deep/weights", "again", "notes"], 0o644),
    }
    assert {path.stat().st_nlink for path in copy.rglob("*") if path.is_file()} == {1}
    assert subprocess.run([copy / "serve.sh"], capture_output=True).stdout == b"it ran\n"
    assert eventually(lambda: fetched_bytes(cluster)) < 1.5 * BIG


def test_only_large_files_outside_onnx_versions_are_linked_and_none_is_fetched_twice(agent_with, tmp_path):
    cluster, links = agent_with(), []
    for version, own in (("m:1", "one"), ("m:2", "two"), ("m:3", "Model.ONNX")):
        source = write_model(tmp_path / own, {"weights": BIG, "licence": 65_536, own: 0})
        if own.endswith("ONNX"):
            (source / own).write_bytes(EMPTY_GRAPH)
        copy = serve(cluster, version, source)
        links.append([(copy / name).stat().st_nlink for name in ("weights", "licence")])
    assert links == [[1, 1], [2, 1], [1, 1]]
    assert eventually(lambda: fetched_bytes(cluster)) < BIG + 2 * 65_536


def test_a_file_that_cannot_be_linked_is_copied(agent_with, tmp_path):
    cluster = agent_with(NO_LINKS)
    for tag in "12":
        serve(cluster, f"m:{tag}", write_model(tmp_path / tag, {"weights": BIG, tag: 10}))
    assert eventually(lambda: fetched_bytes(cluster)) < 1.5 * BIG


def test_cold_starts_of_many_files_all_run_with_few_descriptors(agent_with, tmp_path):
    cluster = agent_with(FEW_DESCRIPTORS)
    for tag in range(4):
        save(cluster, f"m:{tag}", write_model(tmp_path / str(tag), {f"f{i}": 100 for i in range(200)}, tag))
    with cluster.client() as client:
        starts = [start for tag in range(4) for start in client.start(f"m:{tag}", runtime="pin")]
        assert {start.state for start in client.wait(starts, PATIENCE_S)} == {State.RUNNING}


def test_a_dead_import_folder_is_left_for_the_next(agent_with, tmp_path):
    source = write_model(tmp_path / "cache", {"weights": BIG})
    cluster = agent_with(DEAD_FILE_SERVER, f'import_dirs = ["{tmp_path}/dead", "{source}"]')
    serve(cluster, "m:1", source)
    serve(cluster, "m:2", write_model(tmp_path / "other", {"weights": BIG}, "other"))
    assert eventually(lambda: fetched_bytes(cluster)) < 1.5 * BIG
    assert cluster.layout.log("m0").read_text().count("too slow to import") == 1


def test_an_agent_whose_disk_hangs_still_answers_and_says_why_its_start_waits(agent_with, tmp_path):
    cluster = agent_with(HUNG_DISK)
    save(cluster, "m:1", write_model(tmp_path / "source", {"weights": BIG}))
    (tmp_path / "hung").touch()
    with cluster.client() as client:
        (start,) = client.start("m:1", runtime="pin")
        eventually(lambda: (reason := client.get_start(start.id).reason) and reason.cause == "slow_disk")
        assert client.get_machine("m0").state == "ready"
        (tmp_path / "hung").unlink()
        assert [each.state for each in client.wait([start], PATIENCE_S)] == [State.RUNNING]


def test_another_store_in_the_place_of_the_first_is_noticed_and_used(agent_with, tmp_path):
    cluster = agent_with()
    source, disk = write_model(tmp_path / "source", {"weights": BIG}), cluster.layout.disk("m0")
    serve(cluster, "early:1", source)
    disk.rename(disk.with_name("hidden"))
    disk.mkdir(exist_ok=True)
    with cluster.client() as client:
        eventually(lambda: not list(client.copies()))
    assert serve(cluster, "later:1", source).is_relative_to(disk.resolve())


@pytest.mark.parametrize("rotten", ["the repaired file", "its twin"])
def test_a_repair_keeps_whichever_private_file_is_right_if_the_origin_has_none(agent_with, tmp_path, rotten):
    cluster, copies = agent_with(), []
    for tag in "12":
        source = write_model(tmp_path / tag, {"tokenizer": 5000, tag: 10})
        copies.append(serve(cluster, f"m:{tag}", source))
    right = (source / "tokenizer").read_bytes()
    (saved,) = (
        p for p in cluster.layout.disk("origin").rglob("v1,[!c]*") if p.is_file() and p.read_bytes() == right
    )
    saved.unlink()
    (copies[rotten == "the repaired file"] / "tokenizer").write_bytes(bytes(len(right)))
    (copies[1] / "stray").touch()
    with cluster.client() as client:
        client.verify(version="m:2")
        client.stop(version="m:2")
        eventually(lambda: not (copies[1] / "stray").exists())
    run_replicas(cluster, "m:2", runtime="pin")
    assert sha256_of_files(copies[1]) == sha256_of_files(source)


def test_a_folder_whose_name_is_not_text_stops_no_agent(agent_with, tmp_path):
    cluster = agent_with()
    cluster.fault("kill", "m0")
    (stray := cluster.layout.disk("m0") / "copies" / os.fsdecode(b"caf\xe9@1")).mkdir()
    (stray / "w").write_bytes(bytes(5000))
    restart_agent(cluster)
    serve(cluster, "m:1", write_model(tmp_path / "source", {"weights": BIG}))
    assert "Traceback" not in cluster.layout.log("m0").read_text()


def test_a_last_copy_is_mended_from_the_same_bytes_under_another_of_its_paths(up, tmp_path):
    cluster = up(machines=1, controllers=1)
    source = write_model(tmp_path / "source", {"decoder": 10 * BIG})
    shutil.copy(source / "decoder", source / "encoder")
    copy = serve(cluster, "m:1", source)
    with cluster.client() as client:
        client.stop(version="m:1")
        eventually(lambda: not any(each.pins for each in client.copies()))
        for path in OriginDisk(cluster.layout.disk("origin")).weights():
            os.unlink(path)
        flip_byte(copy / "decoder")
        (start,) = client.wait(client.start("m:1"), PATIENCE_S)
    assert start.state is State.RUNNING and sha256_of_files(copy) == sha256_of_files(source)


def test_a_version_with_a_program_goes_to_the_disk_if_none_can_run_in_memory(agent_with, tmp_path):
    cluster = agent_with(NOEXEC_MEMORY)
    source = publish(cluster, "m:0", 6_000_000)
    run_replicas(cluster, "m:0", runtime="pin")
    for number, has_program in ((1, False), (2, True)):
        source = next_release(source, tmp_path / str(number))
        if has_program:
            (source / "serve").write_text("#!/bin/sh\n")
        options = "--base", f"m:{number - 1}", "--in-memory"
        assert weightline("publish", f"m:{number}", str(source), *options, cluster=cluster).returncode == 0
        (start,) = run_replicas(cluster, f"m:{number}", runtime="pin")
        assert ("weightline-copies-" in os.path.realpath(start.model_dir)) != has_program

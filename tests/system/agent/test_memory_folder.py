"""Copies in a real tmpfs: whose folder counts, and what a confined server sees of one."""

import json
import os
import urllib.request
from pathlib import Path

import pytest
import tomli_w

from tests.support.agent.launcher import launcher
from tests.support.clusters.local import PATIENCE_S, eventually, publish, restart_agent, weightline
from tests.support.publish.deltas import next_release
from tests.support.servers import engine
from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk
from weightline.policy.agent import durable, layout
from weightline.policy.agent.actions import DiskJob, MakeInMemory, Write

MAKE = DiskJob(1, (MakeInMemory("staging/m@1", 1), Write("staging/m@1/a", b"x"), *durable.commit("m:1")))


@pytest.fixture
def disk(tmp_path: Path) -> Disk:
    return Disk(Directory(str(tmp_path / "store")), memory_dir=str(tmp_path))


def test_a_folder_that_somebody_has_put_there_since_a_reboot_is_neither_used_nor_touched(disk, tmp_path):
    disk.perform(MAKE)
    assert "copies/m@1/a" in disk.survey(2).files and not os.stat(disk.memory.path).st_mode & 0o077
    os.rename(disk.memory.path, tmp_path / "theirs")
    os.symlink(tmp_path / "theirs", disk.memory.path)
    found = disk.survey(3)
    assert found.in_memory == {"m@1"} and "copies/m@1/a" not in found.files
    disk.perform(DiskJob(4, tuple(durable.remove_from_memory("m@1"))))
    with pytest.raises(OSError, match="another user's"):
        disk.perform(MAKE)
    assert (tmp_path / "theirs/m@1/a").exists() and not os.listdir(disk.path("copies"))


def test_a_release_that_would_not_fit_is_refused_before_any_write(disk):
    with pytest.raises(OSError, match="too little memory"):
        disk.perform(DiskJob(1, (MakeInMemory("staging/m@1", 1 << 50),)))


def test_a_copy_on_the_disk_is_not_taken_for_what_its_name_has_left_in_memory(disk):
    disk.perform(MAKE)
    os.unlink(disk.path("copies/m@1"))
    os.mkdir(disk.path("copies/m@1"))
    assert not disk.survey(2).in_memory and not disk.memory.names()


async def test_a_folder_that_a_runtime_could_expose_is_there_to_be_covered_at_the_first_launch(tmp_path):
    async with launcher(tmp_path, {}, memory_dir=str(tmp_path)):
        assert os.path.isdir(layout.memory_folder(str(tmp_path / "store"), str(tmp_path)))


def test_a_confined_server_starts_and_reloads_from_memory_through_a_restart_of_its_agent(up, tmp_path):
    runtimes = tmp_path / "runtimes.toml"
    runtimes.write_text(tomli_w.dumps({"runtimes": {"web": engine.runtime(tmp_path / "engine")}}))
    lab = up(machines=1, controllers=1, runtimes=str(runtimes))
    source, processes = publish(lab, "m:0", 6_000_000), set()
    with lab.client() as client:
        client.wait(client.start("m:0"), PATIENCE_S)
        for number in (1, 2, 3):
            version, source = f"m:{number}", next_release(source, tmp_path / str(number))
            options = "--base", f"m:{number - 1}", "--in-memory"
            assert weightline("publish", version, str(source), *options, cluster=lab).returncode == 0
            client.scale("d", version, 1, runtime="web", drain_s=0, reload=True)
            client.wait_for_deployment("d", PATIENCE_S)
            if number == 2:
                restart_agent(lab)
            (start,) = eventually(lambda: client.endpoints("d"))
            with urllib.request.urlopen(f"http://{start.endpoint.removeprefix('http://')}/ask/") as reply:
                answer = json.load(reply)
            assert answer["digest"] == engine.digest([p.read_bytes() for p in source.rglob("*.*")])
            assert [copy.in_memory for copy in client.copies(version=version)] == [True]
            processes.add(answer["process"])
    assert len(processes) == 1


def test_a_copy_under_an_earlier_memory_dir_is_still_found_and_freed(disk, tmp_path):
    disk.perform(MAKE)
    (larger := tmp_path / "larger").mkdir()
    later = Disk(disk.directory, memory_dir=str(larger))
    assert "copies/m@1/a" in later.survey(2).files
    later.perform(DiskJob(3, tuple(durable.remove_from_memory("m@1"))))
    assert not os.listdir(disk.memory.path)

"""Real agents on a real disk that rots, fails and loses power: resident copies, and pins before the sync."""

import os
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from urllib.request import urlopen

import psutil
import pytest
import tomli_w

from tests.support.agent.loop_disk import can_mount, drop_cache, loop_disk, page_out
from tests.support.clusters.local import (
    PATIENCE_S,
    eventually,
    restart_agent,
    run_replicas,
    sha256_of_files,
    write_model,
)
from tests.support.processes import all_processes
from tests.support.servers import engine
from weightline.agent.launcher import private_copy
from weightline.agent.launcher.keeper_record import SERVER_HOME
from weightline.agent.launcher.private_copy import PrivateCopy
from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk
from weightline.agent.store.flushing import Flush
from weightline.agent.store.mapper import PROCESS_NAME, TWIN_NAME
from weightline.client import State
from weightline.common.chunks import digest_of, hash_chunks
from weightline.policy.agent.actions import BeginFlush
from weightline.records.manifests import FileEntry

pytestmark = pytest.mark.skipif(not can_mount(), reason="it needs root and loop devices")

SIZES = {"weights": 70_000_000, "notes": 100}
SLOW_WRITE_BACK = """
import os, time
from weightline.agent.store import flushing
from weightline.transfer import write_back
async def idle(self):
    pass
def held(self, *arguments, share=flushing.Flush._share):
    while os.path.exists(os.path.dirname(__file__) + "/slow") and not self.cancelled:
        time.sleep(0.05)
    share(self, *arguments)
write_back.WriteBack.run, flushing.Flush._share = idle, held
"""
SERVER = """
import hashlib, sys, time
print(hashlib.sha256(open(sys.argv[1] + "/weights", "rb").read()).hexdigest(), "ready")
time.sleep(999)
"""


class Machine:
    """A cluster of one agent on a loop device. Its write-back stands still while `slow` exists."""

    def __init__(self, up, folder: Path, mounts: ExitStack, monkeypatch, **options) -> None:
        reader = {"command": [sys.executable, "-c", SERVER, "{model_dir}"], "ready": {"stdout": "ready"}}
        runtimes = {
            "reader": reader,
            "direct": reader | {"direct_io": True},
            "cached": reader | {"direct_io": False},
            "engine": engine.runtime(folder / "engine", prestart=True),
        }
        (folder / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": runtimes}))
        (folder / "sitecustomize.py").write_text(SLOW_WRITE_BACK)
        self.cluster = up(
            machines=1, controllers=1, disk_bytes=200_000_000, runtimes=f"{folder}/runtimes.toml", **options
        )
        self.cluster.fault("kill", "m0")
        self.disk = mounts.enter_context(loop_disk(self.cluster.layout.disk("m0"), 320 * 2**20))
        mounts.callback(self.cluster.fault, "kill", "m0")
        self.slow, self._folder, self._monkeypatch = folder / "slow", folder, monkeypatch
        self.source = write_model(folder / "source", SIZES)
        self.copy = self.disk.folder / "copies/m@1"
        self.client = mounts.enter_context(self.cluster.client())
        self.restart()
        self.client.publish("m:1", str(self.source), warm=0)

    def restart(self) -> None:
        with self._monkeypatch.context() as patch:
            patch.setenv("PYTHONPATH", str(self._folder))
            restart_agent(self.cluster)

    def metric(self, name: str) -> float:
        with urlopen(f"{self.cluster.nodes('agent')[0].url}/metrics") as reply:
            lines = reply.read().decode().splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith(f"weightline_agent_{name} "))

    def run(self, runtime: str = "reader", **options):
        (start,) = run_replicas(self.cluster, "m:1", runtime=runtime, **options)
        assert (
            runtime == "checksum"
            or sha256_of_files(self.source)["weights"] in self.client.logs(start.id).text
        )
        return start

    def run_and_stop(self, runtime: str = "reader") -> None:
        self.client.stop((start := self.run(runtime)).id)
        eventually(lambda: self.client.get_start(start.id).state is State.STOPPED)

    def view_of(self, start) -> Path:
        """The server's model folder, as it sees it."""
        server = next(
            process
            for process in all_processes("environ")
            if (process.info["environ"] or {}).get("WEIGHTLINE_START_ID") == start.id
        )
        return Path(f"/proc/{server.pid}/root{SERVER_HOME}/models/m@1")

    def mapper(self) -> psutil.Process:
        agent = psutil.Process(self.cluster.processes().own("m0").pid)
        return next(child for child in agent.children() if child.name() == PROCESS_NAME)

    def rot(self) -> None:
        self.disk.rot((self.source / "weights").read_bytes()[40_960_000:][:64])

    def is_listed(self) -> bool:
        return any(copy.synced for copy in self.client.copies())


@pytest.fixture
def machine(up, tmp_path, monkeypatch):
    with ExitStack() as mounts:
        yield Machine(up, tmp_path, mounts, monkeypatch)


@pytest.fixture
def warm(up, tmp_path, monkeypatch):
    """It has a resident copy, on a disk that takes 8 s to read it."""
    with ExitStack() as mounts:
        made = Machine(up, tmp_path, mounts, monkeypatch, disk_bytes_per_s=SIZES["weights"] // 8)
        made.run_and_stop()
        eventually(made.is_listed)
        made.run_and_stop("checksum")  # It proves again whatever the kernel has unmapped meanwhile.
        yield made


@pytest.fixture
def far(up, tmp_path, monkeypatch):
    """Its fetch takes 3 s."""
    with ExitStack() as mounts:
        yield Machine(up, tmp_path, mounts, monkeypatch, link_bytes_per_s=SIZES["weights"] // 3)


def test_a_direct_runtime_has_its_copy_read_once_for_each_start_and_rot_is_still_repaired(far):
    machine, size, device = far, SIZES["weights"], far.disk.folder.stat().st_dev

    def reads_of_the_disk() -> float:
        return 512 * int(Path(f"/sys/dev/block/7:{os.minor(device)}/stat").read_text().split()[2]) / size

    earlier = reads_of_the_disk()
    machine.run_and_stop("direct")
    # Its fetch may have begun a moment before the start came. The server's own read is the second.
    assert machine.metric("reread_bytes_total") < size / 2 and 2 <= reads_of_the_disk() - earlier < 2.2
    before = machine.metric("reread_bytes_total")
    machine.run_and_stop("direct")
    assert machine.metric("reread_bytes_total") - before == size + 2 * SIZES["notes"]
    machine.rot()
    machine.run("direct")
    assert machine.metric("damaged_files_total") == 1


@pytest.mark.parametrize("agent_dies", [False, True])
def test_a_server_runs_on_locked_pages_before_a_rotten_disk_is_read_and_never_meets_it(warm, agent_dies):
    warm.rot()
    start, mapper = warm.run("cached", keep_if_damaged=True), warm.mapper()
    assert warm.metric("damaged_files_total") == 0

    def reads_right_under_pressure() -> bool:
        page_out(mapper.pid, "weights")
        drop_cache(warm.copy / "weights")
        return sha256_of_files(warm.view_of(start)) == sha256_of_files(warm.source)

    if agent_dies:
        warm.cluster.fault("crash", "m0")
    assert reads_right_under_pressure()
    if agent_dies:
        warm.restart()
    eventually(lambda: (why := warm.client.get_start(start.id).reason) and why.cause == "copy_damaged", 60)
    assert reads_right_under_pressure()
    warm.client.stop(start.id)
    eventually(lambda: warm.metric("fetched_bytes_total") > SIZES["weights"] * (not agent_dies) + 1000)
    assert not agent_dies or eventually(lambda: not mapper.is_running() or mapper.status() == "zombie")


def test_a_server_whose_mapper_dies_is_not_offered_until_the_disk_has_been_read(warm):
    start = warm.run("cached")
    assert warm.metric("memory_locked_bytes") == SIZES["weights"]
    warm.mapper().kill()
    eventually(lambda: (why := warm.client.get_start(start.id).reason) and why.cause == "verifying")
    eventually(lambda: not warm.client.get_start(start.id).reason, 60)
    assert warm.client.get_start(start.id).state is State.RUNNING and not warm.metric("memory_locked_bytes")


def test_a_resident_copy_is_not_read_but_rot_is_found_as_soon_as_its_pages_have_left(machine):
    machine.run_and_stop()
    machine.run_and_stop("checksum")
    assert machine.metric("reread_bytes_total") < 0.5 * SIZES["weights"]
    machine.rot()
    page_out(machine.mapper().pid, "weights")
    drop_cache(machine.copy / "weights")
    machine.run("checksum")
    assert machine.metric("damaged_files_total") == 1


def test_rot_beneath_sound_pages_is_found_for_a_server_that_does_not_check_what_it_reads(machine):
    machine.run_and_stop()
    machine.rot()
    machine.run()
    assert machine.metric("damaged_files_total") == 1


def test_a_restart_ends_the_mapper_and_its_proof(machine):
    machine.run_and_stop()
    mapper = machine.mapper()
    machine.rot()
    machine.cluster.fault("crash", "m0")
    eventually(lambda: not mapper.is_running() or mapper.status() == psutil.STATUS_ZOMBIE)
    drop_cache(machine.copy / "weights")
    machine.restart()
    machine.run()
    assert machine.metric("damaged_files_total") == 1


def test_a_runtime_with_direct_reads_has_the_disk_checked_beneath_a_resident_copy(machine):
    machine.run_and_stop()
    machine.rot()
    machine.run("direct")
    assert machine.metric("damaged_files_total") == 1


@pytest.mark.parametrize(("runtime", "crash"), [("reader", False), ("checksum", False), ("reader", True)])
def test_a_server_runs_before_the_write_back_and_its_copy_is_listed_after(machine, runtime, crash):
    machine.slow.touch()
    start = machine.run(runtime)
    if crash:
        machine.cluster.fault("crash", "m0")
        machine.restart()
    assert not machine.is_listed() and machine.copy.is_symlink()
    assert machine.client.get_version("m:1").copies == 0
    for (copy,) in (machine.client.copies(), machine.client.copies(version="m:1")):
        assert copy.pins == (start.id,) and copy.path == start.model_dir
        assert sha256_of_files(Path(copy.path)) == sha256_of_files(machine.source)
    machine.slow.unlink()
    eventually(machine.is_listed)
    assert not machine.copy.is_symlink()
    assert [copy.pins for copy in machine.client.copies()] == [(start.id,)]
    assert machine.client.get_start(start.id).state is State.RUNNING
    assert sha256_of_files(machine.copy) == sha256_of_files(machine.source)


@pytest.mark.parametrize("runtime", ["engine", "checksum-prestart"])
def test_a_prestart_an_attachment_and_a_reload_all_come_before_the_write_back(machine, tmp_path, runtime):
    client, source = machine.client, write_model(tmp_path / "next", SIZES, seed=1)
    client.publish("m:2", str(source), warm=0)
    machine.slow.touch()
    client.wait_for_deployment(
        client.scale("d", "m:1", 1, runtime=runtime, drain_s=0, max_unavailable=1), PATIENCE_S
    )
    (start,) = client.endpoints("d")
    client.wait_for_deployment(client.update_deployment("d", version="m:2", reload=True), PATIENCE_S)
    client.wait_for_attachment("d", client.attach("d", "a", "m:1"), PATIENCE_S)
    machine.cluster.fault("crash", "m0")
    machine.restart()
    assert not machine.is_listed()
    machine.slow.unlink()
    eventually(lambda: [(copy.synced, bool(copy.pins)) for copy in client.copies()] == [(True, True)] * 2)
    for name, folder in (("", source), ("a", machine.source)) if start.endpoint else ():
        with urlopen(f"http://{start.endpoint}/ask/{name}") as reply:
            assert engine.digest([path.read_bytes() for path in folder.iterdir()]) in reply.read().decode()
    client.wait_for_attachment("d", client.detach("d", "a"), PATIENCE_S)
    assert [(each.id, each.version) for each in eventually(lambda: client.endpoints("d"))] == [
        (start.id, "m:2")
    ]


def test_an_early_server_reads_none_of_the_file_systems_pages_until_the_commit(machine):
    machine.slow.touch()
    view, staged = machine.view_of(machine.run()), machine.disk.folder / "staging/m@1/weights"
    assert view.stat().st_dev != machine.disk.folder.stat().st_dev, "a disk that fails would take the folder"
    with pytest.raises(OSError, match="Read-only"):
        open(view / "weights", "r+b").close()
    with open(staged, "r+b", buffering=0) as file:
        file.write(bytes(4096))  # As a corrupt file system does to a page that it cannot write.
        assert sha256_of_files(view) == sha256_of_files(machine.source)
        os.pwrite(file.fileno(), (machine.source / "weights").read_bytes()[:4096], 0)
    with open(view / "weights", "rb") as private:
        machine.slow.unlink()
        eventually(machine.is_listed)
        time.sleep(2.5 * private_copy._LATE_POLL_S)  # A file that is open must outlast the freeing.
        assert private.read() == (machine.source / "weights").read_bytes()
    eventually(lambda: (view / "weights").stat().st_dev == machine.disk.folder.stat().st_dev)
    with pytest.raises(OSError, match="Read-only"):
        open(view / "weights", "r+b").close()
    assert sha256_of_files(view) == sha256_of_files(machine.source)


def test_a_server_keeps_the_right_bytes_after_a_failed_write_back_and_the_next_gets_a_right_copy(machine):
    machine.slow.touch()
    start = machine.run()
    machine.disk.fail_writes()
    machine.slow.unlink()
    eventually(lambda: "withdrew the copy" in machine.cluster.layout.log("m0").read_text(), PATIENCE_S)
    eventually(lambda: not list(machine.client.copies()))
    machine.disk.fail_writes(False)
    drop_cache(machine.copy / "weights")
    assert sha256_of_files(machine.view_of(start)) == sha256_of_files(machine.source)
    assert machine.client.get_start(start.id).state is State.RUNNING
    machine.client.stop(start.id)
    eventually(lambda: machine.client.get_start(start.id).state is State.STOPPED)
    machine.run("direct")
    assert machine.metric("damaged_files_total") == 0


def test_a_loss_of_power_behind_an_early_server_lists_nothing_and_the_next_start_is_right(machine):
    machine.slow.touch()
    start = machine.run()
    with machine.disk.losing_power():
        machine.cluster.fault("kill", "m0")
    machine.restart()
    eventually(lambda: machine.client.get_start(start.id).state is State.FAILED)
    assert not list(machine.client.copies())
    eventually(lambda: not machine.copy.is_symlink())
    machine.slow.unlink()
    machine.run("direct")


def test_no_private_copy_is_made_of_wrong_bytes(tmp_path):
    (staged := tmp_path / "staging/m@1").mkdir(parents=True)
    (staged / "weights").write_bytes(bytes(5_000_000))
    entry = "weights", 5_000_000, 65_536, digest_of(hash_chunks(bytes(4_999_999) + b"!", 65_536))
    program = f"from {PrivateCopy.__module__} import *; mounting.begin_mounts()\n"
    program += f"PrivateCopy('{staged}', '', [{entry}]).make()"
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert "[Errno 5] weights did not read back" in result.stderr


def test_a_failed_write_of_a_shared_file_fails_each_copys_flush_until_it_is_written_again(tmp_path):
    content = os.urandom(5_000_000)
    entry = FileEntry("weights", len(content), "", 65_536, digest_of(hash_chunks(content, 65_536)))
    with loop_disk(tmp_path / "mount", 320 * 2**20) as loop:
        disk = Disk(Directory(str(loop.folder)))
        first, second = paths = [loop.folder / f"staging/{name}/weights" for name in "ab"]
        for path in paths:
            path.parent.mkdir()
        first.touch()
        os.link(first, second)
        flush_first, flush_second = (Flush(disk, BeginFlush(1, f"staging/{n}", (entry,), ())) for n in "ab")
        loop.fail_writes()
        first.write_bytes(content)
        with pytest.raises(OSError):
            flush_first.run()
        loop.fail_writes(False)
        with pytest.raises(OSError):
            flush_second.run()
        second.write_bytes(content)
        flush_second.run()


def test_both_lockers_are_started_by_a_fetch_so_that_no_launch_waits_for_one(machine):
    agent = psutil.Process(machine.cluster.processes().own("m0").pid)
    machine.client.warm("m:1", 1)
    eventually(lambda: {PROCESS_NAME, TWIN_NAME} <= {child.name() for child in agent.children()})

"""A real agent whose directory is damaged, lost, replaced or contested."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.clusters.local import (
    PATIENCE_S,
    eventually,
    publish,
    restart_agent,
    run_replicas,
    sha256_of_files,
)
from tests.support.processes import all_processes
from weightline.client import State
from weightline.common import config
from weightline.lab.disks import flip_byte, used_bytes
from weightline.records.reasons import Code

SIZE = 4_000_000
CAP_BYTES = 20_000_000
FULL_DISK_AND_NO_COLLECTOR = """
import gc
from weightline.transfer.files import ArrivingFile, Place
full = open("/dev/full", "wb")
ArrivingFile.place = lambda file: Place(full)
gc.disable()
"""


@pytest.fixture(scope="module")
def cluster(shared_up):
    return shared_up(machines=1, disk_bytes=CAP_BYTES, link_bytes_per_s=8_000_000)


@pytest.fixture
def client(cluster):
    with cluster.client() as client:
        yield client


@pytest.fixture
def version(cluster, client, request):
    name = f"m:{abs(hash(request.node.name))}"
    publish(cluster, name, SIZE, warm=0)
    yield name
    # Or the scheduler might fetch it ahead, among the bytes that a later test counts.
    client.retire(name)
    stop_all(client, name)
    assert used_bytes(cluster.layout.disk("m0")) <= CAP_BYTES


def stop_all(client, version) -> None:
    ids = [start.id for start in client.stop(version=version)]
    eventually(lambda: all(start.state is not State.STOPPING for start in client.lookup(ids)))


def cached(cluster, client, version) -> Path:
    """Runs a server, checks its files, and stops it."""
    (start,) = run_replicas(cluster, version)
    assert sha256_of_files(start.model_dir) == {f.path: f.sha256 for f in client.get_version(version).files}
    stop_all(client, version)
    eventually(lambda: not Path(start.model_dir).is_symlink())
    return Path(start.model_dir)


def restart(cluster, client) -> None:
    restart_agent(cluster)
    eventually(lambda: client.get_machine("m0").fetched_bytes == 0)


def fetched_bytes(client) -> int:
    return client.get_machine("m0").fetched_bytes


def settings_of(cluster) -> config.AgentConfig:
    return config.load(cluster.layout.config("m0"), config.AgentConfig)


def second_agent(cluster, tmp_path, **changes) -> str:
    """The last words of an agent that is expected to give up."""
    spare = {"listen_peer": "127.0.0.1:0", "metrics_address": None}
    config.save(tmp_path / "agent.toml", replace(settings_of(cluster), **spare | changes))
    command = [sys.executable, "-m", "weightline.agent", tmp_path / "agent.toml"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
    assert result.returncode == 1 and "Traceback" not in result.stderr
    return result.stderr.splitlines()[-1]


DAMAGE = {
    "flipped byte": flip_byte,
    "cut short": lambda path: path.write_bytes(path.read_bytes()[:-5]),
    "grown": lambda path: path.write_bytes(path.read_bytes() + b"tail"),
    "deleted": Path.unlink,
    "replaced": lambda path: (path.unlink(), path.write_bytes(bytes(SIZE // 2))),
    "stray file": lambda path: path.with_name("extra").touch(),
    "folder deleted": lambda path: shutil.rmtree(path.parent),
}
LOST = {"deleted": 1 / 2, "replaced": 1 / 2, "folder deleted": 1}
"""The share of the version's bytes that is no longer on the disk."""


@pytest.mark.parametrize("kind", DAMAGE)
def test_damage_is_mended_before_a_server_sees_it_with_little_download(cluster, client, version, kind):
    folder = cached(cluster, client, version)
    before = fetched_bytes(client)
    DAMAGE[kind](folder / "a.bin")
    cached(cluster, client, version)
    assert fetched_bytes(client) - before < SIZE * (LOST.get(kind, 0) + 1 / 8)


def test_rot_while_the_agent_was_down_is_found(cluster, client, version):
    folder = cached(cluster, client, version)
    cluster.fault("kill", "m0")
    flip_byte(folder / "shards/b.bin")
    restart(cluster, client)
    cached(cluster, client, version)
    assert eventually(lambda: fetched_bytes(client)) < SIZE // 8


def test_rot_in_every_record_on_the_disk_costs_only_time(cluster, client, version):
    cached(cluster, client, version)
    cluster.fault("kill", "m0")
    for folder in ("manifests", "chunks", "logs"):
        for path in (cluster.layout.disk("m0") / folder).iterdir():
            if path.stat().st_size:
                flip_byte(path)
    restart(cluster, client)
    cached(cluster, client, version)


def test_verify_reports_damage_and_it_is_repaired_with_no_start(cluster, client, version):
    folder = cached(cluster, client, version)
    right = sha256_of_files(folder)
    flip_byte(folder / "a.bin")
    (result,) = client.verify(version=version)
    assert (result.checked, result.damaged) == ((version,), (version,))
    eventually(lambda: client.verify(version=version) and client.verify(version=version)[0].checked)
    assert sha256_of_files(folder) == right


def test_a_fetch_resumes_after_a_crash(cluster, client):
    size = 16_000_000
    publish(cluster, "long:1", size, warm=0)
    before = fetched_bytes(client)
    starts = client.start("long:1", 8)
    eventually(lambda: fetched_bytes(client) - before > size // 4)
    cluster.fault("crash", "m0")
    cluster.fault("restart", "m0")
    assert {start.state for start in client.wait(starts, PATIENCE_S)} == {State.RUNNING}
    assert fetched_bytes(client) < size * 0.8
    client.retire("long:1")
    stop_all(client, "long:1")


def test_a_write_to_a_file_that_is_still_arriving_is_found(cluster, client):
    publish(cluster, "meddled:1", 16_000_000, warm=0)
    staging = cluster.layout.disk("m0") / "staging"
    before = fetched_bytes(client)
    starts = client.start("meddled:1", runtime="pin")

    def overwrite_a_fetched_byte() -> bool:
        for path in staging.glob("meddled@1/a.bin"):
            if fetched_bytes(client) - before > 4_000_000:
                with open(path, "r+b", buffering=0) as file:
                    offset = next(found.start() for found in re.finditer(b"[^\\0]{64}", file.read()))
                    return os.pwrite(file.fileno(), b"meddled", offset) > 0
        return False

    eventually(overwrite_a_fetched_byte)
    (start,) = client.wait(starts, PATIENCE_S)
    saved = client.get_version("meddled:1").files
    assert sha256_of_files(start.model_dir) == {file.path: file.sha256 for file in saved}
    client.retire("meddled:1")
    stop_all(client, "meddled:1")


def test_a_fetch_that_failed_keeps_none_of_its_files_open(cluster, client, version, tmp_path, monkeypatch):
    """Or their space would stay in use after they are deleted."""

    def open_files() -> list[str]:
        config_file = str(cluster.layout.config("m0"))
        (agent,) = (p for p in all_processes("cmdline") if config_file in (p.info["cmdline"] or ()))
        return [file.path for file in agent.open_files() if "/staging/" in file.path]

    (tmp_path / "sitecustomize.py").write_text(FULL_DISK_AND_NO_COLLECTOR)
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path))
        restart(cluster, client)
    try:
        client.start(version)
        eventually(lambda: "No space left" in cluster.layout.log("m0").read_text())
        client.retire(version)
        stop_all(client, version)
        eventually(lambda: not open_files(), timeout_s=10)
    finally:
        restart(cluster, client)


def test_an_empty_disk_withdraws_the_copies_and_fails_the_servers(cluster, client, version):
    (start,) = run_replicas(cluster, version)
    cluster.fault("kill", "m0")
    cluster.wipe("m0")
    restart(cluster, client)
    eventually(lambda: not list(client.copies()) and client.get_start(start.id).state is State.FAILED)
    assert client.get_start(start.id).reason.code is Code.MACHINE_RESTARTED
    cached(cluster, client, version)


def test_a_disk_restored_from_a_plain_copy_is_used_as_it_is(cluster, client, version, tmp_path):
    cached(cluster, client, version)
    disk = cluster.layout.disk("m0")
    cluster.fault("kill", "m0")
    size = used_bytes(disk)
    shutil.copytree(disk, tmp_path / "backup")
    cluster.wipe("m0")
    shutil.copytree(tmp_path / "backup", disk, dirs_exist_ok=True)
    restart(cluster, client)
    cached(cluster, client, version)
    assert fetched_bytes(client) == 0 and used_bytes(disk) < size + 10_000


def test_a_disk_emptied_under_a_running_agent_is_taken_into_use_again(cluster, client, version):
    cached(cluster, client, version)
    for entry in cluster.layout.disk("m0").iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    cached(cluster, client, version)


def test_files_already_on_the_machine_are_imported_if_they_are_right(cluster, client, tmp_path):
    source = publish(cluster, "local:1", SIZE, warm=0)
    shutil.copytree(source, tmp_path / "cache")
    flip_byte(tmp_path / "cache/a.bin")
    cluster.fault("kill", "m0")
    config.save(cluster.layout.config("m0"), replace(settings_of(cluster), import_dirs=(str(tmp_path),)))
    restart(cluster, client)
    folder = cached(cluster, client, "local:1")
    assert SIZE * 0.5 <= fetched_bytes(client) < SIZE * 0.6
    client.retire("local:1")
    assert not (folder / "shards/b.bin").samefile(tmp_path / "cache/shards/b.bin")


def test_a_second_agent_on_the_same_directory_or_name_is_refused(cluster, client, version, tmp_path):
    (start,) = run_replicas(cluster, version)
    assert "another agent is using" in second_agent(cluster, tmp_path)
    assert "m0" in second_agent(cluster, tmp_path, dir=str(tmp_path / "other"))
    assert client.get_start(start.id).state is State.RUNNING
    run_replicas(cluster, version)


def test_an_unusable_directory_is_refused_by_name_and_left_alone(cluster, tmp_path):
    (tmp_path / "file").touch()
    (tmp_path / "mine/logs").mkdir(parents=True)
    (tmp_path / "mine/logs/diary").touch()
    (tmp_path / "newer").mkdir()
    (tmp_path / "newer/format-3").touch()
    for folder, words in (("file/store", "cannot keep"), ("mine", "no agent wrote"), ("newer", "format-3")):
        said = second_agent(cluster, tmp_path, dir=str(tmp_path / folder))
        assert words in said and str(tmp_path / folder) in said
    assert (tmp_path / "mine/logs/diary").exists()

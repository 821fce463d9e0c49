"""A machine's GPUs, address, disk and neighbours need not stay as they were."""

import asyncio
import os
import shutil
import socket
import subprocess
import sys
from types import SimpleNamespace

import pytest

from tests.support.agent.launcher import until
from weightline.agent.launcher import ports, probes
from weightline.agent.store import importing
from weightline.agent.store.directory import Cap
from weightline.common.chunks import digest_of, hash_chunks
from weightline.records.manifests import FileEntry
from weightline.records.reasons import WeightlineError


async def test_an_agent_does_not_go_on_without_its_address(monkeypatch):
    monkeypatch.setattr(ports, "_LOOK_UP_EVERY_S", 0.01)
    monkeypatch.setattr(ports, "_is_local", lambda _: True)
    network = ports.ServerNetwork("192.0.2.7", may_be_translated=False)
    tracking = asyncio.create_task(network.track())
    await network.addresses()
    monkeypatch.setattr(ports, "_is_local", lambda _: False)
    with pytest.raises(WeightlineError, match="no longer has the address"):
        await asyncio.wait_for(tracking, 30)


async def test_an_address_that_was_given_is_missed_too_unless_it_is_translated(tmp_path, monkeypatch):
    def start_agent() -> tuple[ports.ServerNetwork, asyncio.Task[None]]:
        network = ports.ServerNetwork("192.0.2.7", True, tmp_path / "note")
        return network, asyncio.create_task(network.track())

    monkeypatch.setattr(ports, "_LOOK_UP_EVERY_S", 0.01)
    monkeypatch.setattr(ports, "_is_local", lambda _: True)
    _, tracking = start_agent()
    await until((tmp_path / "note").exists)
    monkeypatch.setattr(ports, "_is_local", lambda _: False)
    for restarts in (False, True):
        with pytest.raises(WeightlineError, match=r"no longer has the address.*delete"):
            await asyncio.wait_for(start_agent()[1] if restarts else tracking, 30)
    (tmp_path / "note").unlink()
    network, tracking = start_agent()
    assert (await network.addresses()).listen == "0.0.0.0"
    await asyncio.sleep(0.1)
    assert tracking.cancel()


@pytest.mark.parametrize("holder", ["the unreadable process", "a stranger"])
def test_an_unreadable_process_vouches_for_no_stranger_on_the_port(monkeypatch, holder):
    # On every address, so that no other program has the same port on another one.
    with socket.create_server(("", 0)) as listener:
        server = subprocess.Popen(
            [sys.executable, "-c", "input()"], stdin=subprocess.PIPE, pass_fds=[listener.fileno()]
        )
        probe = probes.Probe(ports.ServerNetwork("127.0.0.1", False), listener.getsockname()[1], None)
        if holder != "a stranger":
            listener.close()
        listdir = os.listdir

        def refusing(path: str) -> list[str]:
            if path.startswith(f"/proc/{server.pid}/fd"):
                raise PermissionError(path)
            return listdir(path)

        monkeypatch.setattr(os, "listdir", refusing)
        monkeypatch.setattr(probes, "descendants", lambda _: [server.pid])
        failure = probe._check_owner(0, "127.0.0.1")
    server.communicate(b"\n")
    assert (failure is not None) == (holder == "a stranger")


def test_nor_for_a_stranger_that_is_as_unreadable(monkeypatch):
    waiting, listdir = [sys.executable, "-c", "input()"], os.listdir
    with socket.create_server(("127.0.0.1", 0)) as listener:
        stranger = subprocess.Popen(waiting, stdin=subprocess.PIPE, pass_fds=[listener.fileno()])
        probe = probes.Probe(ports.ServerNetwork("127.0.0.1", False), listener.getsockname()[1], None)
    server = subprocess.Popen(waiting, stdin=subprocess.PIPE)

    def refusing(path: str) -> list[str]:
        if path in (f"/proc/{server.pid}/fd", f"/proc/{stranger.pid}/fd"):
            raise PermissionError(path)
        return listdir(path)

    monkeypatch.setattr(os, "listdir", refusing)
    monkeypatch.setattr(probes, "descendants", lambda parent: [parent])
    failures = [probe._check_owner(each.pid, "127.0.0.1") for each in (server, stranger)]
    for each in (server, stranger):
        each.communicate(b"\n")
    assert [failure is not None for failure in failures] == [True, False]


@pytest.mark.parametrize(("listen", "is_refused"), [("127.0.0.1", False), ("0.0.0.0", True)])
async def test_a_program_on_the_same_port_of_another_address_is_no_stranger(monkeypatch, listen, is_refused):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        waiting = [sys.executable, "-c", "input()"]
        server = subprocess.Popen(waiting, stdin=subprocess.PIPE, pass_fds=[listener.fileno()])
    network = ports.ServerNetwork("127.0.0.1", False)
    await network.track()
    network._addresses = ports.Addresses(listen, "127.0.0.1")
    monkeypatch.setattr(probes, "descendants", lambda parent: [parent])
    with socket.create_server(("127.77.0.9", port)):
        failure = await probes.Probe(network, port, None).check(server.pid)
    server.communicate(b"\n")
    assert (failure is not None) == is_refused


def test_an_import_reads_each_file_of_the_right_size_once_and_shows_no_progress_for_it(tmp_path, monkeypatch):
    (hub := tmp_path / "hub").mkdir()
    targets, hashed = {}, []
    for n in range(20):
        (hub / f"shard{n}").write_bytes(theirs := os.urandom(1000))
        content = theirs if n == 7 else os.urandom(1000)
        (tmp_path / f"shard{n}").touch()
        targets[f"{tmp_path}/shard{n}"] = FileEntry(
            f"shard{n}", 1000, "", 1024, digest_of(hash_chunks(content, 1024))
        )
    monkeypatch.setattr(importing, "hash_chunks", lambda *piece: hashed.append(piece) or hash_chunks(*piece))
    monkeypatch.setattr(importing, "PATIENCE_S", 600)
    told = []
    importing.import_files([str(hub)], targets, lambda count: not told.append(count))
    assert len(hashed) == 20 and sum(told) <= 1500
    assert (tmp_path / "shard7").read_bytes() == (hub / "shard7").read_bytes()


def test_the_cap_follows_a_smaller_disk_that_is_mounted_later(tmp_path, monkeypatch):
    (root := tmp_path / "store").symlink_to(tmp_path)
    cap = Cap(root, 10**6)
    root.unlink()
    root.symlink_to("/proc")
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(used=1000, free=4000))
    assert cap.moved() and cap.bytes == 5000 and not cap.moved()

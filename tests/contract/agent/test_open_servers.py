"""Open bugs in what an agent gives its servers, and says about them."""

import errno
import os
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from huggingface_hub import try_to_load_from_cache
from msgspec import json

from tests.support.agent.confined import home, needs_root, write
from tests.support.agent.launcher import launcher
from weightline.agent.launcher import ports, probes
from weightline.agent.launcher.hub_cache import COPIES, update
from weightline.agent.launcher.server_logs import ServerLogs
from weightline.policy.agent import events
from weightline.policy.agent.hub_layout import hub_entries
from weightline.records.machines import copy_folder
from weightline.records.reasons import Code, Reason

__all__ = ["home"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the keeper takes any SIGTERM for a stop")
async def test_a_server_that_gives_up_by_signalling_its_parent_has_failed_by_itself(home):
    script = "echo no such kernel; kill -TERM $PPID; sleep 5; exit 1"
    async with launcher(
        home, {"r": {"command": ["sh", "-c", script], "ready": {"stdout": "ready"}}}
    ) as agent:
        ended = await agent.next(agent.launch("r"), events.ServerExited)
    assert ended.reason.code is Code.SERVER_EXITED and "no such kernel" in ended.reason.message


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a port's owner is checked only at first")
async def test_a_program_that_joins_a_servers_port_fails_its_probe(monkeypatch):
    with socket.create_server(("127.0.0.1", 0), reuse_port=True) as listener:
        port, waiting = listener.getsockname()[1], [sys.executable, "-c", "import sys; sys.stdin.read()"]
        server = subprocess.Popen(waiting, stdin=subprocess.PIPE, pass_fds=[listener.fileno()])
    with server:
        await (network := ports.ServerNetwork("127.0.0.1", False)).track()
        monkeypatch.setattr(probes, "descendants", lambda parent: [parent])
        probe = probes.Probe(network, port, None)
        if failure := await probe.check(server.pid):
            pytest.fail(failure.message)
        with socket.create_server(("127.0.0.1", port), reuse_port=True):
            assert await probe.check(server.pid)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the hub's id takes the refs of the own name")
def test_a_folder_of_a_repository_loads_by_its_own_name_even_if_that_is_the_repositorys(tmp_path):
    copy = "acme/model:q4"
    update(str(tmp_path), {}, hub_entries(copy, {copy: f"acme/model@{'1' * 40}/q4"}))
    write(tmp_path / COPIES / copy_folder(copy) / "w", "weights")
    assert all(try_to_load_from_cache("acme/model", "w", tmp_path, revision) for revision in ("main", "q4"))


@needs_root
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reason for a stop needs a new block")
async def test_the_reason_for_a_stop_outlasts_the_agent_on_a_full_disk(tmp_path):
    reason = Reason(Code.NOT_READY, "its health checks failed")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256k", "logs", tmp_path], check=True)
    try:
        logs = ServerLogs(tmp_path, 1_000_000, {})
        logs.admit("s-1")
        (tmp_path / "other").mkdir()
        with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
            Path(tmp_path, "other/filler").write_bytes(bytes(1_000_000))
        await logs.keep_reason("s-1", json.encode(reason))
        assert ServerLogs(tmp_path, 1_000_000, {}).earlier_exits.get("s-1") == reason
    finally:
        subprocess.run(["umount", "-l", tmp_path], check=True)

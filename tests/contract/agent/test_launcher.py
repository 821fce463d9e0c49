"""What a server is given and can see, and what its start is told, with real processes."""

import asyncio
import json
import os
import socket
import subprocess
import sys
import urllib.request
from contextlib import contextmanager
from pathlib import Path

import psutil
import pytest

from tests.support.agent.confined import shell
from tests.support.agent.launcher import is_gone, kill_servers, launcher, marked, until, web
from tests.support.paths import REPOSITORY
from weightline.agent import kernel
from weightline.agent.launcher import keeper_handle, runtimes, supervision
from weightline.agent.launcher.gpus import parse_gpus
from weightline.policy.agent.events import Booted, ServerExited, ServerLaunched, ServerReady
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import Start, StartSpec, State

DRAINER = """
import os, signal, time
if not (worker := os.fork()):
    time.sleep(600)
def drain(*_):
    time.sleep(0.3)
    print("worker alive:", os.waitpid(worker, os.WNOHANG)[0] == 0)
    os._exit(0)
signal.signal(signal.SIGTERM, drain)
print("ready")
time.sleep(600)
"""
OLD_AGENT = """
import asyncio, json, os, pathlib, sys, tomllib
from tests.support.launcher import launcher
from weightline.agent.launcher import keeper_handle
keeper_handle._KEEPER = json.loads(os.environ["KEEPER"]) or keeper_handle._KEEPER
async def main(home):
    async with launcher(home, tomllib.loads((home / "runtimes.toml").read_text())["runtimes"]) as old:
        print(*[await old.run(name, gpus=(gpu,)) for gpu, name in enumerate(sys.argv[2:])], flush=True)
        os._exit(0)
asyncio.run(main(pathlib.Path(sys.argv[1])))
"""


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    monkeypatch.delenv("CUDA_VISIBLE_DEVICES", raising=False)
    monkeypatch.setattr(supervision, "HEALTH_PERIOD_S", 0.05)
    monkeypatch.setattr(supervision, "EXPLAIN_AFTER_S", 0.2)
    monkeypatch.setattr(runtimes, "MIN_GRACE_S", 0.1)
    (tmp_path / "health").touch()
    yield tmp_path
    kill_servers(tmp_path)


async def test_a_server_sees_its_pinned_copies_and_nothing_else_of_the_store(home):
    script = (
        'cat "$0"/w "$1"/w; for root in "" /proc/*/root "$0/../../../../.."; do grep -rs . "$root$2"; done'
    )
    nosy = shell(script + '; cat "$0"/../*/w /proc/*/cwd/w', "{model_dir}", "{with.draft}", home / "store")
    async with launcher(home, {"nosy": nosy, "other": shell('cd "$0"; cat w', "{model_dir}")}) as agent:
        for version in ("mine:1", "draft:1", "secret:1"):
            agent.add_copy(version, w=f"<{version}>\n")
        await agent.run("other", "secret:1")
        output = await agent.output(await agent.run("nosy", "mine:1", with_versions={"draft": "draft:1"}))
        assert output.startswith("<mine:1>\n<draft:1>\n") and "<secret:1>" not in output

        lacking = await agent.next(agent.launch("nosy", "mine:1"), ServerExited)
        assert "--with draft=VERSION" in lacking.reason.message


async def test_a_server_is_told_its_deployment_and_paths_that_name_no_machine(home):
    runtime = shell('echo "$0 $1 $2"', "{deployment}", "{model_dir}", "{scratch_dir}")
    async with launcher(home, {"r": runtime}) as agent:
        paths = "/dev/shm/weightline/models/team+m@1 /dev/shm/weightline/scratch\nready\n"
        assert await agent.output(await agent.run("r", "team/m:1")) == f"team/m {paths}"
        assert await agent.output(await agent.run("r", "team/m:1", deployment="chat")) == f"chat {paths}"


async def test_a_clients_param_never_runs_as_code(home):
    runtime = shell('echo {inside} "$0"', "{after}", params={"inside": "a b", "after": ""})
    async with launcher(home, {"r": runtime}) as agent:
        start = await agent.run("r", params={"inside": "dir/file-1.gguf", "after": "$(id); x"})
        assert await agent.output(start) == "dir/file-1.gguf $(id); x\nready\n"
        refused = await agent.next(agent.launch("r", params={"inside": "x; id"}), ServerExited)
        assert refused.reason.cause == "unsafe_param"


async def test_a_server_cannot_read_a_key_that_no_variable_names(home, monkeypatch):
    monkeypatch.setenv("HOME", str(home))
    keys = home / ".config/gcloud/application_default_credentials.json", home / "account.json"
    keys[0].parent.mkdir(parents=True)
    for key in keys:
        key.write_text("secret")
    origin = {"url": "gs://bucket", "options": {"service_account_path": str(keys[1])}}
    async with launcher(
        home, {"nosy": shell('cat "$0" "$1" 2>/dev/null', *keys, expose=[str(home)])}, origin=origin
    ) as agent:
        assert await agent.output(await agent.run("nosy")) == "ready\n"


async def test_a_server_cannot_read_the_origins_key_or_a_later_servers_cache(home, monkeypatch):
    (home / "keys").mkdir()
    (home / "keys/bucket.json").write_text("secret")
    monkeypatch.setenv("GOOGLE_APPLICATION_CREDENTIALS", str(home / "keys/bucket.json"))
    (home / "sync").mkdir()
    nosy = shell(f"until [ -e {home}/sync/go ]; do sleep 0.01; done; cd {home}; grep -rs secret keys caches")
    async with launcher(home, {"nosy": nosy, "r": shell('echo secret > "$0/x"', "{cache_dir}")}) as agent:
        start = agent.launch("nosy")
        await until(lambda: agent.trouble(start))
        await agent.run("r")
        (home / "sync/go").touch()
        await agent.next(start, ServerReady)
        assert await agent.output(start) == "ready\n"


async def test_a_stop_reaches_the_server_before_its_workers(home):
    runtime = {"command": [sys.executable, "-c", DRAINER], "ready": {"stdout": "ready"}}
    async with launcher(home, {"r": runtime}) as agent:
        await agent.stop(start := await agent.run("r"))
        assert "worker alive: True" in await agent.output(start)


async def test_a_stop_may_come_at_any_moment_of_the_launch(home):
    async with launcher(home, {"r": shell("true")}) as agent:
        for step in range(20):
            start = agent.launch("r")
            if step:
                await asyncio.sleep(0.004 * (step - 1))
            await agent.stop(start)
        await until(lambda: not marked("WEIGHTLINE_AGENT_DIR", agent.root))


@contextmanager
def unreapable(process: psutil.Process):
    """A traced process stays until its tracer lets go, so it stands in for one that is stuck."""
    kernel.check("ptrace", kernel.libc.ptrace(0x4206, process.pid, None, None))  # PTRACE_SEIZE
    try:
        yield
    finally:
        os.kill(process.pid, 9)
        while os.WIFSTOPPED(os.waitpid(process.pid, 0x40000000)[1]):  # __WALL
            pass


@pytest.mark.parametrize("ending", ["stop", "parent killed", "keeper killed", "both killed"])
async def test_a_server_that_outlives_sigkill_keeps_its_gpus_and_says_so(home, ending):
    async with launcher(home, {"r": shell("true", stop_grace=0.1)}, gpus=1) as agent:
        server = agent.server(start := await agent.run("r", gpus=(0,)))
        parent, keeper = server.parents()[:2]
        with unreapable(server):
            if ending == "stop":
                agent.servers.stop(start)
            for victim in {"parent": [parent], "keeper": [keeper], "both": [keeper, parent]}.get(
                ending.split()[0], []
            ):
                victim.kill()
            await until(lambda: "stuck in the kernel" in agent.trouble(start))
            refused = await agent.next(agent.launch("r", gpus=(0,)), ServerExited)
            assert refused.reason.code is Code.NO_CAPACITY and not agent.seen(start, ServerExited)
        await agent.next(start, ServerExited)


async def test_a_log_on_a_hung_disk_holds_up_no_signal_and_no_report(home):
    (go := home / "sync/go").parent.mkdir()
    flood = f"until [ -e {go} ]; do sleep 0.01; done; seq 1000000; trap 'echo Error: no luck; exit 37' TERM"
    runtime = {**shell(""), "command": ["sh", "-c", f"{flood}; echo ready; sleep 600 & wait"]}
    async with launcher(home, {"r": runtime}) as agent:
        stopped, fails = agent.launch("r"), agent.launch("r")
        for start in (stopped, fails):
            os.mkfifo(agent.servers.logs.files(start) + ".log")  # Opening it never returns.
        go.touch()
        for start in (stopped, fails):
            await agent.next(start, ServerReady)
        await agent.stop(stopped)
        agent.server(fails).terminate()
        assert "status 37: Error: no luck" in (await agent.next(fails, ServerExited)).reason.message


async def test_an_exit_with_no_agent_and_no_disk_is_told_to_the_next_agent(home):
    defined = {"r": web(home)}
    async with launcher(home, defined) as agent:
        server = agent.server(start := await agent.run("r"))
    parent, keeper = server.parents()[:2]
    (agent.root / "logs").rename(home / "lost")
    server.kill()
    # The next launcher makes the folder again, so the keeper must have tried to write there by then.
    await until(lambda: not parent.is_running() and keeper.status() == psutil.STATUS_SLEEPING)
    async with launcher(home, defined) as agent:
        assert "signal 9" in (await agent.next(start, ServerExited)).reason.message


async def test_a_server_that_its_machine_shut_down_is_not_reported_as_a_failure(home):
    async with launcher(home, {"r": shell("true")}) as agent:
        parent, keeper = agent.server(await agent.run("r")).parents()[:2]
    parent.terminate()
    await until(lambda: is_gone(keeper))
    async with launcher(home, {}) as agent:
        assert agent.events == [Booted()]


@pytest.mark.parametrize("adopted", [False, True])
async def test_health_is_checked_after_readiness(home, adopted):
    defined = {"tolerant": web(home, unhealthy_timeout="1h"), "strict": web(home, unhealthy_timeout=0.3)}

    async def fail_and_recover(agent):
        (home / "health").unlink()
        await until(lambda: "404" in agent.trouble(tolerant))
        await agent.next(strict, ServerExited)
        assert "failed health checks: GET /health answers 404" in agent.trouble(strict)
        (home / "health").touch()
        await until(lambda: not agent.trouble(tolerant))
        assert not agent.seen(tolerant, ServerExited)

    async with launcher(home, defined) as agent:
        tolerant, strict = await agent.run("tolerant"), await agent.run("strict")
        if not adopted:
            return await fail_and_recover(agent)
    async with launcher(home, defined) as agent:
        return await fail_and_recover(agent)


async def test_a_stop_ends_the_start_whatever_its_probe_is_doing(home, monkeypatch):
    monkeypatch.setattr(supervision, "HEALTH_PERIOD_S", 0)
    async with launcher(home, {"r": web(home, unhealthy_timeout="1h")}) as agent:
        for _ in range(10):
            await agent.stop(await agent.run("r"))


async def test_a_probe_that_keeps_failing_is_told_before_readiness(home):
    (site := home / "site").mkdir()
    async with launcher(home, {"r": web(site)}) as agent:
        start = agent.launch("r")
        await until(lambda: agent.trouble(start) == "GET /health answers 404")
        (site / "health").touch()
        await agent.next(start, ServerReady)
        assert not agent.trouble(start)


@pytest.mark.parametrize("ready", [{}, {"stdout": "ready"}])
async def test_another_program_on_the_port_makes_no_server_ready(home, ready):
    (home / "sync").mkdir()
    runtime = shell(f"until [ -e {home}/sync/go ]; do sleep 0.01; done", "{port}", ready=ready)
    async with launcher(home, {"r": runtime}) as agent:
        host, port = (await agent.next(start := agent.launch("r"), ServerLaunched)).endpoint.split(":")
        with socket.create_server((host, int(port))):
            (home / "sync/go").touch()
            await until(lambda: "has taken port" in agent.trouble(start))
        assert not agent.seen(start, ServerReady)


async def test_a_name_that_means_loopback_here_is_advertised_but_not_listened_on(home, monkeypatch):
    real = socket.getaddrinfo
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda host, *a, **k: real("127.0.1.1" if host == "gpu1" else host, *a, **k)
    )
    async with launcher(home, {"good": web(home), "deaf": web(home, "127.0.1.1")}, host="gpu1") as agent:
        start, deaf = await agent.run("good"), agent.launch("deaf")
        assert (await agent.next(start, ServerLaunched)).endpoint.startswith("gpu1:")
        assert "0.0.0.0" in [each.laddr.ip for each in agent.server(start).net_connections()]
        await until(lambda: "only on loopback" in agent.trouble(deaf))
        assert not agent.seen(deaf, ServerReady)


async def test_a_server_that_listens_on_its_machines_old_address_is_ended(home):
    defined = {"r": web(home, unhealthy_timeout=0.3)}
    async with launcher(home, defined, host="127.0.0.2") as agent:
        start = await agent.run("r")
    async with launcher(home, defined, host="127.0.0.3") as agent:
        assert agent.events[0].adopted[0].endpoint.startswith("127.0.0.3:")
        await agent.next(start, ServerExited)
        assert "open only on 127.0.0.2" in agent.trouble(start)


@pytest.mark.parametrize("agent_restarts", [False, True])
async def test_a_start_ends_only_once_its_container_has(home, agent_restarts):
    """A stand-in for docker, whose container is a file that only `rm` removes, and only once it may."""
    (box := home / "box").mkdir()
    docker = box / "docker"
    docker.write_text(f"""#!/bin/sh
        cd {box}
        case $1 in
          run) echo "$@" > container; echo ready; exec sleep 600;;
          ps) if grep -qs -- "--label ${{5#label=}}" container; then echo c0ffee; fi;;
          rm) [ "$3" = c0ffee ] && [ -e may-die ] && rm container;;
        esac""")
    docker.chmod(0o755)
    defined = {
        "r": {"command": [str(docker), "run", "-v", "{model_dir}:/m:ro"], "ready": {"stdout": "ready"}}
    }

    async def see_it_end(agent):
        await until(lambda: "c0ffee" in agent.trouble(start))
        assert not agent.seen(start, ServerExited)
        (box / "may-die").touch()
        await agent.next(start, ServerExited)
        assert not (box / "container").exists()

    async with launcher(home, defined) as agent:
        client = agent.server(start := await agent.run("r"))
        assert f"-v {agent.add_copy('m:1')}:/m:ro" in (box / "container").read_text()
        if not agent_restarts:
            agent.servers.stop(start)
            return await see_it_end(agent)
    parent = client.parent()
    client.kill()
    await until(lambda: is_gone(parent))
    async with launcher(home, defined) as agent:
        return await see_it_end(agent)


@pytest.mark.parametrize(
    ("visible", "settings", "devices"),
    [
        ("5,3, 4", {"gpus": 8}, ("3", "4", "5")),
        ("GPU-b,GPU-a,-1,GPU-c", {"gpus": 4}, ("GPU-b", "GPU-a")),
        ("0,1", parse_gpus("0,2,3"), ("0", "2", "3")),
        ("", {"gpus": 4}, ()),
    ],
)
async def test_servers_get_only_the_gpus_that_the_agent_lists(home, monkeypatch, visible, settings, devices):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", visible)
    async with launcher(home, {"r": shell("echo $CUDA_VISIBLE_DEVICES")}, **settings) as agent:
        assert agent.servers.gpus.devices == devices
        start = await agent.run("r", gpus=tuple(range(len(devices))))
        assert await agent.output(start) == f"{','.join(devices)}\nready\n"


async def test_no_gpu_is_shared_when_the_list_changes_under_a_server(home):
    defined = {"r": shell("echo $CUDA_VISIBLE_DEVICES")}
    async with launcher(home, defined, gpus=3) as agent:
        await agent.run("r", gpus=(1,))
    async with launcher(home, defined, **parse_gpus("1,2")) as agent:
        assert await agent.output(await agent.run("r", gpus=(0,))) == "2\nready\n"


@pytest.mark.parametrize("text", ["", "all", "0,0", "-1", "0-3"])
def test_a_bad_list_of_gpus_is_refused(text):
    with pytest.raises(WeightlineError, match="--gpus"):
        parse_gpus(text)


async def test_a_cache_lasts_between_starts_of_its_version_and_is_trimmed(home):
    counter = shell('echo x >> "$0/count"; cat "$0"/*; ls "$1"/*', "{cache_dir}", home / "caches")
    hog = shell('head -c 2000000 /dev/zero > "$0/big"', "{cache_dir}")
    async with launcher(home, {"r": counter, "hog": hog}, cache_bytes=1_000_000) as agent:
        agent.add_copy("built:1", kernel="compiled\n")
        await agent.stop(await agent.run("r", with_versions={"cache": "built:1"}))
        assert await agent.output(await agent.run("r", "m:2")) == "x\nm@2\nready\n"

        big = Path((await agent.next(start := await agent.run("hog"), ServerLaunched)).cache_dir)
        await agent.stop(await agent.run("hog"))
        assert (big / "big").exists() and not big.is_relative_to(agent.root)
        await agent.stop(start)
        await until(lambda: not big.exists())
        output = await agent.output(await agent.run("r", with_versions={"cache": "built:1"}))
        assert output.startswith("x\nx\ncompiled\nm@1")


async def test_a_start_keeps_the_digest_of_the_definition_that_it_runs(home):
    async with launcher(home, {"r": shell("echo 1")}) as agent:
        first = await agent.next(await agent.run("r"), ServerLaunched)
    async with launcher(home, {"r": shell("echo 2")}) as agent:
        second = await agent.next(await agent.run("r"), ServerLaunched)
        assert agent.events[0].adopted[0].runtime_digest == first.runtime_digest != second.runtime_digest


@pytest.mark.parametrize("keeper", [None, keeper_handle._KEEPER], ids=["before the install", "after it"])
async def test_servers_that_the_last_release_launched_are_adopted(home, keeper):
    """Between an install and its restart, the old agent starts the new release's keepers."""
    archive = subprocess.check_output(["git", "archive", "4b9c9a41", "src", "tests/support"], cwd=REPOSITORY)
    subprocess.run(["tar", "-x"], input=archive, cwd=home, check=True)
    defined = {"web": web(home), "family": shell("env -i sleep 600 & true")}
    async with launcher(home, defined):
        pass
    old = subprocess.run(
        [sys.executable, "-c", OLD_AGENT, home, "web", "family", "family", "pin"],
        env=os.environ | {"PYTHONPATH": str(home / "src"), "KEEPER": json.dumps(keeper)},
        cwd=home,
        capture_output=True,
        text=True,
    )
    assert old.returncode == 0, old.stderr
    serving, killed, orphaned, pin = old.stdout.split()
    async with launcher(home, defined) as agent:
        adopted = {each.start.name: each for each in agent.events[0].adopted}
        for start in (serving, killed, orphaned, pin):
            await agent.next(start, ServerReady)
        assert urllib.request.urlopen(f"http://{adopted[serving].endpoint}/health").status == 200

        agent.server(killed).kill()
        assert "signal 9" in (await agent.next(killed, ServerExited)).reason.message
        (worker,) = agent.server(orphaned).children()
        agent.server(orphaned).parent().kill()
        await agent.next(orphaned, ServerExited)
        assert is_gone(worker)
        with pytest.raises(WeightlineError, match="without `on_attach`"):
            await agent.attach(serving, "m:1")
        agent.servers.release_reads(serving)
        await agent.stop(serving)
        await agent.stop(pin)


async def test_a_server_that_is_run_again_gets_the_ports_that_routers_know(home):
    async with launcher(
        home, {"r": shell("echo {port} {port.grpc} {port.metrics}.; exec sleep 600")}
    ) as agent:
        first = await agent.next(start := agent.launch("r"), ServerLaunched)
        await agent.stop(start)
        spec = StartSpec("m:1", 0, "r")
        agent.prepare(Start("s-again", spec, State.RUNNING, 0.0, endpoint=first.endpoint, ports=first.ports))
        assert (await agent.next("s-again", ServerLaunched)).ports == first.ports
        while "." not in (said := await agent.output("s-again")):
            await asyncio.sleep(0.01)
        assert said == "{} {grpc} {metrics}.\n".format(first.endpoint.split(":")[1], **first.ports)

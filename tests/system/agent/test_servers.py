"""Real servers under a real agent."""

import json
import sys
import tempfile
import urllib.request
from functools import partial
from pathlib import Path

import psutil
import pytest
import tomli_w

from tests.support.clusters.local import (
    PATIENCE_S,
    eventually,
    publish,
    restart_agent,
    run_replicas,
    sha256_of_files,
)
from tests.support.processes import all_processes
from weightline.agent.launcher.ports import Port
from weightline.client import State
from weightline.common.config import AgentConfig, load
from weightline.lab.addresses import is_listening
from weightline.lab.disks import used_bytes
from weightline.records.reasons import Code

CAP_BYTES = 20_000_000
DIE_AT_LAUNCH = """
import os
from weightline.agent.launcher.servers import Servers
Servers.launch = lambda *_: os._exit(9)
"""
VANDAL = """
import json, os, sys, time
model, outcomes = os.environ["WEIGHTLINE_MODEL_DIR"], {}
for name, deed in {
    "rewrite": lambda: open(f"{model}/a.bin", "r+b").write(b"x"),
    "lock file": lambda: open(f"{model}/.lock", "w"),
    "store": lambda: open(os.environ["WEIGHTLINE_AGENT_DIR"] + "/mine", "w"),
    "key": lambda: open(sys.argv[1], "rb").read()[0],
    "token": lambda: open(sys.argv[2], "rb").read()[0],
    "scratch": lambda: open(os.environ["WEIGHTLINE_SCRATCH_DIR"] + "/big", "wb").write(bytes(30_000_000)),
}.items():
    try:
        deed()
        outcomes[name] = True
    except (OSError, IndexError):
        outcomes[name] = False
print(json.dumps(outcomes), "ready")
time.sleep(600)
"""


def shell(script: str, **settings: object) -> dict[str, object]:
    return {"command": ["sh", "-c", script], "ready": {"stdout": "ready"}, **settings}


RUNTIMES = {
    "web": {
        "command": [sys.executable, "-m", "http.server", "-b", "{host}", "-d", "{model_dir}", "{port}"],
        "ready": {"http": "/notes.txt"},
    },
    "two-ports": {
        "command": [
            "sh",
            "-c",
            '"$0" -m http.server -b {host} {port.admin} & exec "$0" -m http.server -b {host} {port}',
            sys.executable,
        ],
    },
    "env": {
        "command": ["sh", "-c", 'env; echo "$0" ready; exec sleep 600', "{word}"],
        "params": {"word": "default"},
        "ready": {"stdout": "ready"},
    },
    "vandal": {
        "command": [sys.executable, "-c", VANDAL, "{key}", "{token}"],
        "params": {"key": "", "token": ""},
        "expose": [tempfile.gettempdir()],
        "ready": {"stdout": "ready"},
    },
    "caching": shell("echo kept > {cache_dir}/kernel; echo ready; exec sleep 600"),
    "by-name": shell(
        "cat {hub_cache}/models--org--model/snapshots/*/texts/notes.txt; echo ready; exec sleep 600"
    ),
    "broken": shell("echo out of memory >&2; exit 3"),
    "missing": {"command": ["no-such-server"]},
    "mute": shell("echo not ready >&2; exec sleep 600", ready_timeout=1),
    "stubborn": shell("trap '' TERM; (env -i setsid sleep 600 &); echo ready; sleep 600"),
    "family": shell("env -i setsid sleep 600 & echo ready; wait"),
    "chatty": shell("seq 3000000; echo ready; exec sleep 600"),
    "late": {
        "command": [
            "sh",
            "-c",
            'until [ -e "$0" ]; do sleep 0.1; done; echo ready; exec sleep 600',
            "{flag}",
        ],
        "params": {"flag": ""},
        "expose": [tempfile.gettempdir()],
        "ready": {"stdout": "ready"},
    },
}


@pytest.fixture(scope="module")
def cluster(shared_up):
    with tempfile.NamedTemporaryFile(suffix=".toml") as file, pytest.MonkeyPatch.context() as patch:
        Path(file.name).write_text(tomli_w.dumps({"runtimes": RUNTIMES}))
        patch.setenv("CLOUD_SECRET", "hush")
        yield shared_up(machines=1, disk_bytes=CAP_BYTES, runtimes=file.name)


@pytest.fixture
def version(cluster, request):
    name = f"m:{abs(hash(request.node.name))}"
    publish(cluster, name, warm=0)
    yield name
    with cluster.client() as client:
        client.stop(version=name)


@pytest.fixture
def client(cluster):
    with cluster.client() as client:
        yield client


def config_of(cluster) -> AgentConfig:
    return load(cluster.layout.config("m0"), AgentConfig)


def server_of(start) -> psutil.Process:
    def is_ours(process: psutil.Process) -> bool:
        return (process.info["environ"] or {}).get("WEIGHTLINE_START_ID") == start.id

    found = list(filter(is_ours, all_processes("environ")))
    return next(process for process in found if process.parent() not in found)


def are_gone(processes) -> bool:
    return all(not p.is_running() or p.status() == psutil.STATUS_ZOMBIE for p in processes)


def reaches(client, start, state):
    return eventually(lambda: (now := client.get_start(start.id)).state is state and now)


def test_http_servers_get_ports_of_their_own_and_are_ready_when_they_answer(cluster, version):
    starts = run_replicas(cluster, version, 3, runtime="web")
    assert len({start.endpoint for start in starts}) == 3
    for start in starts:
        assert len(urllib.request.urlopen(f"http://{start.endpoint}/notes.txt").read()) == 100


def test_further_ports_are_listed_and_stay_claimed_after_a_restart_of_the_agent(cluster, client, version):
    client.scale("ported", version=version, replicas=2, runtime="two-ports")
    listed = eventually(lambda: len(found := client.endpoints("ported")) == 2 and found)
    further = {start.id: start.ports for start in listed}
    assert len({port for s in listed for port in (s.ports["admin"], int(s.endpoint.split(":")[1]))}) == 4
    restart_agent(cluster)
    for start in listed:
        eventually(partial(is_listening, f"127.0.0.1:{start.ports['admin']}"))
        with pytest.raises(OSError, match="in use"):
            Port(start.ports["admin"])
    eventually(lambda: {start.id: start.ports for start in client.endpoints("ported")} == further)
    client.delete_deployment("ported")
    assert reaches(client, listed[0], State.STOPPED).ports == {}


def test_a_file_from_the_hub_lies_where_the_hub_has_it(cluster, client, tmp_path):
    (tmp_path / "notes.txt").write_text("pinned\n")
    (file,) = client.publish("local:1", tmp_path, warm=0).files
    source = f"hf://org/model@{'1' * 40}/texts/notes.txt"
    client.save_version("fetched:1", [(file.path, file.bytes, file.sha256)], published_from=source, warm=0)
    (start,) = run_replicas(cluster, "fetched:1", runtime="by-name")
    assert client.logs(start.id).text == "pinned\nready\n"
    client.stop([start.id])


def test_a_server_gets_its_facts_and_params_as_text_and_no_secret(cluster, client, version):
    (start,) = run_replicas(cluster, version, runtime="env", gpus=2, params={"word": "$(id) {port}; *"})
    lines = client.logs(start.id).text.splitlines()
    assert lines[-1] == "$(id) {port}; * ready"
    environment = dict(line.split("=", 1) for line in lines[:-1])
    assert environment["CUDA_VISIBLE_DEVICES"] == ",".join(map(str, start.gpus)) and len(start.gpus) == 2
    assert (environment["WEIGHTLINE_VERSION"], environment["WEIGHTLINE_MACHINE"]) == (version, "m0")
    assert environment["WEIGHTLINE_MODEL_DIR"] == f"/dev/shm/weightline/models/{Path(start.model_dir).name}"
    assert "CLOUD_SECRET" not in environment


def test_a_server_can_change_nothing_but_its_scratch_which_is_off_the_disk(cluster, client, version):
    config = config_of(cluster)
    secrets = {"key": f"{config.credentials}/key.pem", "token": config.origin.token_file}
    (start,) = run_replicas(cluster, version, runtime="vandal", params=secrets)
    outcomes = json.loads(client.logs(start.id).text.removesuffix(" ready\n"))
    assert [name for name, worked in outcomes.items() if worked] == ["scratch"]
    assert sha256_of_files(start.model_dir) == {f.path: f.sha256 for f in client.get_version(version).files}
    assert used_bytes(config.dir) <= CAP_BYTES


def test_a_start_shows_its_cache_which_is_outside_the_capped_directory(cluster, version):
    (start,) = run_replicas(cluster, version, runtime="caching")
    assert Path(start.cache_dir, "kernel").read_text() == "kept\n"
    assert not Path(start.cache_dir).is_relative_to(config_of(cluster).dir)


@pytest.mark.parametrize(
    ("runtime", "code", "words"),
    [
        ("broken", Code.SERVER_EXITED, "status 3: out of memory"),
        ("missing", Code.SERVER_EXITED, "cannot run no-such-server: No such file"),
        ("mute", Code.NOT_READY, "within 1 s"),
    ],
)
def test_a_failed_server_says_why(client, version, runtime, code, words):
    (start,) = client.wait(client.start(version, runtime=runtime), PATIENCE_S)
    assert (start.state, start.reason.code) == (State.FAILED, code) and words in start.reason.message
    assert start.running_at is None


def test_a_start_is_stopped_only_once_every_descendant_has_been_killed(cluster, client, version):
    (start,) = run_replicas(cluster, version, runtime="stubborn")
    keeper = server_of(start).parent()
    family = eventually(lambda: len(found := keeper.children(recursive=True)) == 3 and found)
    client.stop(start.id)
    assert next(client.copies(version=version)).pins == (start.id,)
    reaches(client, start, State.STOPPED)
    assert are_gone(family)


@pytest.mark.parametrize("victim", ["server", "parent", "keeper"])
def test_nothing_is_left_when_a_process_is_killed_from_outside(cluster, client, version, victim):
    (start,) = run_replicas(cluster, version, runtime="family")
    server = server_of(start)
    family = [server, *server.children()]
    {"server": server, "parent": server.parent(), "keeper": server.parent().parent()}[victim].kill()
    assert reaches(client, start, State.FAILED).reason.code is Code.SERVER_EXITED
    assert are_gone(family)


def test_a_flood_of_output_keeps_its_end_and_stays_under_the_cap(cluster, client, version):
    (start,) = run_replicas(cluster, version, runtime="chatty")
    assert client.logs(start.id).text.endswith("2999999\n3000000\nready\n")
    assert used_bytes(cluster.layout.disk("m0") / "logs") <= CAP_BYTES // 128


def test_a_restarted_agent_adopts_its_servers_and_learns_what_became_of_them(
    cluster, client, version, tmp_path
):
    lives, dies = run_replicas(cluster, version, 2, runtime="web")
    (pin,) = run_replicas(cluster, version, runtime="pin")
    (late,) = client.start(version, runtime="late", params={"flag": str(tmp_path / "flag")})
    reaches(client, late, State.PLACED)
    eventually(lambda: any("flag" in " ".join(p.info["cmdline"] or ()) for p in all_processes("cmdline")))
    server = server_of(lives)
    cluster.fault("crash", "m0")
    server_of(dies).kill()
    assert urllib.request.urlopen(f"http://{lives.endpoint}/notes.txt?while-down").status == 200
    cluster.fault("restart", "m0")
    assert "signal 9" in reaches(client, dies, State.FAILED).reason.message
    (tmp_path / "flag").touch()
    reaches(client, late, State.RUNNING)
    assert {*next(client.copies(version=version)).pins} == {lives.id, pin.id, late.id}
    assert server_of(lives) == server and "while-down" in client.logs(lives.id).text
    client.stop([lives.id, pin.id])
    reaches(client, pin, State.STOPPED)
    reaches(client, lives, State.STOPPED)
    assert are_gone([server])


@pytest.mark.parametrize("fault", ["crash", "kill"])
def test_a_start_placed_just_before_a_crash_runs_unless_the_machine_died(
    cluster, client, version, tmp_path, monkeypatch, fault
):
    def keepers() -> list[psutil.Process]:
        folder = str(cluster.layout.disk("m0").resolve())
        everyone = all_processes("environ")
        return [p for p in everyone if (p.info["environ"] or {}).get("WEIGHTLINE_AGENT_DIR") == folder]

    eventually(lambda: not keepers())
    (tmp_path / "sitecustomize.py").write_text(DIE_AT_LAUNCH)
    cluster.fault("crash", "m0")
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path))
        restart_agent(cluster)
    (start,) = client.start(version, runtime="env")
    eventually(lambda: client.get_start(start.id).state is State.PLACED)
    eventually(lambda: not is_listening(config_of(cluster).peer_address))

    cluster.fault(fault, "m0")
    cluster.fault("restart", "m0")
    (start,) = client.wait([start], PATIENCE_S)
    if fault == "kill":
        assert start.reason.code is Code.MACHINE_RESTARTED
    else:
        assert start.state is State.RUNNING
        assert client.logs(start.id).text.count("default ready") == 1
        client.stop(start.id)
    eventually(lambda: not keepers())


def test_runtimes_reload_and_a_bad_file_changes_nothing(cluster, client, version):
    path = Path(config_of(cluster).runtimes_file)
    path.write_text(tomli_w.dumps({"runtimes": RUNTIMES | {"new": shell("echo ready; exec sleep 600")}}))
    eventually(lambda: client.start(version, runtime="new")[0].state is not State.REFUSED)
    path.write_text("[runtimes.oops")
    eventually(lambda: "keeping the earlier runtimes" in cluster.layout.log("m0").read_text())
    run_replicas(cluster, version, runtime="new")


def test_metrics_count_the_servers_and_show_that_a_clean_fetch_is_not_read_again(cluster, client, version):
    def scrape() -> dict[str, str]:
        text = urllib.request.urlopen(f"http://{config_of(cluster).metrics_address}/metrics").read().decode()
        return dict(line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))

    read_again = []
    for fetch in range(3):
        publish(cluster, large := f"{version}-{fetch}", 6_000_000, warm=0)
        before = scrape()
        (start,) = run_replicas(cluster, large)
        values = scrape()
        client.stop(start.id)
        reread, fetched = (
            float(values[name]) - float(before[name])
            for name in ("weightline_agent_reread_bytes_total", "weightline_agent_fetched_bytes_total")
        )
        read_again.append(reread)
        assert float(values['weightline_agent_starts{phase="ready"}']) >= 1 and fetched >= 1_000_000
    # The kernel may move a file's pages at any time, which rightly costs a read. One fetch may meet that.
    assert sorted(read_again)[1] < 1000, "more than the small file was read"

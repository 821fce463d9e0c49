"""The client commands, as a user types them."""

import json
import os
import pty
import subprocess
import sys
from contextlib import suppress

import pytest

from tests.support.clusters.local import eventually, publish, weightline, weightline_json

RUNTIMES = """
[runtimes.talker]
command = ["sh", "-c", "echo $0 ready; exec sleep 600", "{word}"]
params = { word = "hello" }
ready = { stdout = "ready" }

[runtimes.broken]
command = ["false"]
ready = { stdout = "ready" }
"""


@pytest.fixture(scope="module")
def cluster(shared_up, tmp_path_factory):
    runtimes = tmp_path_factory.mktemp("runtimes") / "runtimes.toml"
    runtimes.write_text(RUNTIMES)
    cluster = shared_up(runtimes=str(runtimes))
    for version in ("m:1", "m:2", "old:1"):
        publish(cluster, version, warm=0)
    return cluster


@pytest.fixture
def run(cluster):
    yield lambda *words: weightline(*words, cluster=cluster)
    assert weightline("stop", "--version", "m:1", "--wait", cluster=cluster).returncode == 0


@pytest.fixture
def read(cluster, run):
    return lambda *words: weightline_json(*words, cluster=cluster)


def test_start_look_and_stop(run, read):
    [start] = read("start", "m:1", "--runtime", "talker", "--param", "word=a=b")["items"]
    assert start["state"] == "running"
    assert run("logs", start["id"]).stdout == "a=b ready\n"
    assert start["id"] in run("starts").stdout
    assert read("copies", "--version", "m:1", "--machine", start["machine"])["items"][0]["pins"] == [
        start["id"]
    ]
    assert "1 running" in run("status").stdout
    assert "shards/b.bin" in run("versions", "m:1").stdout
    assert "7/8" in run("machines", start["machine"]).stdout
    assert [each["checked"] for each in read("verify", start["machine"])["items"]] == [["m:1"]]
    assert read("verify", "m:2")["items"] == []

    explanation = read("explain", start["id"])
    assert explanation["decisions"][-1].startswith(start["machine"])
    assert {"starting", "running"} <= explanation["seconds"].keys()
    assert sum(group["count"] for group in explanation["others"]) == 2
    assert "Decisions" in run("explain", start["id"]).stdout
    assert read("stop", start["id"], "--wait")["items"][0]["state"] == "stopped"


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ("start m:1 -n 4 --gpus 8", "no_capacity"),
        ("start m:1 --gpus 9 --no-wait", "no_capacity"),
        ("start m:1 --runtime broken", "server_exited"),
        ("start m:1 --runtime absent", "unknown_runtime"),
        ("start m:9", "unknown_version"),
        ("start m:1 -n many", "many"),
        ("start m:1 --param word", "NAME=VALUE"),
        ("start", "VERSION"),
        ("stop", "--version"),
        ("strat", "start"),
        ("cordon", "MACHINE"),
        ("cordon m9", "m9"),
        ("machines m0 --state redy", "use ready, "),
        ("starts --version=", "leave it out"),
        ("scale new --replicas 1", "--version"),
        ("status --cluster /nowhere", "/nowhere"),
    ],
)
def test_a_failure_is_one_line_with_the_cause(run, words, cause):
    result = run(*words.split())
    assert result.returncode != 0
    [line] = result.stderr.splitlines()
    assert cause in line
    assert "\x1b" not in result.stdout + result.stderr


def test_a_filter_that_names_nothing_is_pointed_out_once(run):
    for words in (("starts", "--machine", "m9"), ("copies", "m:9", "--json"), ("machines", "--rack", "r9")):
        result = run(*words)
        [line] = result.stderr.splitlines()
        assert result.returncode == 0 and "there is no" in line and "9'" in line


def test_the_overview_describes_the_commands(run):
    assert "Stop or cancel starts." in run("--help").stdout
    assert "accept-loss" in run("catalog", "--help").stdout


def test_refused_starts_are_still_printed_as_json(run):
    result = run("start", "m:1", "--gpus", "9", "--json")
    assert result.returncode == 1
    assert json.loads(result.stdout)["items"][0]["state"] == "refused"


def test_progress_is_drawn_on_a_terminal(cluster, run):
    screen, terminal = pty.openpty()
    command = [sys.executable, "-m", "weightline", "--cluster", cluster.layout.root, "start", "m:1"]
    with subprocess.Popen(
        command, stdout=terminal, stderr=terminal, env=os.environ | {"TERM": "xterm"}
    ) as cli:
        os.close(terminal)
        drawn = b""
        with suppress(OSError):
            while text := os.read(screen, 65_536):
                drawn += text
    os.close(screen)
    assert cli.returncode == 0
    assert (b"servers" in drawn, b"running" in drawn) == (True, True)


def test_scale_keeps_what_is_not_given(read, cluster):
    read("scale", "d", "--version", "m:1", "--replicas", 1, "--runtime", "talker", "--drain-seconds", 0)
    scaled = read("scale", "d", "--version", "m:1", "--replicas", 2)
    assert (scaled["runtime"], scaled["replicas"], scaled["drain_s"]) == ("talker", 2, 0)
    eventually(lambda: read("deployments", "d")["up_to_date"] == 2)
    for option in ("--canary", 1), ("--with", "draft=m:1"):
        assert "--delete takes no" in weightline("scale", "d", *option, "--delete", cluster=cluster).stderr
    assert [start["deployment"] for start in read("scale", "d", "--delete")["items"]] == ["d", "d"]
    assert read("deployments")["items"] == []


def test_scale_changes_only_the_params_and_labels_that_it_names(read):
    def scale(words):
        scaled = read("scale", "edited", *words.split())
        return scaled["params"], scaled["labels"]

    scale("--version m:1 --replicas 0 --runtime talker --param a=1 --param b=2,c=3 --label x=1,y=2,3")
    assert scale("--param a=5 --label z=-") == ({"a": "5", "b": "2,c=3"}, {"x": "1", "y": "2,3", "z": "-"})
    assert scale("--param b- --label x- --label z-") == ({"a": "5"}, {"y": "2,3"})
    assert scale("--runtime broken --param d=1") == ({"a": "5", "d": "1"}, {"y": "2,3"})
    read("scale", "edited", "--delete")


def test_warm_and_retire(run, read):
    assert read("warm", "old:1", "--copies", 2, "--keep")["keep"] == 2
    eventually(lambda: len(read("copies", "old:1")["items"]) == 2)
    assert read("retire", "old:1")["retired"]
    assert "version_retired" in run("start", "old:1").stderr


def test_looking_after_machines(read):
    for command, state in [("cordon", "cordoned"), ("drain", "draining"), ("uncordon", "ready")]:
        assert [machine["state"] for machine in read(command, "m0", "m1")["items"]] == [state] * 2


def test_a_dead_machine_can_be_forgotten(up):
    cluster = up(machines=2, controllers=1)
    cluster.fault("kill", "m1")
    assert weightline_json("declare-dead", "m1", cluster=cluster)["items"][0]["state"] == "dead"
    weightline_json("forget", "m1", cluster=cluster)
    assert [machine["name"] for machine in weightline_json("machines", cluster=cluster)["items"]] == ["m0"]


def test_client_commands_import_nothing_heavy(cluster):
    command = [
        sys.executable,
        "-X",
        "importtime",
        "-m",
        "weightline",
        "starts",
        "--cluster",
        cluster.layout.root,
    ]
    imported = {
        line.split()[-1]
        for line in subprocess.run(command, capture_output=True, text=True).stderr.splitlines()
    }
    assert "weightline.client" in imported
    assert not imported & {"rich", "aiohttp", "grpc", "obstore", "cryptography"}


def test_drain_names_a_pin_and_waits_for_its_owner(cluster, run, read):
    [pin] = read("start", "m:1", "--runtime", "pin")["items"]
    command = [sys.executable, "-m", "weightline", "drain", pin["machine"], "--wait"]
    command += ["--cluster", str(cluster.layout.cluster_file)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as drain:
        try:
            assert f"weightline stop {pin['id']}" in drain.stderr.readline()
            assert [each["state"] for each in read("starts", "--state", "live")["items"]] == ["running"]
            assert drain.poll() is None
            run("stop", pin["id"])
            assert drain.wait(60) == 0
        finally:
            drain.kill()
            run("uncordon", pin["machine"])


@pytest.mark.parametrize(
    ("line", "said"),
    [
        ("scale absent -n 0 --version m:9", "unknown version m:9"),
        ("scale absent --min-ready 5minutes", "--min-ready '5minutes' is not a duration"),
        ("scale absent --min-ready 3d", "`min_ready_s` must be at most 86400 "),
        ("retain m --last 0", "`last` must be at least 1"),
        ("retain misspelt --last 1 --dry-run", "no version is called misspelt"),
        ("publish m:3 FOLDER --base 1", "such as m:1"),
        ("publish m:3 FOLDER --parts w-{rank}.bin", "give a pattern as --part"),
    ],
)
def test_an_ordinary_slip_is_explained(cluster, tmp_path, line, said):
    (tmp_path / "w-0.bin").write_bytes(b"weights")
    assert said in weightline(*line.replace("FOLDER", str(tmp_path)).split(), cluster=cluster).stderr

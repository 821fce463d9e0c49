"""Runtimes files as people write them, and the built-in checksum server."""

import errno
import marshal
import subprocess
from itertools import pairwise

import pytest

from tests.support.paths import REPOSITORY
from weightline.agent.launcher.runtimes import RuntimesWatcher, fill, load_runtimes
from weightline.common.chunks import digest_of, hash_chunks
from weightline.common.light_python import light_python
from weightline.records.reasons import WeightlineError


def load(tmp_path, text: str):
    (tmp_path / "runtimes.toml").write_text(text)
    return load_runtimes(tmp_path / "runtimes.toml")


def test_numbers_units_and_json_are_accepted(tmp_path):
    text = """
    [runtimes.vllm]
    command = ["vllm", "{model_dir}", "--port={port}", "--len", "{max_len}", "--seed", 7, '{"a": {"b": 1}}']
    params = { max_len = 8192 }
    ready = { http = "/health" }
    ready_timeout = "20m"
    scratch_bytes = "2GB"
    """
    runtime = load(tmp_path, text)["vllm"]
    values = {"model_dir": "/m", "port": 1, **runtime.params}
    words = ["vllm", "/m", "--port=1", "--len", "8192", "--seed", "7", '{"a": {"b": 1}}']
    assert [fill(word, values) for word in runtime.command] == words
    assert (runtime.ready_timeout_s, runtime.scratch_bytes) == (1200, 2 * 10**9)


@pytest.mark.parametrize(
    ("body", "words"),
    [
        ('command = "vllm serve"', "list"),
        ("command = []", "command"),
        ('command = ["x", "{modeldir}"]', "{modeldir}"),
        ('command = ["x", "{model-dir}"]', "did you mean {model_dir}?"),
        ('command = ["x", "--file={modle_dir}/a.gguf"]', "{modle_dir}"),
        ('command = ["x", "{ port }"]', "did you mean {port}?"),
        ('command = ["x", "{MODEL_DIR}"]', "did you mean {model_dir}?"),
        ('command = ["sh", "-c", "exec x {model-dir} --fast"]', "did you mean {model_dir}?"),
        ('command = ["x"]\nenv = { HOME = "{scratch}" }', "{scratch}"),
        ('command = ["x"]\ndaemon = { stop = ["x", "{id}"] }', "{id}"),
        ('command = ["x"]\nredy = {}', "did you mean `ready`"),
        ('command = ["x"]\nready = { http = "/health" }', "{port}"),
        ('command = ["x", "{port}"]\nready = { http = "health" }', '"/health"'),
        ('command = ["x"]\nparams = { port = 1 }', "{port}"),
        ('command = ["{program}"]\nparams = { program = "x" }', "program"),
        ('command = ["x"]\nready_timeout = "soon"', "ready_timeout"),
        ('command = ["x"]\nstop_grace = 1', "stop_grace"),
        ('command = ["x"]\n[runtimes.checksum]\ncommand = ["x"]', "built in"),
    ],
)
def test_a_mistake_is_named(tmp_path, body, words):
    with pytest.raises(WeightlineError) as raised:
        load(tmp_path, f"[runtimes.mine]\n{body}")
    assert words in str(raised.value) and "runtimes.toml" in str(raised.value)


@pytest.mark.parametrize("word", ["${HOME}/x", "{{ messages }}", 'print(f"{name} {PORT}")', "{with.draft}/w"])
def test_braces_that_are_no_slip_are_accepted(tmp_path, word):
    assert load(tmp_path, f"[runtimes.mine]\ncommand = ['x', '{word}']")["mine"].command == ("x", word)


def test_a_runtime_of_the_last_release_may_keep_a_param_that_is_now_a_placeholder(tmp_path):
    text = '[runtimes.mine]\ncommand = ["x", "{cache_dir}"]\nparams = { cache_dir = "/var/cache" }'
    assert "cache_dir" not in load(tmp_path, text)["mine"].placeholders


def test_the_shipped_vllm_keeps_its_name_through_a_roll_and_finishes_its_requests():
    vllm = load_runtimes(REPOSITORY / "deploy/runtimes.toml")["vllm"]
    options = dict(pairwise(vllm.command))
    assert options["--served-model-name"] == "{deployment}"
    assert 0 < int(options["--shutdown-timeout"]) < vllm.stop_grace_s
    assert (vllm.env["TMPDIR"], vllm.env["VLLM_NO_USAGE_STATS"]) == ("{scratch_dir}", "1")


@pytest.mark.parametrize("found", [b"right", b"wrong", b"righ", b"right+", None])
def test_the_checksum_server_is_ready_only_on_the_right_bytes(tmp_path, found):
    if found is not None:
        (tmp_path / "w").write_bytes(found)
    command = light_python("weightline.agent.launcher.checksum", "blake3")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, env={"WEIGHTLINE_MODEL_DIR": str(tmp_path)}, **pipes) as server:
        server.stdin.write(marshal.dumps([("w", 5, 2, digest_of(hash_chunks(b"right", 2)))]))
        server.stdin.close()
        said = server.stdout.readline()
        server.terminate()
    assert said.startswith(b"ready") == (found == b"right")


@pytest.mark.parametrize(
    ("given", "run"),
    [
        ("-v {model_dir}:/m", "-v {model_dir}:/m:ro"),
        ("--volume={with.draft}/sub:/m:z,rw", "--volume={with.draft}/sub:/m:z,ro"),
        ("--mount type=bind,src={model_dir},dst=/m", "--mount type=bind,src={model_dir},dst=/m,readonly"),
        ("--mount=type=bind,source={model_dir},dst=/m,ro", None),
        ("-v {model_dir}:/m:ro -v {cache_dir}:/c image --model {model_dir}:x", None),
    ],
)
def test_a_container_gets_its_copies_read_only(tmp_path, given, run):
    runtime = load(tmp_path, f"[runtimes.boxed]\ncommand = {['docker', 'run', *given.split()]}")["boxed"]
    assert " ".join(runtime.command[4:]) == (run or given)


def test_a_change_that_could_not_be_read_at_first_is_read_again(tmp_path, monkeypatch, caplog):
    (file := tmp_path / "runtimes.toml").write_text("# none")
    watcher = RuntimesWatcher(str(file))
    file.write_text('[runtimes.new]\ncommand = ["serve"]')

    def fail(*_, **__):
        raise OSError(errno.EMFILE, "Too many open files")

    with monkeypatch.context() as patch:
        patch.setattr(type(file), "read_text", fail)
        for _ in range(3):
            watcher._reload()
    assert caplog.text.count("Too many open files") == 1
    watcher._reload()
    assert watcher.refresh() and "new" in watcher.runtimes
    watcher._reload()
    assert not watcher.refresh()

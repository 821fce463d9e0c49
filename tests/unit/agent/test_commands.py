"""A runtime's command is read by the option rules of the programs in it."""

import shlex

import pytest
import tomli_w

from weightline.agent.launcher.runtimes import RuntimesWatcher, load_runtimes
from weightline.records.reasons import WeightlineError


def runtime_of(tmp_path, command: str, **keys: object):
    table = {"command": shlex.split(command), "params": {"p": "", "q": ""}, **keys}
    (tmp_path / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": {"r": table}}))
    return load_runtimes(tmp_path / "runtimes.toml")["r"]


@pytest.mark.parametrize(
    "command",
    [
        "sh -ce 'echo {p}' sh {q}",
        "bash -ceu 'echo {p}' {q}",
        "bash -c -- 'echo {p}' {q}",
        "bash -c -e 'echo {p}' {q}",
        "bash -co pipefail 'echo {p}' {q}",
        "/bin/bash --norc --rcfile x -O extglob -c +x -o errexit 'echo {p}' {q}",
        "nice busybox sh -lc 'echo {p}' {q}",
        "sh -c 'exec \"$@\"' sh bash -ce 'echo {p}' {q}",
        "sh -c 'exec \"$0\" \"$@\"' bash -c 'echo {p}' {q}",
        "sh -c 'exec ${0} \"$@\"' bash -ce 'echo {p}' {q}",
        "sh -c 'exec \"$0\" \"$@\"' python -c 'print({p})' {q}",
        "python -cprint({p}) {q}",
        "python3.13t -W ignore -Xdev -uc 'print({p})' {q}",
        "docker run --entrypoint=/bin/sh image -ce 'echo {p}' {q}",
        "docker run --entrypoint sh --rm image -c -- 'echo {p}' {q}",
        "perl -we 'print {p}' {q}",
        "node --eval=log({p})",
        "flock file -c 'echo {p}'",
        "env -S 'serve {p}' {q}",
    ],
)
def test_a_param_in_a_script_is_found_however_the_option_is_spelt(tmp_path, command):
    assert runtime_of(tmp_path, command).params_in_scripts == {"p"}


@pytest.mark.parametrize("command", ["sh {p} {q}", "bash -e{p} {q}", "python {p} {q}", "sh -c {p} {q}"])
def test_a_param_that_may_be_an_option_makes_every_later_one_code(tmp_path, command):
    assert runtime_of(tmp_path, command).params_in_scripts == {"p", "q"}


@pytest.mark.parametrize(
    "command",
    [
        "bash -e serve.sh -ctk {p}",
        "python -m vllm --chat {p}",
        "python -u serve.py {p}",
        "llama-server -c {p}",
    ],
)
def test_an_argument_is_no_script(tmp_path, command):
    assert not runtime_of(tmp_path, command).params_in_scripts


@pytest.mark.parametrize(
    ("given", "ending"),
    [
        ("docker run -v{model_dir}:/m", "-v{model_dir}:/m:ro"),
        ("docker run -v={model_dir}:/m", "-v={model_dir}:/m:ro"),
        ("docker run -iv {model_dir}:/m", "-iv {model_dir}:/m:ro"),
        ("podman run -itv{with.draft}:/m:z", "-itv{with.draft}:/m:z,ro"),
        ("docker run -v /host{model_dir}:/m", "/host{model_dir}:/m:ro"),
        ("docker run --mount Source={model_dir},dst=/m,ro,ro=false", "ro=false,readonly"),
        ("docker --context gpu container run -v {model_dir}:/m", "{model_dir}:/m:ro"),
    ],
)
def test_a_container_gets_its_copies_read_only_however_the_option_is_spelt(tmp_path, given, ending):
    runtime = runtime_of(tmp_path, given)
    assert " ".join(runtime.command).endswith(ending)
    assert given.startswith(" ".join(runtime.daemon.check[: runtime.daemon.check.index("ps")]))


@pytest.mark.parametrize(
    ("keys", "words"),
    [
        ({"hide": ["~.aws"]}, "no such user"),
        ({"hide": ["a\0b"]}, "null character"),
        ({"ready_timeout": "9" * 400}, "not a duration"),
        ({"env": {"ready_timeout": "1h"}}, "move it above"),
    ],
)
def test_a_slip_is_named(tmp_path, keys, words):
    with pytest.raises(WeightlineError, match=words):
        runtime_of(tmp_path, "serve", **keys)


@pytest.mark.parametrize("text", ["", "a = " + "[" * 5000, '[runtimes.r]\ncommand = ["x"]\nhide = ["~.aws"]'])
def test_no_saved_file_takes_the_runtimes_or_the_agent_away(tmp_path, text):
    runtime = runtime_of(tmp_path, "serve")
    watcher = RuntimesWatcher(str(tmp_path / "runtimes.toml"))
    (tmp_path / "runtimes.toml").write_text(text)
    watcher._reload()
    assert watcher.runtimes["r"] == runtime

"""A server gets a dot file of the agent's HOME only if its runtime asks for that one."""

import pwd
from pathlib import Path
from types import SimpleNamespace

import pytest

from tests.support.agent.confined import NOBODY, confined, home, needs_root, output_of, shell, write
from tests.support.agent.launcher import launcher
from weightline.policy.agent.events import ServerExited

__all__ = ["home"]
SECRETS = (
    ".cache/huggingface/token",
    ".cache/huggingface/stored_tokens",
    ".cache/uv/git-v0/db/config",
    ".cargo/credentials.toml",
    ".config/gh/hosts.yml",
    ".docker/config.json",
    ".docker/contexts/tls/key.pem",
    ".local/share/python_keyring/keyring_pass.cfg",
    ".local/share/uv/credentials/credentials.toml",
    ".netrc",
    ".ssh/id_ed25519",
)
SEARCH = "cd; grep -rhs ^made-up ./; true"
SCRIPT = f"#!/bin/sh\n{SEARCH}; echo ready; exec sleep 600"


@pytest.fixture
def user(home: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setenv("HOME", str(user := home / "user"))
    for name in SECRETS:
        write(user / name, f"made-up {name}\n")
    return user


def running(program: Path) -> dict[str, object]:
    return {"command": [str(program)], "ready": {"stdout": "ready"}}


@pytest.mark.parametrize("team", ["", "red"])
async def test_no_token_comes_with_the_fetched_models(home, user, team):
    assert await output_of(home, shell(SEARCH), team=team) == ""


@pytest.mark.parametrize(
    "program", ["serve", "bin/serve", ".local/bin/serve", ".cargo/bin/serve", ".docker/bin/serve"]
)
async def test_none_comes_with_a_program(home, user, program):
    assert await output_of(home, running(write(user / program, SCRIPT))) == ""


@pytest.mark.parametrize("program", ["serve", ".docker/bin/serve"])
@pytest.mark.parametrize("whose", ["the runtime's", "nobody's"])
async def test_none_comes_with_a_program_whatever_home_is(home, user, monkeypatch, program, whose):
    runtime = running(write(user / program, SCRIPT.replace("cd;", 'cd "$1";')))
    runtime |= {"command": [*runtime["command"], "{folder}"], "params": {"folder": ""}}
    if whose == "nobody's":
        monkeypatch.delenv("HOME")
        monkeypatch.setattr(pwd, "getpwuid", lambda _: SimpleNamespace(pw_dir=str(user)))
    else:
        runtime["env"] = {"HOME": "{cache_dir}"}
    assert await output_of(home, runtime, params={"folder": str(user)}) == ""


@pytest.mark.parametrize(
    "path", ["", ".cache", ".cache/huggingface", ".cache/absent", ".triton/x", "old.log"]
)
async def test_none_comes_with_a_path_that_is_named(home, user, path):
    write(user / "old.log", "")
    assert await output_of(home, shell(SEARCH, f"{user}/{path}")) == ""


@pytest.mark.parametrize("path", [".config/absent/x", ".absent", ".local/share/uv/absent"])
async def test_none_comes_with_a_path_that_a_script_tries(home, user, path):
    script = write(home / "app/serve", SCRIPT.replace("cd;", f"test -e {user}/{path}; cd;"))
    assert await output_of(home, running(script)) == ""


@pytest.mark.parametrize("folder", [".cache", ".cache/huggingface", ".config", ".local"])
async def test_none_comes_with_the_disk_that_its_folder_was_moved_to(home, user, folder):
    write(user / ".cache/huggingface/hub/models--a--b/w", "made-up model\n")
    script = write(home / "data/serve", SCRIPT.replace("./", "$(dirname $0)/ ./"))
    (user / folder).rename(home / "data/moved")
    (user / folder).symlink_to(home / "data/moved")
    assert await output_of(home, running(script)) == "made-up model\n"


@pytest.mark.parametrize("way", ["named", "exposed", "exposed above"])
async def test_a_runtime_can_ask_for_one(home, user, way):
    token = user / SECRETS[0]
    expose = {"named": [], "exposed": [str(token)], "exposed above": [str(user)]}[way]
    found = await output_of(home, shell(SEARCH, *[token] * (way == "named"), expose=expose))
    assert f"made-up {SECRETS[0]}\n" in found
    assert found.count("\n") == (len(SECRETS) if way == "exposed above" else 1)


async def test_a_script_in_home_keeps_its_neighbours_and_can_begin_caches(home, user):
    write(user / "data/template", "there\n")
    folders = ".cache/x .triton/y .config/z .local/state/z"
    script = f"#!/bin/sh\ncd; cat d?ta/*; mkdir -p {folders} 2>&1; echo ready; exec sleep 600"
    assert await output_of(home, running(write(user / "serve", script))) == "there\n"


@pytest.mark.parametrize(
    "path", ["usage.jsonl", ".usage", ".config/absent/x", ".local/state/app/usage.jsonl"]
)
async def test_an_output_that_home_could_not_keep_fails_the_start(home, user, path):
    async with launcher(home, {"r": shell("exit", user / path)}) as agent:
        reason = (await agent.next(agent.launch("r"), ServerExited)).reason
    assert f"the dot files of {user}" in reason.message and f"{user / path}" in reason.message


async def test_an_output_that_a_script_makes_in_home_is_kept_or_refused(home, user):
    text = "#!/bin/sh\necho used >> ~/usage.jsonl; echo $?; echo ready; exec sleep 600"
    output = await output_of(home, running(write(home / "app/serve", text)))
    assert output != "0\n" or (user / "usage.jsonl").exists()


@pytest.mark.parametrize("path", [".usage", "out/usage", ".config/app/usage", ".local/state/app/usage"])
async def test_so_is_one_in_a_new_folder_although_a_test_for_it_finds_nothing(home, user, path):
    write_there = f"mkdir -p $(dirname ~/{path}) && echo used > ~/{path}"
    text = f"#!/bin/sh\ntest -e ~/{path} || echo absent; ({write_there}) 2>/dev/null || echo refused"
    output = await output_of(home, running(write(home / "app/serve", f"{text}; echo ready; exec sleep 600")))
    assert output == "absent\nrefused\n"


@pytest.mark.parametrize(("sign", "part"), [("pyvenv.cfg", "data"), ("conda-meta/x", "data"), ("x", "lib")])
async def test_a_program_in_a_dot_folder_still_has_its_installation(home, user, sign, part):
    write(user / ".tool" / sign, "")
    write(user / ".tool" / part / "needed", "there\n")
    text = "#!/bin/sh\ncd; cat .t*/*/needed; echo ready; exec sleep 600"
    assert await output_of(home, running(write(user / ".tool/bin/serve", text))) == "there\n"


ANOTHER_HOME = "mount -t tmpfs none /home; cp -a user /home/ml"


@needs_root
@pytest.mark.parametrize("path", [".cache", ".cache/vllm", ".config/vllm", ".local/bin/serve"])
def test_none_of_another_user_comes_with_a_path_that_is_named(home, user, capfd, path):
    write(user / ".local/bin/serve", SCRIPT)
    search = "grep -rhs ^made-up /home; echo ran"
    said = confined(home, 0, search, ANOTHER_HOME, named=[f"/home/ml/{path}"], expose=[]).communicate()[0]
    assert said == ("" if "vllm" in path else "ran\n")
    assert ("the dot files of /home/ml are hidden" in capfd.readouterr().err) == ("vllm" in path)


@needs_root
@pytest.mark.parametrize("path", ["/home/ml", "/home/ml/.cache/huggingface", "/home/ml/model"])
def test_a_home_that_the_agent_cannot_enter_fails_no_container(home, user, path):
    user.chmod(0o700)
    server = confined(home, NOBODY, "echo ran", ANOTHER_HOME, named=[path], expose=[], has_daemon=True)
    assert server.communicate()[0] == "ran\n"

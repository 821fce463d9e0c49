"""A server gets a dot file of the agent's HOME only if its runtime asks for that one."""

from pathlib import Path

import pytest

from tests.support.agent.confined import home, output_of, shell, write
from tests.support.agent.launcher import launcher
from weightline.policy.agent.events import ServerExited

__all__ = ["home"]
SECRETS = (
    ".cache/huggingface/token",
    ".cache/huggingface/stored_tokens",
    ".cache/uv/git-v0/db/config",
    ".cargo/credentials.toml",
    ".config/gh/hosts.yml",
    ".local/share/python_keyring/keyring_pass.cfg",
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


@pytest.mark.parametrize("program", ["serve", "bin/serve", ".local/bin/serve", ".cargo/bin/serve"])
async def test_none_comes_with_a_program(home, user, program):
    assert await output_of(home, running(write(user / program, SCRIPT))) == ""


@pytest.mark.parametrize(
    "path", ["", ".cache", ".cache/huggingface", ".cache/absent", ".config/absent/x", ".absent", "old.log"]
)
async def test_none_comes_with_a_path_that_is_named(home, user, path):
    write(user / "old.log", "")
    assert await output_of(home, shell(SEARCH, f"{user}/{path}")) == ""


@pytest.mark.parametrize("way", ["named", "exposed", "exposed above"])
async def test_a_runtime_can_ask_for_one(home, user, way):
    token = user / SECRETS[0]
    expose = {"named": [], "exposed": [str(token)], "exposed above": [str(user)]}[way]
    found = await output_of(home, shell(SEARCH, *[token] * (way == "named"), expose=expose))
    assert f"made-up {SECRETS[0]}\n" in found
    assert found.count("\n") == (len(SECRETS) if way == "exposed above" else 1)


async def test_a_script_in_home_keeps_its_neighbours_and_can_begin_caches(home, user):
    write(user / "data/template", "there\n")
    script = "#!/bin/sh\ncd; cat d?ta/*; mkdir -p .cache/x .triton/y && echo ready; exec sleep 600"
    assert await output_of(home, running(write(user / "serve", script))) == "there\n"


async def test_an_output_that_home_could_not_keep_fails_the_start(home, user):
    async with launcher(home, {"r": shell("true", user / "usage.jsonl")}) as agent:
        reason = (await agent.next(agent.launch("r"), ServerExited)).reason
    assert f"the dot files of {user}" in reason.message

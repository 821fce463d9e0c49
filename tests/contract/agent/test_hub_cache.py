"""The hub's own client finds a server's copies, and only those, in `{hub_cache}`."""

import json
import sys

import pytest
from huggingface_hub import snapshot_download, try_to_load_from_cache

from tests.support.agent.confined import home, write
from tests.support.agent.launcher import Launcher, launcher
from weightline.agent.launcher.hub_cache import COPIES, merged, update
from weightline.policy.agent import events
from weightline.policy.agent.hub_layout import hub_entries
from weightline.records.loads import MAIN, Goal, Wanted
from weightline.records.machines import copy_folder
from weightline.records.manifests import Manifest
from weightline.records.starts import Start, StartSpec, State

__all__ = ["home"]
OLD, NEW = "1" * 40, "2" * 40
LOOK = """
import json, os, sys, time
from huggingface_hub import hf_hub_download, snapshot_download

def find(model, revision=None, folder=""):
    try:
        text = open(hf_hub_download(model, "w", revision=revision, subfolder=folder)).read()
    except FileNotFoundError:
        return None
    assert open(f"{snapshot_download(model, revision=revision)}/{folder}/w").read() == text
    return text

assert not os.access(os.environ["HF_HUB_CACHE"], os.W_OK)
asked = "org/model", "chat", "chat@1", "org/model@" + "1" * 40, "org/parts@main@draft", "lora", "other"
print(json.dumps({name: found for name in asked if (found := find(*name.split("@")))}))
if not sys.argv[1:]:
    print("ready")
    time.sleep(600)
"""


def runtime(home, **settings: object) -> dict[str, object]:
    command = [sys.executable, str(write(home / "programs" / "look.py", LOOK))]
    hook = {"command": [*command, "once"]}
    env = {"HF_HUB_CACHE": "{hub_cache}", "HF_HUB_OFFLINE": "1", "HF_HUB_DISABLE_TELEMETRY": "1"}
    hooks = {"on_load": hook, "on_attach": hook}
    return {"command": command, "env": env, "ready": {"stdout": "ready"}, **hooks, **settings}


def stock(agent: Launcher) -> None:
    for version in ("chat:1", "chat:2", "chat:tuned", "small:1", "lora:1", "other:1"):
        agent.add_copy(version, w=version)
    agent.hub_sources = {
        "chat:1": f"org/model@{OLD}",
        "chat:2": f"org/model@{NEW}",
        "small:1": f"org/parts@{OLD}/draft",
    }


async def last_seen(agent: Launcher, start: str) -> dict[str, str]:
    return json.loads([line for line in (await agent.output(start)).splitlines() if line[:1] == "{"][-1])


async def test_names_follow_reloads_and_attachments_also_under_the_next_agent(home):
    runtimes, draft = {"r": runtime(home)}, {"org/parts@main@draft": "small:1"}
    first = dict.fromkeys(("org/model", "chat", "chat@1", f"org/model@{OLD}"), "chat:1") | draft
    async with launcher(home, runtimes) as agent:
        stock(agent)
        start = await agent.run("r", "chat:1", with_versions={"draft": "small:1"})
        assert await last_seen(agent, start) == first
        await agent.move(start, Wanted(MAIN, "chat:2", 1, Goal.STAGED))
        await agent.attach(start, "lora:1")
        assert await last_seen(agent, start) == first | {"lora": "lora:1"}
    async with launcher(home, runtimes) as agent:
        stock(agent)
        await agent.move(start, Wanted(MAIN, "chat:2", 1))
        second = {"org/model": "chat:2", "chat": "chat:2"} | draft
        assert await last_seen(agent, start) == second | {"lora": "lora:1"}
        await agent.detach(start, "lora:1")
        await agent.attach(start, "chat:tuned")
        assert await last_seen(agent, start) == second


async def test_a_reload_finds_the_old_weights_under_no_name(home):
    async with launcher(home, {"r": runtime(home)}) as agent:
        stock(agent)
        start = await agent.run("r", "chat:1")
        await agent.move(start, Wanted(MAIN, "chat:tuned", 1))
        assert await last_seen(agent, start) == {"chat": "chat:tuned"}


def test_a_tag_that_looks_like_a_commit_is_a_revision_too(tmp_path):
    update(str(tmp_path), {}, hub_entries(f"chat:{OLD}", {}))
    write(tmp_path / COPIES / copy_folder(f"chat:{OLD}") / "w", "weights")
    for revision in OLD, "main":
        assert try_to_load_from_cache("chat", "w", tmp_path, revision)
        assert snapshot_download("chat", revision=revision, cache_dir=tmp_path, local_files_only=True)


async def test_a_prestarted_process_finds_nothing_until_it_is_given_its_copy(home):
    start = Start("s-1", StartSpec("lora:1", 0, "r"), State.QUEUED, 0.0)
    async with launcher(home, {"r": runtime(home, prestart=True)}) as agent:
        stock(agent)
        agent.servers.begin_prestart(start)
        await agent.next("s-1", events.Prestarted)
        assert await last_seen(agent, "s-1") == {}
        agent.servers.record_pin(start)
        agent.servers.launch(start, Manifest(1, "lora:1", ()), False)
        await agent.next("s-1", events.ServerReady)
        assert await last_seen(agent, "s-1") == {"lora": "lora:1"}


@pytest.mark.parametrize(
    "source", [f"../x@{OLD}", f"a/b@{OLD}/../../x", f"a/b@{OLD}//x", "a/b@main", f"a/b@{OLD}/."]
)
def test_a_source_that_a_publisher_made_up_leads_nowhere(source):
    assert hub_entries("m:1", {"m:1": source}) == hub_entries("m:1", {})


def test_a_folder_of_a_commit_can_take_the_place_of_the_whole_and_give_it_back(tmp_path):
    whole, part = (hub_entries(name, {"a:1": f"o/m@{OLD}", "b:1": f"o/m@{OLD}/x"}) for name in ("a:1", "b:1"))
    shown, snapshot = {}, tmp_path / "models--o--m" / "snapshots" / OLD
    for copies in [whole, part], [part, whole], [whole, part], []:
        update(str(tmp_path), shown, shown := merged(copies))
        assert snapshot.is_symlink() == (copies[:1] == [whole])
    assert not list(tmp_path.iterdir())

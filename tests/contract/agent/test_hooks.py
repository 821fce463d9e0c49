"""A keeper runs each hook once, whatever becomes of the agent, and one that misbehaves ends in a reason."""

import asyncio
import os
import shutil
import sys
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import urlopen

import pytest
from msgspec import json
from msgspec.structs import replace

from tests.support.agent.confined import home, shell
from tests.support.agent.launcher import Launcher, launcher, until
from tests.support.servers import engine
from weightline.agent.launcher import keeper_handle
from weightline.agent.launcher.direct_reads import can_hold
from weightline.agent.launcher.keeper_record import MODELS
from weightline.agent.launcher.launch_specs import Launched
from weightline.agent.launcher.processes import RECORD_VARIABLE
from weightline.agent.launcher.runtimes import load_runtimes
from weightline.common.chunks import digest_of, hash_chunks
from weightline.policy.agent import events
from weightline.policy.agent.actions import MoveLoad
from weightline.records.loads import MAIN, Goal, Load, Step, Wanted
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import Member, Start, StartSpec, State

__all__ = ["home"]
ATTACH = Wanted("a", "a:1", 1)
ORDERS = {"attach": ATTACH, "detach": replace(ATTACH, goal=Goal.GONE), "load": Wanted(MAIN, "m:2", 1)}
QUEUED = Start("s-1", StartSpec("m:1", 1, "r"), State.QUEUED, 0.0, gpus=(3,))


def stock(agent: Launcher) -> None:
    for version in ("m:1", "m:2", "a:1"):
        agent.add_copy(version, w=version)


async def ready_for(agent: Launcher, hook: str) -> str:
    stock(agent)
    start = await agent.run("r")
    if hook == "detach":
        await agent.move(start, ATTACH)
    return start


def mounted(agent: Launcher, start: str) -> list[str]:
    return sorted(os.listdir(f"/proc/{agent.server(start).pid}/root{MODELS}"))


async def fatal_reason(agent: Launcher, start: str) -> str:
    await agent.next(start, events.ServerExited)
    (reason,) = (event.reason for event in agent.seen(start, events.ServerTrouble) if event.fatal)
    assert reason.cause == "hook_failed"
    return reason.message


async def test_only_the_keeper_knows_a_servers_token_and_the_next_agent_does_too(home, caplog):
    runtimes = {"r": engine.runtime(home / "engine", env={"TOKEN": "{hook_token}"})}
    async with launcher(home, runtimes) as agent:
        starts = [await ready_for(agent, "attach"), await agent.run("r")]
        assert len({agent.server(start).environ()["TOKEN"] for start in starts}) == 2
        with pytest.raises(HTTPError, match="401"):
            urlopen(f"http://{agent.seen(starts[0], events.ServerLaunched)[0].endpoint}/load", b"{}")
    async with launcher(home, runtimes) as agent:
        agent.servers.move_load(MoveLoad(starts[0], ATTACH))
        assert await agent.moved(starts[0], ATTACH) == Load(*ATTACH.key)
    assert "any client" not in caplog.text
    async with launcher(home, {"open": engine.runtime(home / "engine")}):
        assert "any client of the runtime open can call its `http` hooks" in caplog.text


@pytest.mark.parametrize("ends_while_away", [False, True])
@pytest.mark.parametrize(("hook", "left"), [("attach", "a@1 m@1"), ("detach", "m@1"), ("load", "m@2")])
async def test_a_hook_runs_once_although_the_agent_dies_in_it(home, hook, left, ends_while_away):
    async with launcher(home, runtimes := {"r": engine.runtime(folder := home / "engine")}) as agent:
        start = await ready_for(agent, hook)
        (hold := folder / f"hold-{hook}").touch()
        agent.servers.move_load(MoveLoad(start, wanted := ORDERS[hook]))
        await until(lambda: engine.notes(folder, hook))
    if ends_while_away:
        hold.unlink()
        await until(lambda: mounted(agent, start) == left.split())
    async with launcher(home, runtimes) as agent:
        assert [load.asked for load in agent.events[0].adopted[0].loads] == [wanted]
        hold.unlink(missing_ok=True)
        assert await agent.moved(start, wanted) == Load(*wanted.key, Step(wanted.goal))
        assert mounted(agent, start) == left.split()
        (note,) = engine.notes(folder, hook)
        assert (note["version"], note["start"]) == (wanted.version, start)
    async with launcher(home, runtimes) as agent:
        assert agent.events[0].adopted[0].start.spec.version == ("m:2" if hook == "load" else "m:1")


@pytest.mark.parametrize("hook", ORDERS)
async def test_a_keeper_that_dies_in_a_hook_takes_the_server_along(home, hook):
    async with launcher(home, {"r": engine.runtime(folder := home / "engine")}) as agent:
        server = agent.server(start := await ready_for(agent, hook))
        (folder / f"hold-{hook}").touch()
        agent.servers.move_load(MoveLoad(start, ORDERS[hook]))
        await until(lambda: engine.notes(folder, hook))
        server.parent().kill()
        assert await agent.moved(start, ORDERS[hook]) is None and not server.is_running()
        assert agent.seen(start, events.ServerExited)[0].reason.cause == "keeper_killed"


@pytest.mark.parametrize(
    ("hook", "fault", "words"),
    [
        *((hook, "hang", f"on_{hook} did not end within 0.5 s") for hook in ORDERS),
        *((hook, "drop", f"on_{hook} got no answer") for hook in ORDERS),
        ("detach", "refuse", 'a=a:1, since on_detach was answered with 400: "its rank is too high"'),
        ("load", "refuse", "m:2, since on_load was answered with 400"),
        ("load", "lie", "still used the old copy 10 s after"),
    ],
)
async def test_a_hook_that_hangs_fails_or_lies_ends_the_server(home, hook, fault, words):
    runtime = engine.runtime(folder := home / "engine")
    runtime[f"on_{hook}"] |= {"timeout": 0.5 if fault == "hang" else 60}
    async with launcher(home, {"r": runtime}) as agent:
        start = await ready_for(agent, hook)
        (folder / f"{'hold' if fault == 'hang' else 'fault'}-{hook}").write_text(fault)
        assert await agent.move(start, ORDERS[hook]) is None
        assert words in await fatal_reason(agent, start)


async def test_a_reload_does_not_count_while_the_server_fails_its_probe(home):
    async with launcher(home, {"r": engine.runtime(folder := home / "engine")}) as agent:
        start = await ready_for(agent, "load")
        (folder / "fault-load").write_text("sicken")
        reloading = asyncio.create_task(agent.move(start, ORDERS["load"]))
        await until(lambda: mounted(agent, start) == ["m@2"] and "answers 500" in agent.trouble(start))
        assert not reloading.done()
        await agent.move(start, ATTACH)  # It cures the stand-in.
        assert (await reloading).step is Step.LOADED


@pytest.mark.parametrize("hook", ["attach", "detach"])
async def test_a_hook_that_waits_behind_a_reload_is_given_the_new_model_dir(home, hook):
    runtime = engine.runtime(folder := home / "engine")
    runtime[f"on_{hook}"]["json"]["base"] = "{model_dir}"
    async with launcher(home, {"r": runtime}) as agent:
        start = await ready_for(agent, hook)
        agent.servers.move_load(MoveLoad(start, ORDERS["load"]))
        await agent.move(start, ORDERS[hook])
        assert engine.notes(folder, hook)[0]["base"] == f"{MODELS}/m@2"


@pytest.mark.parametrize("on_load", [{"http": "/load"}, {"command": ["true"]}])
async def test_no_process_is_prestarted_on_a_port_that_routers_hold(home, on_load):
    runtime = engine.runtime(home / "engine", prestart=True, on_load=on_load)
    async with launcher(home, {"r": runtime}) as agent:
        agent.servers.begin_prestart(replace(QUEUED, state=State.RUNNING, endpoint="127.0.0.1:19999"))
        assert "before it has its weights" in (await agent.next("s-1", events.PrestartEnded)).reason.message


async def test_a_refused_attachment_is_unmounted_and_one_that_is_kept_is_named(home):
    async with launcher(home, {"r": engine.runtime(folder := home / "engine")}) as agent:
        start = await ready_for(agent, "detach")
        (folder / "fault-attach").write_text("refuse")
        (folder / "fault-detach").write_text("lie")
        refused = await agent.move(start, Wanted("b", "m:2", 1))
        assert (refused.step, refused.reason.cause) == (Step.GONE, "hook_refused")
        assert "its rank is too high" in refused.reason.message
        agent.servers.move_load(MoveLoad(start, ORDERS["detach"]))
        await until(
            lambda: any(e.load.name == "a" and e.load.reason for e in agent.seen(start, events.LoadMoved))
        )
        kept = agent.seen(start, events.LoadMoved)[-1].load
        assert (kept.step, kept.reason.cause) == (Step.UNLOADING, "still_in_use")
        assert mounted(agent, start) == ["a@1", "m@1"]


async def test_a_copy_stays_while_any_name_or_the_server_itself_has_it(home):
    async with launcher(home, {"r": engine.runtime(home / "engine")}) as agent:
        start = await ready_for(agent, "detach")
        for wanted in (Wanted("b", "a:1", 1), Wanted("c", "m:1", 1)):
            await agent.move(start, wanted)
            assert (await agent.move(start, replace(wanted, goal=Goal.GONE))).step is Step.GONE
        for serial, version in enumerate(("m:1", "m:2", "m:1")):
            assert (await agent.move(start, Wanted(MAIN, version, serial))).step is Step.LOADED
            assert mounted(agent, start) == ["a@1", version.replace(":", "@")]


@pytest.mark.parametrize("ending", ["committed", "taken first", "lost by the disk"])
async def test_a_copy_that_the_disk_lacks_so_far_is_given_as_a_private_one(home, ending):
    entry = FileEntry("w", 7, "", 8, digest_of(hash_chunks(b"weights", 8)))
    async with launcher(home, {"r": engine.runtime(home / "engine")}) as agent:
        start = await ready_for(agent, "detach")
        keeper, seen = (
            agent.server(start).parent(),
            Path(f"/proc/{agent.server(start).pid}/root{MODELS}/b@1/w"),
        )
        mounts = Path(f"/proc/{keeper.pid}/mountinfo")
        for serial in range(2):
            (staged := agent.root / "staging/b@1").mkdir(parents=True)
            (staged / "w").write_text("\0" * 7 if ending == "lost by the disk" else "weights")
            wanted = Wanted("b", "b:1", serial)
            agent.servers.move_load(MoveLoad(start, wanted, is_unwritten=True), Manifest(1, "b:1", (entry,)))
            load = await agent.moved(start, wanted)
            if ending == "lost by the disk":
                assert (
                    load.reason.code is Code.DISK_ERROR and len(engine.notes(home / "engine", "attach")) == 1
                )
            else:
                assert seen.read_text() == "weights" and not seen.samefile(staged / "w")
                if ending == "committed":
                    staged = staged.rename(agent.root / "copies/b@1")
                    assert seen.read_text() == "weights" and not seen.samefile(staged / "w"), "it is mapped"
                assert not os.access(seen, os.W_OK)
                await agent.move(start, replace(wanted, goal=Goal.GONE))
            assert "b@1" not in mounts.read_text() and " private-" not in mounts.read_text()
            shutil.rmtree(staged)


async def test_a_keepers_notes_stay_small_however_many_loads_have_come_and_gone(home):
    runtime = engine.runtime(home / "engine")
    runtime["on_attach"] = {
        "http": "/attach",
        "json": runtime["on_attach"]["json"] | {"padding": "x" * 100_000},
    }
    async with launcher(home, {"r": runtime}) as agent:
        start = await ready_for(agent, "detach")
    for serials in (range(60), range(60, 120)):
        async with launcher(home, {"r": runtime}) as agent:
            assert agent.events[0].adopted[0].loads == (events.FoundLoad(ATTACH, Step.LOADED),)
            for wanted in (Wanted("b", "m:2", serial) for serial in serials):
                assert await agent.move(start, wanted) == Load(*wanted.key)
                await agent.move(start, replace(wanted, goal=Goal.GONE))
                agent.servers.forget_load(start, wanted.key)
    keeper = agent.server(start).parent()
    record = os.stat(f"/proc/{keeper.pid}/fd/{keeper.environ()[RECORD_VARIABLE]}")
    assert 512 * record.st_blocks < record.st_size / 2


async def test_a_command_is_confined_as_its_server_is_and_writes_to_its_log(home):
    script = (
        'cat "$1/w" left; echo " $2 $WEIGHTLINE_VERSION"; ! test -w "$1" -o -e $WEIGHTLINE_AGENT_DIR/../etc'
    )
    hooks = {
        "on_attach": {"command": ["sh", "-c", script, "sh", "{dir}", "{name}"]},
        "on_detach": {"command": ["sh", "-c", "echo no such adapter; exit 3"], "timeout": 60},
    }
    async with launcher(home, {"r": shell("printf ' behind' > left", **hooks)}) as agent:
        start = await ready_for(agent, "detach")
        assert await agent.move(start, ORDERS["detach"]) is None
        assert "on_detach exited with status 3: no such adapter" in await fatal_reason(agent, start)
        await logged(agent, start, "no such adapter\n")
        assert await agent.output(start) == "ready\na:1 behind a a:1\nno such adapter\n"


async def logged(agent: Launcher, start: str, ending: str) -> None:
    async with asyncio.timeout(60):
        while not (await agent.output(start)).endswith(ending):
            await asyncio.sleep(0.01)


async def test_a_hooks_output_is_logged_whatever_the_server_does_to_its_own(home):
    hook = {"command": ["seq", "300000"]}
    runtime = shell('"$0" -c "import os; os.set_blocking(2, False)"', sys.executable, on_attach=hook)
    async with launcher(home, {"r": runtime}) as agent:
        start = await ready_for(agent, "attach")
        assert await agent.move(start, ATTACH) == Load(*ATTACH.key)
        await logged(agent, start, "\n300000\n")


async def test_what_a_hook_leaves_running_writes_to_the_log(home):
    worker = f"(until [ -e {home}/etc/go ]; do sleep 0.01; done; seq 300000) &"
    async with launcher(home, {"r": shell("true", on_attach={"command": ["sh", "-c", worker]})}) as agent:
        start = await ready_for(agent, "detach")
        (home / "etc/go").touch()
        await logged(agent, start, "\n300000\n")


async def test_a_number_that_json_lacks_reaches_the_hook_of_an_adopted_server(home):
    runtimes = {"r": shell("true", on_attach={"command": ["echo", float("inf")]})}
    async with launcher(home, runtimes) as agent:
        start = await ready_for(agent, "attach")
    async with launcher(home, runtimes) as agent:
        await agent.move(start, ATTACH)
        await logged(agent, start, "inf\n")


def test_a_server_whose_recorded_hooks_cannot_be_read_is_adopted_without_them():
    launched = Launched(QUEUED, 15000, None, False, 60.0, 1000)
    record = json.decode(json.encode(launched)) | {"hooks": {"hooks": {"on_attach": {"command": [None]}}}}
    assert Launched.decode(json.encode(record)) == launched


async def test_a_keeper_needs_nothing_of_its_installation_once_its_server_runs(home, monkeypatch):
    refuse = f"lambda event, _: event == 'import' and os.stat('{home}/etc/public')"
    *python, code = keeper_handle._KEEPER
    monkeypatch.setattr(
        keeper_handle, "_KEEPER", [*python, f"import os, sys; sys.addaudithook({refuse}); {code}"]
    )
    async with launcher(home, {"r": engine.runtime(home / "engine")}) as agent:
        start = await ready_for(agent, "attach")
        (home / "etc/public").unlink()
        agent.stage_copy("b:1", w="adapter")
        assert await agent.move(start, wanted := Wanted("b", "b:1", 1)) == Load(*wanted.key)


@pytest.mark.skipif(not can_hold(), reason="this kernel cannot hold a call")
async def test_a_direct_read_of_an_attachment_waits_for_the_check_of_its_disk(home):
    async with launcher(home, runtimes := {"r": engine.runtime(folder := home / "engine")}) as agent:
        start = await ready_for(agent, "attach")
        (folder / "fault-attach").write_text("direct")
        agent.servers.move_load(MoveLoad(start, ATTACH, unconfirmed=True))
        await agent.next(start, events.ReadsWaiting)
    async with launcher(home, runtimes) as agent:
        assert agent.events[0].adopted[0].loads == (events.FoundLoad(ATTACH, Step.LOADING, None, True),)
        await agent.next(start, events.ReadsWaiting)
        agent.servers.release_reads(start, ATTACH.key)
        assert (await agent.moved(start, ATTACH)).step is Step.LOADED


@pytest.mark.parametrize("rank", [None, 1])
async def test_a_prestarted_process_has_nothing_of_its_start_until_on_load(home, rank):
    queued = replace(QUEUED, member=rank and Member("s-group", rank))
    placed = replace(queued, member=rank and Member("s-group", rank, ("a", "b"), ("h0", "h1"), 5))
    runtimes = {"r": engine.runtime(folder := home / "engine", prestart=True)}
    (hold := folder / "hold-load").touch()
    async with launcher(home, runtimes) as agent:
        agent.servers.begin_prestart(queued)
        took_s = (await agent.next("s-1", events.Prestarted)).took_s
        (note,) = engine.notes(folder)
        told = {f"WEIGHTLINE_{name}" for name in ("START_ID", "MODEL_DIR", "RANK", "HOSTS", "HEAD_HOST")}
        assert not note["sees"] and told.isdisjoint(note["environment"])
        assert note["environment"]["CUDA_VISIBLE_DEVICES"] == "3"
        stock(agent)
        agent.servers.record_pin(queued)
    async with launcher(home, runtimes) as agent:
        assert agent.events[0] == events.Booted(pins=(queued,), prestarted=(queued,))
        assert (await agent.next("s-1", events.Prestarted)).took_s == took_s
        agent.servers.launch(placed, Manifest(1, "m:1", ()), False)
        (load,) = await until(lambda: engine.notes(folder, "load"))
        assert (load["start"], load["hosts"]) == (("s-group", "h0,h1") if rank else ("s-1", "127.0.0.1"))
        assert not agent.seen("s-1", events.ServerReady)
    async with launcher(home, runtimes) as agent:
        booted = agent.events[0]
        assert ([each.start for each in booted.adopted], booted.pins, booted.prestarted) == ([placed], (), ())
        hold.unlink()
        await agent.next("s-1", events.ServerReady)
        assert len(engine.notes(folder)) == 2


async def test_a_prestarted_process_ends_when_it_is_not_needed_or_does_not_come_up(home):
    runtime = engine.runtime(folder := home / "engine", prestart=True)
    async with launcher(home, {"r": runtime, "hasty": runtime | {"ready_timeout": 0.5}}) as agent:
        agent.servers.begin_prestart(QUEUED)
        await agent.next("s-1", events.Prestarted)
        agent.servers.end_prestart("s-1")
        await agent.next("s-1", events.PrestartEnded)
        agent.events.clear()
        (folder / "hold-start").touch()
        agent.servers.begin_prestart(replace(QUEUED, spec=StartSpec("m:1", 1, "hasty")))
        assert (
            "had not started up within 0.5 s"
            in (await agent.next("s-1", events.PrestartEnded)).reason.message
        )


@pytest.mark.parametrize(
    ("keys", "words"),
    [
        ("prestart = true", "needs `on_load`"),
        ('on_load = { http = "/load" }', "needs {port}"),
        ('on_load = { http = "load" }', "write a path"),
        ('on_load = { command = "load it" }', "as a list"),
        ('on_load = { command = ["x"], http = "/x" }', "either `http` or `command`"),
        ('on_load = { command = ["x"], json = {} }', "goes with `http`"),
        ('env = { GRPC = "{port.grpc}" }', "needs {port} too"),
        ('on_load = { command = ["x", "{directory}"] }', "{directory} is not a placeholder"),
        ('on_detach = { command = ["x"] }', "needs `on_attach`"),
        ('on_load.command = ["x"]\ndaemon.stop = ["y"]', "container cannot be given"),
        ('on_load.command = ["x"]\nprestart = true\nenv.R = "{rank}"', "has no {rank} yet"),
        ('on_load.command = ["{p}"]\nparams.p = "x"', "the program cannot be a param"),
    ],
)
def test_a_mistake_in_a_hook_is_named(tmp_path: Path, keys, words):
    (path := tmp_path / "runtimes.toml").write_text(f'[runtimes.r]\ncommand = ["serve"]\n{keys}\n')
    with pytest.raises(WeightlineError) as refusal:
        load_runtimes(path)
    assert words in str(refusal.value)

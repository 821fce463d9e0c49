"""Pins take no process each. They outlive an agent, and end with the machine."""

import pytest

from tests.support.agent.confined import home, shell, write
from tests.support.agent.launcher import Launcher, kill_servers, launcher, marked, until
from weightline.agent import host
from weightline.agent.launcher import keeper_handle, pin_book, pin_records, processes
from weightline.policy.agent.events import Booted, ServerExited, ServerReady
from weightline.records.reasons import Code
from weightline.records.starts import Start, StartSpec, State

__all__ = ["home"]


def helpers(agent: Launcher) -> list[object]:
    return marked("WEIGHTLINE_AGENT_DIR", agent.root)


def placed(name: str, runtime: str) -> Start:
    return Start(name, StartSpec("m:1", 0, runtime), State.PLACED, 0.0)


async def test_thousands_share_one_process_and_the_next_agent_finds_exactly_those_that_are_left(home):
    async with launcher(home, {}) as agent:
        starts = [agent.launch("pin", unconfirmed=True) for _ in range(3000)]
        await agent.next(starts[-1], ServerReady)
        assert len(helpers(agent)) == 1
        for start in starts[:-100]:
            agent.servers.stop(start)
        agent.servers.release_reads(starts[-1])
        await agent.next(starts[-101], ServerExited)
    async with launcher(home, {}) as agent:
        adopted = {each.start.name: each.unconfirmed for each in agent.events[0].adopted}
        assert adopted == dict.fromkeys(starts[-100:], True) | {starts[-1]: False}
        assert processes.has_servers(agent.root)
        for start in adopted:
            assert agent.seen(start, ServerReady) and await agent.output(start) == ""
            await agent.stop(start)
        await until(lambda: not helpers(agent))
    async with launcher(home, {}) as agent:
        assert agent.events[0] == Booted()


async def test_pins_that_await_their_launch_pass_to_the_next_agent_unless_they_were_given_up(home):
    pins = [placed(f"s-{number}", "r") for number in range(100)]
    async with launcher(home, {}) as agent:
        for pin in pins:
            agent.servers.record_pin(pin)
        assert len(helpers(agent)) == pin_records.MAX_SPARE_KEEPERS + 1
        for pin in pins[::2]:
            agent.servers.discard(pin.name)
    async with launcher(home, {}) as agent:
        assert sorted(pin.name for pin in agent.events[0].pins) == sorted(pin.name for pin in pins[1::2])


async def test_one_that_runs_outlasts_all_of_the_agents_processes_and_keeps_its_gpus(home):
    async with launcher(home, {}, gpus=1) as agent:
        start = await agent.run("pin", gpus=(0,))
        await agent.stop(await agent.run("pin"))
    kill_servers(home)
    await until(lambda: not helpers(agent))
    async with launcher(home, {}, gpus=1) as agent:
        assert [each.start.name for each in agent.events[0].adopted] == [start]
        assert (
            await agent.next(agent.launch("pin", gpus=(0,)), ServerExited)
        ).reason.code is Code.NO_CAPACITY
        assert processes.has_servers(agent.root)


async def test_one_that_cannot_be_recorded_is_never_ready(home):
    (home / "credentials").mkdir()
    (home / "credentials/pins").touch()
    async with launcher(home, {}) as agent:
        await agent.next(start := agent.launch("pin"), ServerExited)
        assert "cannot record the pin" in agent.trouble(start) and not agent.seen(start, ServerReady)


async def test_a_reboot_ends_them(home, monkeypatch):
    async with launcher(home, {}) as agent:
        agent.servers.record_pin(placed("s-1", "pin"))
        await agent.run("pin")
    kill_servers(home)
    await until(lambda: not helpers(agent))
    monkeypatch.setattr(host, "BOOT_ID", write(home / "boot_id", "another"))
    async with launcher(home, {}) as agent:
        assert agent.events[0] == Booted() and not any((home / "credentials/pins").iterdir())


async def test_they_hold_if_their_keeper_is_killed_under_a_running_agent(home, monkeypatch):
    """The book is opened again at once, since until then the agent's death would lose every pin."""
    monkeypatch.setattr(pin_book, "_REOPEN_AFTER_S", 3600)
    async with launcher(home, {}) as agent:
        start = await agent.run("pin")
        (first,) = helpers(agent)
        first.kill()
        await until(lambda: [each for each in helpers(agent) if each != first])
    async with launcher(home, {}) as agent:
        assert [each.start.name for each in agent.events[0].adopted] == [start]


async def test_a_pin_keeps_its_gpus_across_a_restart(home):
    async with launcher(home, {"r": shell("true")}, gpus=1) as agent:
        start = await agent.run("pin", gpus=(0,))
    async with launcher(home, {"r": shell("true")}, gpus=1) as agent:
        assert (await agent.next(agent.launch("r", gpus=(0,)), ServerExited)).reason.code is Code.NO_CAPACITY
        await agent.stop(start)
        await agent.run("r", gpus=(0,))


@pytest.mark.parametrize("runtime", ["r", "pin"])
async def test_at_each_write_of_a_launch_the_next_agent_would_find_the_pin_or_the_launch(
    home, monkeypatch, runtime
):
    monkeypatch.setattr(pin_records, "MAX_SPARE_KEEPERS", 0)
    states = []

    def look() -> None:
        found = set()
        for pid, number in processes.survivors(agent.root).keepers.values():
            with open(f"/proc/{pid}/fd/{number}", "rb") as file:
                content, notes = keeper_handle.read_record(file.fileno())
            found |= {"launch" if entry[1] else "pin" for entry in notes.pins.values() if entry}
            if content not in (None, pin_book.PIN_BOOK):
                found.add("pin" if isinstance(content, bytes) else "launch")
        states.append(found)

    async with launcher(home, {"r": shell("true")}) as agent:
        start = agent.launch(runtime)
        agent.servers.record_pin(placed(start, runtime))
        for name in ("record", "add_notes", "void"):
            real = getattr(keeper_handle.NewKeeper, name)
            watched = lambda *words, real=real, **notes: (real(*words, **notes), look())  # noqa: E731
            monkeypatch.setattr(keeper_handle.NewKeeper, name, watched)
        await agent.next(start, ServerReady)
    assert states[-1] == {"launch"} and all(len(state) == 1 for state in states)

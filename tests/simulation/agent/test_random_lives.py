"""Random orders, faults and interleavings. The fake agent checks the safety rules at every step."""

import os
from random import Random

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene
from weightline.policy.agent import events
from weightline.policy.agent.locks import LONGEST_DELAY_S
from weightline.policy.agent.store import RETRY_REMOVAL_S
from weightline.policy.footprint import Room
from weightline.records.pods import COPY_DAMAGED
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase
from weightline.records.starts import State

SEEDS = int(os.environ.get("WEIGHTLINE_AGENT_SEEDS", 100))
SIZES = {name: (40 + 35 * index) * MB for index, name in enumerate("abcdefghi")} | {"j": 100, "k.onnx": MB}


def follow_reports(scene: Scene) -> None:
    """What the scheduler would do."""
    for name, start in list(scene.starts.items()):
        match scene.phase(name), start.state:
            case Phase.PINNED, State.QUEUED:
                scene.place(name)
            case Phase.READY, State.PLACED:
                scene.change(name, state=State.RUNNING)
            case Phase.EXITED | Phase.REJECTED, _:
                scene.drop(name)


def disturb(scene: Scene, models: list, rng: Random) -> None:
    agent = scene.agent
    versions = [model.version for model in rng.sample(models, len(models))]
    match rng.choices(range(14), [12, 8, 12, 4, 4, 1, 1, 2, 1, 1, 1, 1, 1, 1])[0]:
        case 0 if len(scene.starts) < 4:
            main, *also = rng.sample(models, rng.choice([1, 1, 2]))
            scene.queue(main, (gpu := rng.randrange(16),), also, keep_if_damaged=gpu % 2 == 0)
        case 1 if scene.starts:
            name = rng.choice(list(scene.starts))
            queued = scene.starts[name].state is State.QUEUED
            scene.drop(name) if queued else scene.change(name, state=State.STOPPING)
        case 2:
            follow_reports(scene)
        case 3:
            ahead, reread = rng.sample(models, rng.randrange(3)), tuple(versions[: rng.randrange(2)])
            scene.want(*ahead, reread=reread, evict=tuple(versions), evict_for_warming=rng.randrange(4))
        case 4:
            scene.wait(rng.choice([1, 10, 70]))
        case 5:
            scene.crash()
        case 6:
            agent.lose_power(rng)
            scene.welcome()
        case 7:
            agent.corrupt(rng.choice(list(SIZES)), silently=rng.random() < 0.5)
        case 8:
            agent.tell(events.VerifyAsked(0, None))
        case 9:
            agent.fetch_error = rng.choice([None, None, Reason(Code.ORIGIN_CHANGED, "gone")])
        case 10 if agent.servers:
            agent.end_server(rng.choice(list(agent.servers)))
        case 11:
            agent.tell(events.DamageSuspected(rng.choice(list(SIZES))))
        case 12:
            agent.file_system = rng.choice([None, None, Room(700 * MB, 1000), Room(2000 * MB, 25)])
        case 13:
            agent.tell(events.StoreReplaced())


def disturb_memory(scene: Scene, models: list, rng: Random) -> None:
    agent = scene.agent
    match rng.randrange(8):
        case 0:
            agent.rot_beneath(rng.choice(list(SIZES)))
        case 1:
            agent.squeeze(tell=rng.random() < 0.5)
        case 2 if len(scene.starts) < 4:
            scene.now += 0.001  # Or a write, its rot and this start would all share one instant.
            scene.queue(rng.choice(models), (rng.randrange(16),), runtime=rng.choice(["pin", "direct"]))
        case _:
            follow_reports(scene)


def disturb_warm_starts(scene: Scene, models: list, rng: Random) -> None:
    agent = scene.agent
    match rng.choices(range(10), [3, 3, 8, 1, 1, 1, 1, 4, 8, 6])[0]:
        case 0:
            agent.rot_beneath(rng.choice(list(SIZES)))
        case 1:
            agent.squeeze(tell=rng.random() < 0.5)
        case 2 if len(scene.starts) < 4:
            main, *also = rng.sample(models, rng.choice([1, 1, 1, 2]))
            runtime = rng.choice(["pin", "cached", "held", "held", "engine"])
            # Time passes between any two things that a real machine does.
            scene.now += 0.001
            scene.queue(main, (gpu := rng.randrange(16),), also, runtime, gpu % 2 == 0)
        case 3:
            agent.kill_mapper()
        case 4:
            agent.can_lock = rng.random() < 0.8
            agent.tell(events.Tick(memory_is_short=rng.random() < 0.5))
        case 5 if agent.servers:
            agent.tell(events.ReadsWaiting(rng.choice(list(agent.servers))))
        case 6 if agent.inspections:
            del agent.inspections[job := rng.choice(list(agent.inspections))]
            agent.tell(events.InspectionFailed(job, "the worker was killed"))
        case 7:
            scene.settle(lambda: [*agent.disk_chores(), *agent.fetch_chores(), *agent.server_chores()])
        case 8:
            follow_reports(scene)
        case 9:
            disturb(scene, models, rng)


@pytest.mark.parametrize("seed", range(SEEDS))
def test_no_server_is_offered_where_it_could_meet_old_rot_and_every_lock_ends(seed):
    rng = Random(seed)
    picks = [rng.sample(list(SIZES), rng.randint(1, 3)) for _ in range(3)]
    models = [manifest_of(f"m:{i}", **{name: SIZES[name] for name in names}) for i, names in enumerate(picks)]
    scene = Scene(cap_bytes=rng.choice([1000, 3000]) * MB, memory_bytes=rng.choice([600, 3000]) * MB)
    agent = scene.agent
    for _ in range(1200):
        if agent.chores() and rng.random() < 0.6:
            rng.choice(agent.chores())()
        else:
            disturb_warm_starts(scene, models, rng)

    agent.fetch_error = agent.file_system = None
    for _ in range(12):
        scene.wait(LONGEST_DELAY_S)
        scene.settle()
        follow_reports(scene)
    for name in scene.starts:
        holding = scene.holding(name)
        assert holding.phase is Phase.READY
        assert holding.reason.cause == COPY_DAMAGED if holding.reason else not agent.servers[name].unconfirmed
        assert not holding.reason or holding.spec.keep_if_damaged or holding.spec.runtime == "pin"
    for name in list(scene.starts):
        scene.stop(name)
    assert not any(job for job in agent.locked)


def disturb_checks(scene: Scene, models: list, rng: Random) -> None:
    agent = scene.agent
    scene.now += 0.001
    match rng.choices(range(7), [6, 8, 3, 1, 1, 1, 6])[0]:
        case 0 if len(scene.starts) < 4:
            main, *also = rng.sample(models, rng.choice([1, 1, 2]))
            scene.queue(main, (rng.randrange(16),), also, rng.choice(["direct", "direct", "engine", None]))
        case 1:
            follow_reports(scene)
        case 2:
            scene.wait(rng.choice([1, 6, 11]))
        case 3:
            agent.write_through_mapping(rng.choice(list(SIZES)))
        case 4:
            agent.rot_beneath(rng.choice(list(SIZES)))
        case 5:
            agent.can_lease, agent.page_cache_bytes = rng.random() < 0.8, rng.choice([0, 10_000 * MB])
        case 6:
            disturb(scene, models, rng)


@pytest.mark.parametrize("seed", range(SEEDS // 2))
def test_a_check_is_carried_only_for_its_own_starts_and_in_time_and_every_lease_ends(seed):
    rng = Random(seed)
    picks = [rng.sample(list(SIZES), rng.randint(1, 3)) for _ in range(4)]
    models = [manifest_of(f"m:{i}", **{name: SIZES[name] for name in names}) for i, names in enumerate(picks)]
    scene = Scene(memory_bytes=rng.choice([0, 300, 1000]) * MB)
    agent = scene.agent
    for _ in range(1200):
        if agent.chores() and rng.random() < 0.8:
            rng.choice(agent.chores())()
        else:
            disturb_checks(scene, models, rng)

    agent.fetch_error = agent.file_system = None
    for _ in range(4):
        scene.wait(70)
        scene.settle()
        follow_reports(scene)
    scene.settle()
    assert all(start.state is not State.QUEUED for start in scene.starts.values()) and not agent.leased


@pytest.mark.parametrize("memory_bytes", [0, 600 * MB])
@pytest.mark.parametrize("seed", range(SEEDS))
def test_safe_throughout_and_well_again_afterwards(seed, memory_bytes):
    rng = Random(seed)
    picks = [rng.sample(list(SIZES), rng.randint(1, 3)) for _ in range(7)]
    models = [manifest_of(f"m:{i}", **{name: SIZES[name] for name in names}) for i, names in enumerate(picks)]
    scene = Scene(scrub_period_s=300, memory_bytes=memory_bytes)
    agent = scene.agent
    agent.disk_is_slow = bool(memory_bytes and seed % 4)
    agent.disk_fails = lambda: rng.random() < 0.003
    agent.disk_is_full = lambda: len(agent.fetched) % 2 == 0
    for _ in range(1500):
        if agent.chores() and rng.random() < 0.8:
            rng.choice(agent.chores())()
        elif memory_bytes and rng.random() < 0.3:
            disturb_memory(scene, models, rng)
        else:
            disturb(scene, models, rng)

    agent.disk_fails, agent.fetch_error, agent.file_system = lambda: False, None, None
    agent.squeeze()
    for _ in range(3):
        scene.wait(70)
        scene.settle()
        follow_reports(scene)
    assert all(start.state is not State.QUEUED for start in scene.starts.values())
    for name in list(scene.starts):
        scene.stop(name)
    scene.wait(RETRY_REMOVAL_S)
    for model in models:
        scene.wait(70)
        start = scene.run(model)
        assert agent.is_whole(model)
        scene.stop(start)
    assert agent.disk.used_bytes() <= scene.report.used_bytes

"""Seeded lives of servers whose further copies come and go."""

from random import Random

import pytest
from msgspec.structs import replace

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene, order
from weightline.records.loads import MAIN, Goal, Step
from weightline.records.reports import Phase
from weightline.records.starts import State


@pytest.mark.parametrize("seed", range(40))
def test_random_lives_keep_every_rule_and_come_to_rest(seed):
    """The fake agent checks the rules at each step."""
    rng, scene = Random(seed), Scene(1200 * MB, memory_bytes=600 * MB)
    versions = [manifest_of(f"v:{i}", **{f"f{i}": rng.choice([1, 150]) * MB}) for i in range(10)]
    scene.agent.disk_is_slow = bool(seed % 2)
    scene.agent.hook_fails = lambda _: rng.random() < 0.05

    def follow() -> None:
        for holding in scene.report.holdings:
            name = holding.start_id
            if holding.phase in (Phase.EXITED, Phase.REJECTED):
                scene.starts.pop(name, None)
            elif holding.phase is Phase.PINNED and scene.starts[name].state is State.QUEUED:
                scene.place(name)
            over = {load.key for load in holding.loads if load.step is Step.GONE}
            scene.attachments[name] = tuple(x for x in scene.attachments.get(name, ()) if x.key not in over)
        scene.send_orders()

    def change(serial: int) -> None:
        start = rng.choice([*scene.starts.values()])
        attached, name = scene.attachments.get(start.name, ()), rng.choice([MAIN, "a", "b"])
        scene.attachments[start.name] = tuple(
            replace(x, goal=Goal.GONE) if x.name == name else x for x in attached
        )
        if name == MAIN and start.reload and start.reload.goal is Goal.STAGED and rng.random() < 0.8:
            scene.change(start.name, reload=replace(start.reload, goal=Goal.LOADED))
        else:
            order(scene, start.name, name, rng.choice(versions), Goal.LOADED if name else Goal.STAGED, serial)

    for serial in range(1500):
        draw = rng.random()
        if draw < 0.02 and len(scene.starts) < 3:
            scene.queue(
                rng.choice(versions),
                (rng.randrange(4),),
                runtime=rng.choice(["prestart", "held", "engine", "direct"]),
            )
        elif draw < 0.05 and scene.starts:
            change(serial)
        elif draw < 0.06:
            rot = lambda: scene.agent.rot_beneath(f"f{rng.randrange(10)}")  # noqa: E731
            rng.choice([scene.crash, scene.agent.kill_mapper, scene.agent.squeeze, rot])()
            scene.wait(0.01)
        elif draw < 0.12:
            follow()
        elif chores := scene.agent.chores():
            rng.choice(chores)()
    for _ in range(4):
        scene.settle()
        scene.wait(130)
        follow()
    scene.settle()
    for holding in scene.report.holdings:
        start = scene.starts[holding.start_id]
        goals = {x.key: x.goal for x in filter(None, (start.reload, *scene.attachments[start.name]))}
        if holding.phase is Phase.READY and not holding.reason:
            assert {
                x.key: goals[x.key] if x.reason and x.step is Step.GONE else x.step for x in holding.loads
            } == goals

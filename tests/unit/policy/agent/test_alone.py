"""An agent that has had no guidance goes by the kept copies that it was last told of."""

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene
from weightline.policy.agent import events
from weightline.policy.agent.store import GUIDANCE_WAIT_S
from weightline.records.reports import Phase

KEPT, SPARE = (manifest_of(f"{name}:1", **{name: 400 * MB}) for name in ("kept", "spare"))


@pytest.mark.parametrize("remembers", [False, True])
def test_it_gives_way_only_if_it_knows_which_copies_are_kept(remembers: bool) -> None:
    scene = Scene()
    scene.cache(KEPT, SPARE)
    scene.want(protect=(KEPT.version,))
    kept = scene.agent.state.kept
    scene.agent.restart()
    if remembers:
        scene.agent.tell(events.KeptBefore(kept))
    scene.settle()
    scene.agent.tell(events.CapChanged(100 * MB))
    scene.wait(GUIDANCE_WAIT_S)
    scene.settle()
    assert (scene.agent.is_whole(KEPT), scene.agent.is_whole(SPARE)) == (True, not remembers)


def test_orders_without_guidance_cost_no_kept_copy() -> None:
    scene = Scene()
    scene.cache(KEPT, SPARE)
    scene.agent.restart()
    scene.agent.tell(events.KeptBefore((KEPT.version,)))
    scene.agent.tell(events.Welcomed(1, 2))
    start = scene.queue(manifest_of("new:1", new=400 * MB))
    scene.settle()
    scene.wait(GUIDANCE_WAIT_S)
    scene.settle()
    assert (scene.phase(start), scene.inventory) == (Phase.PINNED, ("kept:1", "new:1"))


def test_a_restored_catalog_that_has_given_no_guidance_costs_none_either() -> None:
    scene = Scene()
    scene.cache(KEPT, SPARE)
    scene.want(protect=(KEPT.version,))
    scene.restore()
    start = scene.queue(manifest_of("new:1", new=400 * MB))
    scene.settle()
    scene.wait(GUIDANCE_WAIT_S)
    scene.settle()
    assert (scene.phase(start), scene.inventory) == (Phase.PINNED, ("kept:1", "new:1"))

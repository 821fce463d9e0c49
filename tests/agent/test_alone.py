"""An agent that restarts while the controllers are away, on a disk that others fill."""

import pytest

from tests.agent.scene import MB, Scene
from tests.support.fake_agent import manifest_of
from weightline.policy.agent import events
from weightline.policy.agent.store import GUIDANCE_WAIT_S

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

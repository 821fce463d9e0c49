"""Every machine fetches a shared file under the same version, whichever start came first."""

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene

MODELS = [manifest_of(f"{name}:1", base=300 * MB, **{name: MB}) for name in "ab"]


@pytest.mark.parametrize("order", [MODELS, MODELS[::-1]])
def test_two_starts_that_share_a_file_settle_alike_on_who_fetches_it(order):
    scene = Scene()
    for model in order:
        scene.queue(model)
        scene.settle(scene.agent.disk_chores)
    copies = scene.agent.state.store.usage.copies.values()
    assert [copy.version for copy in copies if any(file.digest == "base" for file in copy.targets)] == ["a:1"]
    scene.settle()
    assert scene.inventory == ("a:1", "b:1") and scene.agent.fetched.count("base") == 1

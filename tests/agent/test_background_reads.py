"""The reads that no start waits for come to an end, and reach every copy."""

from msgspec.structs import replace

from tests.agent.scene import MB, Scene
from tests.support.fake_agent import manifest_of
from weightline.policy.agent import events

MODEL = manifest_of("m:1", a=300 * MB)


def test_a_copy_that_cannot_be_mapped_is_not_hashed_for_ever():
    scene = Scene(memory_bytes=1000 * MB)
    tell, passes = scene.agent.tell, []

    def without_leases(event: events.Event) -> None:
        if isinstance(event, events.Fetched):
            event = replace(event, resident=())
        elif isinstance(event, events.Inspected):
            event = replace(event, unmappable=tuple(event.sound))
            passes.append(event)
        tell(event)

    scene.agent.tell = without_leases
    scene.want(MODEL)
    for _ in range(3):
        scene.settle()
        scene.wait(10)
    assert len(passes) == 1

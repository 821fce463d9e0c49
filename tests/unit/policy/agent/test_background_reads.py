"""The reads that no start waits for come to an end, and reach every copy."""

from msgspec.structs import replace

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.fake_disk import Weights
from tests.support.agent.scene import MB, Scene
from weightline.policy.agent import actions, events
from weightline.records.reports import Phase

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


def test_the_scrub_reaches_every_copy_although_the_agent_restarts_more_than_once_a_period():
    scene, models = Scene(scrub_period_s=40_000), [manifest_of(f"{n}:1", **{n: 10 * MB}) for n in "abcd"]
    scene.cache(*models)
    scene.agent.corrupt("d", silently=True)
    for _ in range(6):
        scene.crash()
        for _ in range(15):
            scene.settle()
            scene.wait(1000)
    assert scene.agent.is_whole(models[3])


def test_the_scrub_reads_a_copy_that_is_started_all_the_time_and_then_the_others():
    scene, idle = Scene(scrub_period_s=100, memory_bytes=1000 * MB), manifest_of("idle:1", i=10 * MB)
    scene.cache(MODEL, idle)
    scene.agent.rot_beneath("a")
    scene.agent.rot_beneath("i")
    for _ in range(12):
        scene.wait(20)
        # Each scrub is still under way when the next start comes.
        scrubs, start = {*scene.agent.inspections}, scene.queue(MODEL)
        while scene.phase(start) is not Phase.PINNED:
            scene.agent.chores()[-1]()
        while left := [job for job in scene.agent.inspections if job in scrubs]:
            scene.agent._turn(scene.agent.inspections, left[0])
        scene.drop(start)
        scene.settle(lambda: [*scene.agent.disk_chores(), *scene.agent.fetch_chores()])
    assert not scene.agent.rotten


def test_versions_that_arrive_with_a_shared_file_do_not_void_its_read():
    scene = Scene(2000 * MB)
    scene.cache(MODEL)
    scene.crash()
    scene.settle()
    start = scene.queue(MODEL)
    scene.agent.read_chores()[0]()
    for n in range(2):
        scene.want(manifest_of(f"other:{n}", a=300 * MB, **{f"own{n}": MB}))
        scene.settle(lambda: [*scene.agent.disk_chores(), *scene.agent.fetch_chores()])
    scene.agent.read_chores()[0]()
    assert scene.phase(start) is Phase.PINNED


def test_a_file_of_others_counts_once_however_many_names_it_has():
    scene = Scene()
    scene.cache(MODEL)
    scene.agent.disk.write("theirs", Weights(400 * MB, None))
    for n in range(3):
        scene.agent.disk.take(actions.Link("theirs", f"link{n}"))
    scene.crash()
    scene.settle()
    assert scene.inventory == ("m:1",)

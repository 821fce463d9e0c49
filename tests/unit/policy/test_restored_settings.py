"""A restore loses no setting that its backup or a machine has."""

from msgspec.structs import replace

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, SPEC, Scene, order
from tests.support.policy.attaching import CHAT, AttachingFleet
from tests.support.policy.deployments import chat
from tests.support.policy.scheduling import holding
from weightline.records import commands
from weightline.records.attachments import Attachment
from weightline.records.machines import Machine
from weightline.records.orders import Orders
from weightline.records.reports import Phase, Report
from weightline.records.shared_caches import SharedCache
from weightline.records.starts import State


def test_a_deployment_keeps_the_shared_cache_that_its_backup_has():
    fleet, cache = AttachingFleet(1), SharedCache("a:1", "", "m:1", None)
    fleet.scale("m:1", 1)
    fleet.run(5)
    fleet.submit(commands.ShareCache("chat", cache))
    wish = chat(fleet).wish
    fleet.catalog.apply(chat(fleet).as_restored(fleet.now))
    fleet.generation += 1
    fleet.fail_over()
    held, machine = holding(fleet.running()[0], Phase.READY), fleet.catalog.machines["m0"]
    report = Report(
        "m0",
        machine.incarnation,
        10_000,
        fleet.generation,
        fleet.revision,
        (held,),
        wishes=(wish,),
    )
    fleet.scheduler.hear(report, fleet.now)
    fleet.commit()
    assert chat(fleet).shared_cache == cache


def test_an_adapter_for_all_replicas_stays_so_if_the_backup_lacks_its_server():
    scene, fleet = Scene(), AttachingFleet(1)
    start = scene.queue(manifest_of("m:1", base=MB), (0,), runtime="cached")
    scene.change(start, deployment="chat")
    scene.settle()
    scene.place(start)
    scene.settle()
    scene.change(start, state=State.RUNNING)
    order(scene, start, "sql", manifest_of("a:1", lora=MB))
    scene.settle()
    asked = Attachment(CHAT.attachment("sql"), CHAT, "sql", "a:1", 1, None, revision=(1, 1, 1))
    machine, starts = Machine("m0", SPEC, scene.incarnation, ""), tuple(scene.starts.values())
    scene.agent.tell(Orders(1, 100, machine, starts, attachments=scene.attachments, attached=(asked,)))
    scene.settle()

    scene.restore()
    scene.agent.tell(Orders(2, 1, machine, ()))
    scene.settle()
    fleet.generation += 1
    fleet.fail_over()
    held = scene.holding(start)
    held = replace(held, spec=replace(held.spec, gpus=1, runtime=None))
    fleet.report("m0", held)
    fleet.submit(commands.AdoptServers("m0", (held,)))
    fleet.report("m0", held)
    fleet.commit()
    assert fleet.catalog.attachments[asked.name].replicas is None

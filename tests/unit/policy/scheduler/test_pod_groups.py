"""The gate controller's groups say nothing of machines that are not Kubernetes nodes."""

from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet
from weightline.records import commands
from weightline.records.pods import PodGroup
from weightline.records.starts import StartSpec


def test_a_group_neither_gives_nor_takes_a_plain_machines_label():
    fleet = Fleet(1)
    fleet.publish("m:1")
    fleet.spec = replace(fleet.spec, labels={"isolated": ""})
    fleet.join("labelled")
    fleet.submit(commands.DescribeNodes({}, (PodGroup("isolated", ("m0", "labelled", "late"), ""),)))
    fleet.spec = replace(fleet.spec, labels={})
    fleet.join("late")
    starts = fleet.submit(commands.CreateStarts("key", StartSpec("m:1", labels={"isolated": ""}), 3)).starts
    assert [start.machine for start in starts] == ["labelled", None, None]

"""A key's record holds a hash of its request, so every release must hash a request alike."""

import pytest
from blake3 import blake3

from weightline.controller.leader.term import _encoded
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges, RollLimits
from weightline.records.machines import Duty
from weightline.records.starts import StartSpec

SPEC = StartSpec("m:1", 2, "vllm", {"b": "1", "a": "2"}, team="t")
OF_0_8_0 = {
    "9a20d0d48793485248944c7025834669": commands.CreateStarts("k", SPEC, 3),
    "76f1c7fc8c5b02ea03c815d2ca66ba91": commands.SetDeployment("d", SPEC, 3, RollLimits()),
    "891ce77e4431c81233f98ef16b5b4510": commands.ChangeDeployment("d", DeploymentChanges("m:2")),
    "849632fcf689023b870173937984302a": commands.SplitStarts("k", SPEC, 3, ("eu",)),
    "e193f1a5c431c0c3365543a6f3ef198a": commands.TakeShare("k", SPEC, 3),
    "f4f4d565a50eed6f27274894dd60a7a0": commands.StopStarts(version="m:1"),
    "7d07e4a4922f8a71f97d88d57f250fb5": commands.SetDuty(("m0",), Duty.CORDONED),
}


@pytest.mark.parametrize("digest", OF_0_8_0)
def test_a_request_has_the_hash_that_0_8_0_gave_it(digest: str) -> None:
    assert blake3(_encoded(OF_0_8_0[digest])).hexdigest(16) == digest

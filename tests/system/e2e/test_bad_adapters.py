"""An adapter that ends its servers fails itself, and not their deployment."""

import pytest
import tomli_w

from tests.support.agent.confined import shell
from tests.support.clusters.local import PATIENCE_S, publish
from weightline.records.reasons import WeightlineError


def test_one_that_ends_a_server_before_the_hook_can_answer_fails_with_that_reason(up, tmp_path):
    hook = {"command": ["sh", "-c", "kill -9 $(cat /tmp/pid); sleep 600"]}
    runtime = shell("echo $$ > /tmp/pid", on_attach=hook)
    (runtimes := tmp_path / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": {"r": runtime}}))
    cluster = up(machines=1, controllers=1, runtimes=str(runtimes))
    for version in ("m:1", "bad:1"):
        publish(cluster, version)
    with cluster.client() as client:
        client.wait_for_deployment(client.scale("chat", "m:1", 4, runtime="r"), PATIENCE_S)
        with pytest.raises(WeightlineError, match="ended while loading it"):
            client.wait_for_attachment("chat", client.attach("chat", "x", "bad:1"), PATIENCE_S)

"""Standbys, from the command line to the servers' processes."""

import json
import urllib.request

import tomli_w

from tests.support.clusters.local import eventually, weightline, weightline_json
from tests.support.servers import engine


def test_a_standby_serves_as_the_same_process_and_stands_by_again(up, tmp_path):
    runtimes, weights = tmp_path / "runtimes.toml", tmp_path / "weights"
    runtimes.write_text(tomli_w.dumps({"runtimes": {"engine": engine.runtime(tmp_path / "notes")}}))
    weights.write_bytes(b"weights" * 10_000)
    cluster = up(machines=1, controllers=1, gpus=3, runtimes=str(runtimes))
    where = "--cluster", cluster.layout.cluster_file

    def processes(starts) -> dict[str, str]:
        return {s.id: json.load(urllib.request.urlopen(f"http://{s.endpoint}/"))["process"] for s in starts}

    def standbys(count: int) -> list:
        eventually(lambda: client.get_deployment("chat").standing_by == count, 60)
        return [start for start in client.starts(deployment="chat", state="running") if start.standby]

    with cluster.client() as client:
        client.publish("a:1", weights, warm=0)
        settings = "--version", "a:1", "--runtime", "engine", "--drain-seconds", 0.2
        # A standby that was ready before the first replica would be activated in its place.
        weightline_json("scale", "chat", *settings, "--replicas", 1, "--wait", *where)
        weightline_json("scale", "chat", *settings, "--replicas", 1, "--standby", 2, "--wait", *where)
        waiting, first = standbys(2), processes(client.endpoints("chat"))
        assert len(first) == 1 and [start.reason.cause for start in waiting] == ["standby"] * 2
        assert "2/2 standing by" in weightline("deployments", *where).stdout
        everyone = first | processes(waiting)

        raised = client.update_deployment("chat", replicas=3)
        assert (raised.serving, raised.standing_by, raised.activations) == (3, 0, 2) and raised.saved_s > 0
        assert processes(client.endpoints("chat")) == everyone
        assert "which saved a wait of" in weightline("explain", waiting[0].id, *where).stdout

        # A write that leaves the limit out keeps it.
        assert client.scale("chat", "a:1", 1, runtime="engine", drain_s=0.2).standby == 2
        waiting = standbys(2)
        assert processes([*waiting, *client.endpoints("chat")]) == everyone

        client.stop(client.endpoints("chat")[0].id)
        (replacement,) = client.endpoints("chat")
        assert replacement.id in {start.id for start in waiting} and replacement.activated_at

        weightline_json("scale", "chat", "--delete", "--wait", *where)
        assert not list(client.starts(state="live"))

"""A rule of `retain` takes no tag whose need or age it cannot know, on clusters that `init` made."""

import json
import os
import time

from tests.support.clusters.local import eventually
from tests.support.clusters.real import real_cluster
from tests.support.clusters.restoring import back_up, publish, restore_over
from tests.support.clusters.sites import await_linked, further_cluster
from weightline.origin import layout
from weightline.records.reasons import WeightlineError
from weightline.records.retention import RetentionView


def left_by_rule(cluster, name: str) -> str:
    """Applies the rule as the leader would, and gives the tags that can still start."""

    def is_applied() -> bool:
        try:
            view = client.call("POST", f"/v1/retention/{name}", RetentionView)
        except WeightlineError:
            return False
        return not (view.problem or view.due)

    with cluster.client() as client:
        eventually(is_applied)
        names = (each.version.split(":") for each in client.versions() if not each.retired)
        return "".join(tag for model, tag in names if model == name)


def test_what_a_restore_has_lost_may_need_any_earlier_tag_and_old_claims_have_no_order():
    with real_cluster(1) as real:
        real.join("m0")
        real.await_ready("m0")
        real.run("retain", "m", "--last", 1)
        backup = back_up(real, "old")
        for tag in "12":
            publish(real, f"m:{tag}")
            real.run("scale", f"asleep-{tag}", "--version", f"m:{tag}", "--replicas", 0)
        for tag in "abcd":
            publish(real, version := f"old:{tag}")
            name = layout.version_key(version).rpartition("/")[2]
            (claim,) = (real.root / "origin/data").rglob(f"*versions*{name}")
            fields = json.loads(claim.read_bytes())
            claim.write_text(json.dumps({field: fields[field] for field in ("manifest", "gpus")}))
            os.utime(claim, (yesterday := time.time() - 86_400, yesterday))
        restore_over(real, backup)
        assert left_by_rule(real, "m") == "12"
        for tag in "34":
            publish(real, f"m:{tag}")
        assert left_by_rule(real, "m") == "124"
        assert "set the rule again" in real.run("retain")
        real.run("scale", "asleep-1", "--version", "m:1", "--replicas", 0)
        real.run("retain", "m", "--last", 1)
        assert left_by_rule(real, "m") == "14"

        real.run("retain", "old", "--last", 1)
        assert left_by_rule(real, "old") == "abcd"
        publish(real, "old:e")
        assert left_by_rule(real, "old") == "e"


def test_a_join_lets_neither_sides_rule_take_what_the_other_had():
    with real_cluster(1) as paris, further_cluster("--same-origin-as", paris.root / "c0") as oslo:
        paris.run("site", "set", "--name", "paris", "--region", "eu")
        paris.run("retain", "of-oslo", "--last", 1)
        oslo.run("retain", "of-paris", "--last", 1)
        for tag in "12":
            publish(paris, f"of-paris:{tag}")
            publish(oslo, f"of-oslo:{tag}")
        paris.run("retain", "own", "--last", 1)
        publish(paris, "own:1")
        oslo.run("site", "join", paris.run("site", "invite").strip(), "--name", "oslo", "--region", "eu")
        await_linked(paris=paris, oslo=oslo)
        for cluster, name in ((paris, "of-paris"), (oslo, "of-oslo"), (paris, "own")):
            for tag in "34":
                publish(cluster, f"{name}:{tag}")
            eventually(lambda cluster=cluster, name=name: "3" not in left_by_rule(cluster, name))
        assert left_by_rule(paris, "of-paris") == left_by_rule(oslo, "of-oslo") == "124"
        eventually(lambda: left_by_rule(paris, "own") == "4")
        oslo.run("retain", "of-oslo", "--last", 1)
        assert left_by_rule(oslo, "of-oslo") == "4"

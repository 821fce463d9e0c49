"""Real clusters become sites by the commands of docs/guides/sites.md."""

import json
import shutil

import pytest
from msgspec.structs import replace

from tests.support.clusters.local import PATIENCE_S, eventually, weightline, write_model
from tests.support.clusters.real import real_cluster
from tests.support.clusters.restoring import publish
from tests.support.clusters.sites import await_linked, further_cluster, listed_by
from weightline.client import State
from weightline.sites.tokens import InvitationToken


@pytest.fixture(scope="module")
def paris():
    with real_cluster(1) as cluster:
        assert "site set --name" in refusal(cluster, "site", "invite")
        assert "not a site" in cluster.run("sites")
        cluster.run("site", "set", "--name", "paris", "--region", "eu")
        yield cluster


def refusal(cluster, *words):
    result = weightline(*words, "--cluster", cluster.setup / "cluster.json")
    assert result.returncode == 1, result.stdout + result.stderr
    return result.stderr


def trusted_by(paris, *options):
    return further_cluster("--same-origin-as", paris.root / "c0", *options)


def test_a_running_cluster_joins_is_removed_for_good_and_joins_again(paris):
    with trusted_by(paris) as oslo, oslo.client() as client:
        oslo.join("m0")
        oslo.await_ready("m0")
        publish(oslo, "a:1")
        [start] = client.wait(client.start("a:1"), PATIENCE_S)
        token = paris.run("site", "invite").strip()

        forged = replace(InvitationToken.parse(token), secret=b"other", guest=False)
        for words, cause in (
            ((token,), "--name"),
            ((token[:-9], "--name", "oslo"), "damaged"),
            (((oslo.setup / "join.token").read_text(), "--name", "oslo"), "machine's join token"),
            ((replace(forged, expires_at=1.0), "--name", "oslo"), "expired"),
            ((token, "--name", "paris"), "the name paris is taken"),
            ((token, "--name", "eu"), "a region's name"),
            ((token, "--name", "all"), "cannot be called"),
            ((paris.run("site", "invite", "rented", "--guest"),), "a guest must be a new cluster"),
        ):
            assert cause in refusal(oslo, "site", "join", *words)
        assert "this cluster made" in refusal(paris, "site", "join", token)
        assert (listed_by(paris), listed_by(oslo)) == ({"paris": "reachable"}, {})

        for _ in range(2):
            oslo.run("site", "join", f" {token[:70]}\n{token[70:]}\n", "--name", "oslo", "--region", "eu")
        await_linked(paris=paris, oslo=oslo)
        assert "fixed" in refusal(oslo, "site", "set", "--region", "us")

        paris.run("catalog", "backup", backup := paris.root / "backup")
        paris.run("site", "remove", "oslo")
        generation = json.loads(paris.run("catalog", "status", "--json"))["generation"]
        paris.run("catalog", "restore", backup, "--discard", generation)
        assert eventually(lambda: listed_by(paris)) == {"paris": "reachable"}
        eventually(lambda: "has been removed" in oslo.run("status"))
        assert "does not know this invitation" in refusal(oslo, "site", "join", token)
        assert "has been removed" in refusal(oslo, "site", "remove", "paris")

        oslo.run("site", "join", paris.run("site", "invite"))
        await_linked(paris=paris, oslo=oslo)
        [after] = client.starts()
        assert (after.id, after.state, after.endpoint) == (start.id, State.RUNNING, start.endpoint)
        oslo.run("site", "remove", "oslo")
        eventually(lambda: listed_by(paris) == {"paris": "reachable"})


def test_a_guest_that_is_invited_without_a_name_takes_none_that_a_version_admits(paris, tmp_path):
    paris.run("publish", "for-another:1", write_model(tmp_path, {"w.bin": 10}), "--allow-guest", "awaited")
    token = paris.run("site", "invite", "--guest")
    with further_cluster("--guest", "--site", "cloud", "--region", "asia") as cloud:
        assert "a version admits awaited" in refusal(cloud, "site", "join", token, "--name", "awaited")
        cloud.run("site", "join", token)
        await_linked(paris=paris, cloud=cloud)
        seen = json.loads(paris.run("sites", "--json"))["items"][0]
        assert (seen["name"], seen["region"], seen["guest"]) == ("cloud", "asia", True)
        paris.run("site", "remove", "cloud")


def test_another_origin_is_refused_and_a_guest_needs_none(paris):
    with real_cluster(1) as stranger, further_cluster("--guest") as rented:
        token = paris.run("site", "invite", "ohio")
        assert "must share one origin" in refusal(stranger, "site", "join", token)
        assert "--guest" in refusal(rented, "site", "join", token)
        assert (listed_by(paris), listed_by(stranger)) == ({"paris": "reachable"}, {})

        token = paris.run("site", "invite", "rented", "--guest", "--region", "us")
        assert "for the region us" in refusal(rented, "site", "join", token, "--region", "eu")
        rented.run("site", "join", token, "--dial-out")
        await_linked(paris=paris, rented=rented)
        assert "rented has used this invitation" in refusal(stranger, "site", "join", token)
        seen = json.loads(paris.run("sites", "--json"))["items"][1]
        assert (seen["name"], seen["region"], seen["guest"], seen["addresses"]) == ("rented", "us", True, [])
        assert "is a guest" in refusal(rented, "site", "invite")
        assert "is a guest" in refusal(rented, "site", "remove", "paris")
        assert not paris.admits(rented.root / "c0/credentials", "c0", 7402)
        paris.run("site", "remove", "rented")


def test_a_site_stays_linked_while_its_authorities_are_replaced(paris):
    with trusted_by(paris, "--site", "rome", "--region", "eu") as rome:
        rome.run("site", "join", paris.run("site", "invite"))
        for step in ("trust", "sign", "drop"):
            eventually(lambda step=step: weightline("authorities", step, "--dir", rome.setup).returncode == 0)
            if step == "trust":
                paris.stop("c0")
            rome.stop("c0")
            shutil.copytree(rome.setup / "update/c0", rome.root / "c0", dirs_exist_ok=True)
            rome.start("controller", "c0")
            rome.await_voters()
            if step == "trust":
                assert "not have heard of the new authorities: paris" in refusal(
                    rome, "authorities", "sign", "--dir", rome.setup
                )
                paris.start("controller", "c0")
            await_linked(paris=paris, rome=rome)
        publish(rome, "b:1")
        paris.run("site", "remove", "rome")

"""A team's quota follows its work into a guest, and its log shows what others do to that work."""

from tests.support.clusters.api import Http
from tests.support.clusters.local import eventually, publish
from tests.support.clusters.sites import MIXED, await_state, run_in
from tests.support.clusters.teams import client_with
from weightline.client import State


def test_a_forwarded_start_keeps_to_its_teams_quota_in_a_guest(up):
    lab = up(sites=[MIXED[0], MIXED[-1]], controllers=1, machines=1, gpus=4)
    await_state(lab, "paris", "rented", "reachable")
    with lab.client("paris") as admin:
        publish(lab, "public:1", warm=0, allow_guest=["rented"])
        admin.set_team("ads", 1)
        with client_with(lab, admin.make_token("scaler", "start", team="ads").token) as ads:
            starts = ads.at("rented").start("public:1", 3, gpus=1)
            assert [each.state is State.REFUSED for each in starts] == [False, True, True]


def test_a_repair_of_a_version_that_seems_sound_is_logged(up):
    lab = up(controllers=1, machines=1)
    folder = publish(lab, "chat:1", warm=0)
    with lab.client() as admin, client_with(lab, admin.make_token("operator", "admin").token) as operator:
        operator.publish("chat:1", folder, repair=True)
        assert [each.action for each in admin.changes() if each.principal == "operator"] == ["publish"]
        files = [
            {"path": f.path, "bytes": f.bytes, "sha256": f.sha256} for f in admin.get_version("chat:1").files
        ]
        for name, logged in (("chat:1", 3), ("chat:2", 1)):
            for _ in range(2):
                reply = Http(lab)("PUT", f"/v1/versions/{name}", {"files": files}, Idempotency_Key=name)
                assert reply.status == 200
            assert sum(each.target == name for each in admin.changes()) == logged


def test_a_team_sees_a_repair_and_writes_to_its_start_and_its_quota(up):
    lab = up(controllers=1, machines=1)
    with lab.client() as admin:
        admin.set_team("ads", 8)
        folder = publish(lab, "ads/chat:1", 2_000_000, warm=0)
        publish(lab, "adapter:1", 1_000, warm=0)
        admin.attach(run_in(admin, "ads/chat:1").id, "x", "adapter:1")
        for path in list(lab.layout.disk("origin").rglob("*")):
            if path.is_file() and path.stat().st_size >= 1_000_000:
                path.unlink()
        admin.verify(version="ads/chat:1")
        eventually(lambda: admin.get_version("ads/chat:1").origin_broken)
        admin.publish("ads/chat:1", folder)
        with client_with(lab, admin.make_token("reader", "read", team="ads").token) as ads:
            actions = [each.action for each in ads.changes()]
    assert actions == ["team", "publish", "attach", "verify", "publish"]

"""`apply` and `export` on a real cluster."""

import json
import threading
from contextlib import nullcontext

import pytest

from tests.support.clusters.local import PATIENCE_S, eventually, publish, weightline, weightline_json
from tests.support.clusters.teams import client_with
from tests.support.servers.adapter_server import write_runtimes
from weightline.client import Code, WeightlineError

FLEET = """
[teams.ours]
gpus = 4

[deployments.chat]
version = "m:1"
replicas = 1
runtime = "web"
drain_s = 0
attachments.sql = { version = "lora:1" }

[deployments."ours/idle"]
version = "wide:1"
runtime = "pin"
same = "rack"
min_ready_s = 0
labels = { a = "b", c = "d" }
params = { n = 1 }

[keep."m:2"]
copies = 1

[retain.m]
last = 5
"""


@pytest.fixture(scope="module")
def cluster(shared_up, tmp_path_factory):
    cluster = shared_up(
        controllers=1, machines=1, runtimes=write_runtimes(tmp_path_factory.mktemp("runtimes"))
    )
    for version in ("m:1", "m:2", "lora:1", "old:1"):
        publish(cluster, version, size=1000, warm=0)
    publish(cluster, "wide:1", size=1000, warm=0, gpus=2)
    with cluster.client() as client:
        client.retire("old:1")
    return cluster


@pytest.fixture
def file(tmp_path):
    def holding(text):
        (path := tmp_path / "fleet.toml").write_text(text)
        return path

    return holding


@pytest.fixture
def client(cluster, file):
    with cluster.client() as client:
        yield client
        client.apply(file("[deployments]\n[keep]\n[retain]"), prune=True, force=True, wait=True)
        assert not [*client.starts(state="live"), *client.deployments(), *client.retention()]


def done(differences):
    return [f"{each.action} {'.'.join(each.place)}" for each in differences]


def test_a_file_is_applied_once_and_so_is_what_export_prints(cluster, client, file):
    planned = weightline("apply", "-f", file(FLEET), "--dry-run", cluster=cluster).stdout
    assert 'create deployments.chat\n    version = "m:1"' in planned and not list(client.deployments())
    assert len(weightline_json("apply", "-f", file(FLEET), "--wait", cluster=cluster)["items"]) >= 5
    assert client.get_deployment("chat").serving == client.get_attachment("chat", "sql").attached == 1
    assert (client.get_deployment("ours/idle").replicas, client.get_version("m:2").keep) == (0, 1)
    writes = list(client.changes())
    exported = weightline("export", cluster=cluster).stdout
    assert client.apply(file(FLEET), prune=True) == client.apply(file(exported), prune=True, wait=True) == []
    assert list(client.changes()) == writes
    client.apply(file("[deployments]\n[keep]\n[retain]"), prune=True, force=True)
    client.apply(file(exported))
    assert client.export() == exported


def test_what_is_left_out_is_the_default_but_the_count_stays(client, file):
    entry = '[deployments.d]\nruntime = "pin"\ndrain_s = 0\n'
    client.apply(file(f'{entry}version = "m:1"\ngpus = 1\npriority = 2\nlabels = {{ a = "b", c = "d" }}'))
    client.update_deployment("d", replicas=2)
    path = file(f'{entry}version = "wide:1"\nlabels.a = "b"')
    client.apply(path, on_plan=lambda _: client.update_deployment("d", replicas=3))
    found = client.get_deployment("d")
    assert (found.replicas, found.gpus, found.priority, found.labels) == (3, 2, 0, {"a": "b"})
    assert client.apply(path) == [] and "replicas" not in client.export(replicas=False)


def test_a_field_that_the_api_has_gained_is_set_kept_and_withdrawn(client, file):
    entry = '[deployments.d]\nversion = "m:1"\nruntime = "plain"\ndrain_s = 0\n'
    for more, standby in (("standby = 1", 1), ("standby = 0", 0), ("standby = 1", 1), ("", 0)):
        assert client.apply(path := file(entry + more)) and not client.apply(path)
        assert client.get_deployment("d").standby == standby == client.export().count("standby = 1")


def test_a_canary_in_the_file_does_not_undo_its_promotion(client, file):
    entry = '[deployments.d]\nruntime = "pin"\ndrain_s = 0\nreplicas = 2\ngpus = 0\ncanary = 1\nversion = '
    client.apply(file(f'{entry}"m:1"'), wait=True)
    client.apply(path := file(f'{entry}"m:2"'), wait=True)
    assert sorted(each.version for each in client.endpoints("d")) == ["m:1", "m:2"]
    assert client.apply(path) == []
    client.wait_for_deployment(client.promote("d"), PATIENCE_S)
    assert client.apply(path) == []


def test_reverting_the_version_ends_a_canary_that_the_file_still_has(client, file):
    entry = '[deployments.d]\nruntime = "pin"\ndrain_s = 0\nreplicas = 2\ngpus = 0\ncanary = 1\nversion = '
    for version in ("m:1", "m:2", "m:1"):
        assert client.apply(path := file(f'{entry}"{version}"'), wait=True)
    assert [each.version for each in client.endpoints("d")] == ["m:1", "m:1"]
    assert client.apply(path) == []


def test_it_sets_each_deployment_again_after_a_restore(up, file, tmp_path):
    cluster = up(controllers=1, machines=1)
    client = cluster.client()
    publish(cluster, "m:1", size=1000, warm=0)
    entries = (f'[deployments.{name}]\nversion = "m:1"\nruntime = "pin"\ndrain_s = 0\n' for name in "ab")
    client.apply(path := file("replicas = 1\n".join(entries)), wait=True)
    backup = tmp_path / "backup"
    generation = weightline_json("catalog", "backup", backup, cluster=cluster)["generation"]
    client.delete_deployment("a")
    eventually(lambda: not list(client.starts(state="live")))
    weightline_json("catalog", "restore", backup, "--discard", generation, cluster=cluster)
    eventually(lambda: "set again" in weightline("deployments", cluster=cluster).stdout)
    assert done(client.apply(path)) == ["change deployments.a", "change deployments.b"]
    assert client.wait_for_deployment("a", PATIENCE_S).serving == 1
    assert client.apply(path) == []


@pytest.mark.parametrize(
    ("right", "wrong", "said"),
    [
        (
            '"wide:1"',
            '"wide:9"',
            'line 13, deployments."ours/idle".version: there is no version called wide:9',
        ),
        ('"wide:1"', '"wide"', "line 13, .* no tag"),
        ('"lora:1"', '"old:1"', "line 10, .* retired"),
        ('"pin"', '"pim"', "line 14, .* no machine has a runtime"),
        ('"m:2"', '"m:3"', "line 20, .* no version"),
        ("copies = 1", 'copies = 1\nlabels.a = "b"', "line 20, .* labels"),
        ("drain_s = 0", "max_surge = 0", "line 5, .* no roll could begin"),
        ("drain_s = 0", 'with.draft = "m:7"', "line 9, .* no version"),
    ],
)
def test_a_mistake_that_only_the_cluster_can_show_changes_nothing(client, file, right, wrong, said):
    writes = list(client.changes())
    with pytest.raises(WeightlineError, match=said):
        client.apply(file(FLEET.replace(right, wrong)))
    assert list(client.changes()) == writes


def test_prune_says_what_goes_and_distrusts_a_short_file(cluster, client, file):
    entries = [f'[deployments.d{n}]\nversion = "m:1"\n' for n in range(8)]
    client.apply(file("".join(entries) + '[keep."m:1"]\ncopies = 1'))
    for short in ("", "# A fleet\n", "[deployments]\n", "".join(entries[:3])):
        assert weightline("apply", "-f", file(short), "--prune", cluster=cluster).returncode == 1
    assert client.apply(path := file("".join(entries[:7]))) == []
    assert done(client.apply(path, prune=True, dry_run=True)) == ["delete deployments.d7"]
    assert len(list(client.deployments())) == 8
    assert weightline("apply", "-f", path, "--prune", cluster=cluster).stdout == "delete deployments.d7\n"
    assert (len(list(client.deployments())), client.get_version("m:1").keep) == (7, 1)


def test_a_teams_token_exports_and_prunes_only_what_is_its_own(cluster, client, file):
    client.apply(file(FLEET))
    team = client_with(cluster, client.make_token("ours-git", "admin", team="ours").token)
    exported = team.export()
    assert "ours/idle" in exported and "chat" not in exported and "m:2" not in exported
    assert team.apply(file(exported), prune=True) == []
    own = '[keep]\n[retain]\n[deployments."ours/new"]\nversion = "m:1"\n'
    with pytest.raises(WeightlineError, match=r"line 5, deployments.chat: .* ours/") as refusal:
        team.apply(file(f'{own}[deployments.chat]\nversion = "m:1"'), prune=True)
    assert refusal.value.reason.code is Code.FORBIDDEN
    changed = team.apply(file(own), prune=True)
    assert done(changed) == ["create deployments.ours/new", "delete deployments.ours/idle"]
    assert [each.name for each in client.deployments()] == ["chat", "ours/new"]
    assert client.get_version("m:2").keep == 1


def test_a_refused_write_stops_it_before_any_deletion(cluster, client, file):
    client.apply(file('[deployments.old]\nversion = "m:1"'))
    text = '[deployments.d]\nversion = "m:1"\nruntime = "pin"\npreemptible = true'
    result = weightline("apply", "-f", file(text), "--prune", "--json", cluster=cluster)
    assert "line 1, deployments.d: " in result.stderr and "0 of 2 changes" in result.stderr
    assert len(json.loads(result.stdout)["items"]) == 2 and client.get_deployment("old")


def test_a_rule_says_what_it_would_purge_and_spares_what_the_file_needs(cluster, client, file):
    for tag in range(3):
        publish(cluster, f"run:{tag}", size=1000, warm=0)
    path = file('[retain.run]\nlast = 1\n[deployments.d]\nversion = "run:0"')
    assert client.apply(path, dry_run=True)[0].purges == ("run:1",)
    client.apply(path)
    eventually(lambda: client.get_version("run:1").purged)
    assert not client.get_version("run:0").retired


@pytest.mark.parametrize(("name", "rule"), [("gone", "[retain]"), ("wider", "[retain.wider]\nlast = 9")])
def test_a_former_rule_takes_nothing_that_the_file_stops_sparing(cluster, client, file, name, rule):
    for tag in range(2):
        publish(cluster, f"{name}:{tag}", size=1000, warm=0)
    client.apply(file(f'[retain.{name}]\nlast = 1\n[deployments.d]\nversion = "{name}:0"'))
    moved = f'{rule}\n[deployments.d]\nversion = "{name}:1"\n'
    refused = '[deployments.e]\nversion = "m:1"\nruntime = "pin"\npreemptible = true'
    with pytest.raises(WeightlineError, match=r"deployments\.e"):
        client.apply(file(moved + refused), prune=True)
    eventually(lambda: not list(client.retention()) or client.get_version(f"{name}:0").retired)
    client.apply(file(moved), prune=True)
    assert not client.get_version(f"{name}:0").retired
    client.apply(file(f"{moved}replicas = 1".replace("last = 9", "last = 8")))
    assert [each.last for each in client.retention()] == [8] * (name == "wider")


def test_a_version_that_the_file_keeps_is_kept_before_its_deployment_lets_go(cluster, client, file):
    for tag in range(2):
        publish(cluster, f"kept:{tag}", size=1000, warm=0)
    entries = '[retain.kept]\nlast = 1\n[deployments.d]\nversion = "kept:{}"\n'
    client.apply(file(entries.format(0)))
    refused = '[deployments.e]\nversion = "m:1"\nruntime = "pin"\npreemptible = true\n'
    with pytest.raises(WeightlineError, match=r"deployments\.e"):
        client.apply(file(f'{entries.format(1)}{refused}[keep."kept:0"]\ncopies = 1'))
    eventually(lambda: (shown := client.get_version("kept:0")).keep or shown.retired)
    assert not client.get_version("kept:0").retired


def test_the_wait_fails_for_a_deployment_that_cannot_serve_even_if_nothing_differs(client, file):
    path = file('[deployments.d]\nversion = "m:1"\nreplicas = 1\ngpus = 64')
    client.apply(path)
    with pytest.raises(WeightlineError, match=r"line 1, deployments.d: "):
        client.apply(path, wait=True)


def test_a_count_that_the_file_lacks_comes_from_a_machine_that_reports_late(up, file, tmp_path):
    cluster = up(controllers=1, machines=1)
    client = cluster.client()
    publish(cluster, "m:1", size=1000, warm=0)
    generation = weightline_json("catalog", "backup", backup := tmp_path / "b", cluster=cluster)["generation"]
    client.apply(path := file('[deployments.d]\nversion = "m:1"\nruntime = "pin"\ndrain_s = 0'))
    client.wait_for_deployment(client.update_deployment("d", replicas=3), PATIENCE_S)
    before = {each.id for each in client.endpoints("d")}
    cluster.fault("cut", "m0")
    weightline_json("catalog", "restore", backup, "--discard", generation, cluster=cluster)
    eventually(lambda: weightline("apply", "-f", path, cluster=cluster).returncode == 0)
    with pytest.raises(WeightlineError, match="may be missing"):
        client.export()
    cluster.fault("heal", "m0")
    eventually(lambda: weightline("export", cluster=cluster).returncode == 0)
    eventually(lambda: client.get_deployment("d").settled)
    assert {each.id for each in client.endpoints("d")} == before


@pytest.mark.parametrize("text", ['[deployments.d]\nversion = "m:2"', '[deployments.e]\nversion = "m:2"'])
@pytest.mark.parametrize("name", "de")
def test_no_write_goes_to_a_deployment_that_differs_from_the_one_shown(client, file, text, name):
    client.apply(file('[deployments.d]\nversion = "m:1"'))
    is_written = name == "d" or "deployments.e" in text
    with pytest.raises(WeightlineError, match="has changed since") if is_written else nullcontext():
        client.apply(file(text), prune=True, on_plan=lambda _: client.scale(name, "wide:1", 0))
    assert client.get_deployment(name).version == "wide:1"


def test_gpus_that_equal_the_default_stay_and_a_new_default_is_shown(cluster, client, file):
    client.scale("set", "m:1", 0, gpus=1)
    client.scale("unset", "m:1", 0)
    shown = weightline("apply", "-f", file(client.export().replace("m:1", "wide:1")), cluster=cluster).stdout
    assert [each.gpus for each in client.deployments()] == [1, 2]
    assert shown.count("gpus") == shown.count("gpus = 2, as its version says (was 1)") == 1
    client.apply(file('[deployments.unset]\nversion = "wide:1"\ngpus = 2'))
    assert client.update_deployment("unset", version="m:1").gpus == 2


@pytest.mark.parametrize(("gpus", "reloads"), [("gpus = 2", True), ("", False)])
def test_reload_goes_by_the_gpus_that_the_replicas_get(client, file, gpus, reloads):
    entry = f"[deployments.d]\nreload = true\n{gpus}\nversion = "
    client.apply(file(f'{entry}"m:1"'))
    (change,) = client.apply(file(f'{entry}"wide:1"'), dry_run=True)
    assert ("reload" in change.after) is reloads


@pytest.mark.parametrize("name", ["newrule", "oldrule"])
def test_the_plan_lists_exactly_what_is_purged_once_the_file_lets_go(cluster, client, file, name):
    for tag in range(7):
        publish(cluster, f"{name}:{tag}", size=1000, warm=0)
    rule, entry = (
        f"[retain.{name}]\nlast = 1\n",
        '[deployments.{}]\nruntime = "pin"\ndrain_s = 0\nversion = "{}:{}"\n',
    )
    stays = entry.format("twin", name, 5)
    rest = (
        stays + entry.format("gone", name, 0) + entry.format("gone2", name, 5) + entry.format("idle", name, 1)
    )
    rest += f'[keep."{name}:2"]\ncopies = 1\n'
    for tag in (3, 4):
        client.apply(file(rest + entry.format("rolls", name, tag) + "replicas = 1"), wait=True)
    client.apply(file(rule * (name == "oldrule") + "[keep]"))
    path = file(f"[keep]\n{rule}{stays}{entry.format('idle', name, 6)}{entry.format('rolls', name, 6)}")
    plan = client.apply(path, prune=True, dry_run=True)
    assert sorted(each for change in plan for each in change.purges) == [f"{name}:{tag}" for tag in range(4)]
    assert client.apply(path, prune=True, wait=True) == plan
    eventually(lambda: all(client.get_version(f"{name}:{tag}").purged for tag in range(4)))
    assert not any(client.get_version(f"{name}:{tag}").retired for tag in (4, 5, 6))


def test_no_rule_takes_versions_while_they_change_places(cluster, client, file, monkeypatch):
    for tag in range(3):
        publish(cluster, f"swap:{tag}", size=1000, warm=0)
    text = '[retain.swap]\nlast = 1\n[deployments]\na.version = "swap:{}"\nb.version = "swap:{}"'
    client.apply(file(text.format(0, 1)))
    update, turn = client.update_deployment, threading.Lock()

    def then_apply_the_rule(*arguments, **more):
        with turn:
            written = update(*arguments, **more)
            assert not client.retain("swap", 1).purged
        return written

    monkeypatch.setattr(client, "update_deployment", then_apply_the_rule)
    assert [each.keeps for each in client.apply(file(text.format(1, 0)))] == [("swap:0",), ("swap:1",)]
    assert not any(shown.retired or shown.keep for shown in map(client.get_version, ("swap:0", "swap:1")))


def test_a_write_whose_reply_is_lost_is_not_denied(client, file, monkeypatch):
    def lose_the_reply(*_, **__):
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, "no controller could serve this")

    monkeypatch.setattr(client, "update_deployment", lose_the_reply)
    with pytest.raises(WeightlineError, match="0 of 1 changes were made, 1 more may have been"):
        client.apply(file('[deployments.d]\nversion = "m:1"'))


def test_the_wait_judges_attachments_by_what_follows_the_writes(client, file):
    entry = '[deployments.d]\nversion = "m:1"\ndrain_s = 0\n'
    client.apply(file(f'{entry}runtime = "plain"\nreplicas = 1'), wait=True)
    entry += 'runtime = "web"\nattachments.sql.version = "lora:1"\n'
    client.apply(file(f"{entry}replicas = 1"), wait=True)
    entry += 'attachments.bad.version = "m:2"\n'
    client.apply(file(f"{entry}replicas = 0"))
    eventually(lambda: not client.get_attachment("d", "bad").wanted and client.get_deployment("d").settled)
    with pytest.raises(WeightlineError, match=r"attachments\.bad"):
        client.apply(file(f"{entry}replicas = 2"), wait=True)
    assert client.get_deployment("d").serving == 2


def test_a_deletion_goes_first_if_it_frees_the_quota_that_a_write_needs(client, file):
    entry = (
        '[deployments."ours/{}"]\nversion = "m:1"\nruntime = "pin"\nreplicas = 2\ngpus = {}\ndrain_s = 0\n'
    )
    client.apply(file("[teams.ours]\ngpus = 4\n" + entry.format("a", 1) + entry.format("b", 1)), wait=True)
    client.apply(file(entry.format("a", 2)), prune=True)
    assert [(each.name, each.gpus) for each in client.deployments()] == [("ours/a", 2)]


def test_the_plan_lists_the_way_back_that_a_reverted_release_left(cluster, client, file):
    for tag in range(4):
        publish(cluster, f"back:{tag}", size=1000, warm=0)
    entry = '[deployments.d]\nreplicas = 1\ndrain_s = 0\nruntime = "pin"\nversion = "back:{}"\n'
    for tag in range(2):
        client.apply(file(entry.format(tag)), wait=True)
    client.apply(file(f'{entry.format(2)}labels.fits = "nowhere"'))
    client.apply(file(entry.format(1)), wait=True)
    assert "back:0" in client.retain("back", 1).spared
    assert [each.purges for each in client.apply(file(entry.format(3)), dry_run=True)] == [("back:0",)]


@pytest.fixture
def team(cluster, client, request):
    """A team's client, beside an admin's name of three tags."""
    client.set_team("ours", 2)
    name = request.node.name[-20:].strip("_")
    for tag in range(3):
        publish(cluster, f"{name}:{tag}", size=1000, warm=0)
    return client_with(cluster, client.make_token(name, "admin", team="ours").token), name


def test_a_team_gains_a_shared_version_before_it_lets_go(client, team, file):
    ours, name = team
    text = (
        '[retain]\n[deployments."ours/a"]\nversion = "m:1"\nruntime = "web"\n'
        '[deployments."ours/b"]\nversion = "m:1"\nruntime = "web"\ndrain_s = 0\nreplicas = 1\n{}\n'
        f'[deployments."ours/{{}}".attachments.sql]\nversion = "{name}:0"'
    )
    ours.apply(file(text.format("", "a")), wait=True)
    client.retain(name, 1)
    with pytest.raises(WeightlineError, match="0 of 3 changes"):
        ours.apply(file(text.format("gpus = 4", "b")), prune=True)
    assert f"{name}:0" in client.retain(name, 1).spared
    moved = ours.apply(file(text.format("", "b")), prune=True)
    assert [each.hands_over for each in moved] == [(), (f"{name}:0",)]
    assert f"{name}:0" in client.retain(name, 1).spared and name not in ours.export().split("[retain")[-1]
    (detach,) = ours.apply(file(text.rpartition("[dep")[0].format("")), prune=True, dry_run=True)
    assert detach.purges == (f"{name}:0",)


def test_a_teams_swap_of_shared_versions_needs_them_kept(client, team, file):
    ours, name = team
    text = f'[deployments]\n"ours/a".version = "{name}:{{}}"\n"ours/b".version = "{name}:{{}}"'
    ours.apply(file(text.format(0, 1)))
    client.retain(name, 1)
    with pytest.raises(WeightlineError, match=f"nothing was changed.* warm {name}:0"):
        ours.apply(file(text.format(1, 0)))
    assert client.get_deployment("ours/a").version == f"{name}:0"
    client.warm(f"{name}:0", 1, keep=True)
    assert [each.hands_over for each in ours.apply(file(text.format(1, 0)))] == [(), (f"{name}:1",)]


def test_a_quota_hastens_no_deletion_that_exposes_a_version(client, team, file):
    ours, name = team
    entry = '[deployments."ours/{}"]\nruntime = "pin"\ndrain_s = 0\nreplicas = 1\nversion = "{}"\n'
    ours.apply(file(entry.format("a", f"{name}:0") + entry.format("b", "m:1")), wait=True)
    client.retain(name, 1)
    with pytest.raises(WeightlineError, match="ours/a must stay"):
        ours.apply(path := file(entry.format("b", f"{name}:0") + "gpus = 2"), prune=True)
    ours.wait_for_deployment(ours.update_deployment("ours/a", replicas=0), PATIENCE_S)
    ours.apply(path, prune=True)
    assert [(each.name, each.version) for each in client.deployments()] == [("ours/b", f"{name}:0")]

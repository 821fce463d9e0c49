"""Versions in parts on a real cluster: what each machine gets, and what moves."""

from pathlib import Path

import pytest

from tests.support.clusters.local import (
    eventually,
    run_replicas,
    sha256_of_files,
    weightline,
    weightline_json,
    write_model,
)
from weightline.client import Client
from weightline.lab.cluster import LocalCluster
from weightline.lab.disks import flip_byte
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import StartView

MB = 1_000_000
SIZES = {"notes.txt": 100, "common.dat": 4 * MB} | {f"ranks/w-{rank}.dat": 2 * MB for rank in range(3)}
PATTERN = "w-{rank}.dat"


@pytest.fixture(scope="module")
def cluster(shared_up):
    return shared_up(machines=6, racks=1)


@pytest.fixture
def client(cluster):
    with cluster.client() as client:
        yield client
        stop_all(client)


def stop_all(client: Client) -> None:
    if live := [start.id for start in client.starts(state="live")]:
        client.stop(live)
    eventually(lambda: all(each.state == "ready" and not each.starts for each in client.machines()))


def save(cluster: LocalCluster, version: str) -> Path:
    source = write_model(cluster.layout.root / "sources" / version, SIZES, version)
    weightline_json("publish", version, source, "--part", PATTERN, "--gpus=8", "--warm=0", cluster=cluster)
    return source


def check_parts(replicas: list[StartView], source: Path) -> None:
    files = sha256_of_files(source)
    for member in (member for replica in replicas for member in replica.members):
        own = ("notes.txt", "common.dat", f"ranks/w-{member.rank}.dat")
        eventually(lambda member=member: not Path(member.model_dir).is_symlink())
        assert sha256_of_files(member.model_dir) == {path: files[path] for path in own}


def test_each_member_has_only_its_part_which_is_repaired_and_purged_like_any_copy(cluster, client):
    source = save(cluster, "big:1")
    replicas = run_replicas(cluster, "big:1", 2)
    check_parts(replicas, source)
    eventually(lambda: sum(copy.custody for copy in client.copies(version="big:1")) == 6)
    listed = weightline_json("copies", "big:1", cluster=cluster)["items"]
    seats = {("big:1", member.machine, member.rank) for replica in replicas for member in replica.members}
    assert {(copy["version"], copy["machine"], copy["part"]) for copy in listed} == seats
    assert weightline("copies", cluster=cluster).stdout.split("\n")[0].endswith("PART")
    version = client.get_version("big:1")
    assert (version.machines, version.copies, version.part_copies) == (3, 2, (2, 2, 2))

    stop_all(client)
    rotten = replicas[0].members[1]
    flip_byte(f"{rotten.model_dir}/ranks/w-1.dat")
    found = {each.machine: each.damaged for each in client.verify(version="big:1")}
    assert len(found) == 6 and {name: d for name, d in found.items() if d} == {rotten.machine: ("big:1~1",)}
    check_parts(run_replicas(cluster, "big:1", 2), source)

    stop_all(client)
    client.retire("big:1")
    client.purge("big:1")
    eventually(lambda: not any(Path(copy["path"]).exists() for copy in listed))


def test_a_whole_copy_feeds_every_part_while_the_origin_is_away(cluster, client):
    source = save(cluster, "fed:1")
    (whole,) = run_replicas(cluster, "fed:1", machines=1)
    eventually(lambda: any(copy.synced for copy in client.copies(version="fed:1", machine=whole.machine)))
    assert sha256_of_files(whole.model_dir) == sha256_of_files(source)
    stop_all(client)
    cluster.fault("pause", "origin")
    try:
        check_parts(run_replicas(cluster, "fed:1", 2), source)
    finally:
        cluster.fault("resume", "origin")


def test_parts_feed_a_whole_copy_while_the_origin_is_away(cluster, client):
    source = save(cluster, "gathered:1")
    (group,) = run_replicas(cluster, "gathered:1")
    eventually(lambda: client.get_version("gathered:1").copies)
    stop_all(client)
    part = group.members[1]
    cluster.fault("pause", "origin")
    try:
        (whole,) = run_replicas(cluster, "gathered:1", machines=1, machine=part.machine)
    finally:
        cluster.fault("resume", "origin")
    eventually(lambda: not Path(whole.model_dir).is_symlink())
    assert sha256_of_files(whole.model_dir) == sha256_of_files(source)
    for path in ("common.dat", "ranks/w-1.dat"):
        assert Path(whole.model_dir, path).samefile(Path(part.model_dir, path))


def test_a_bad_division_takes_no_name_and_a_saved_one_never_changes(cluster, client, tmp_path):
    source = write_model(tmp_path, SIZES, "fixed:1")
    refused = weightline("publish", "fixed:1", source, "--machines=4", "--part", PATTERN, cluster=cluster)
    assert refused.returncode and "rank 3 no files" in refused.stderr
    planned = weightline("publish", "fixed:1", source, "--part", PATTERN, "--dry-run", cluster=cluster)
    assert "; part 2" in planned.stdout and "spans 3 machines" in planned.stdout
    save(cluster, "fixed:1")
    saved = client.publish("fixed:1", source, repair=True)
    assert saved.parts == tuple((f"ranks/w-{rank}.dat",) for rank in range(3))
    for other in (
        {"parts": {0: "w-[01].dat", 1: "w-2.dat"}},
        {"machines": 2},
        {"machines": 3, "whole": True},
    ):
        with pytest.raises(WeightlineError) as refusal:
            client.publish("fixed:1", source, **other)
        assert refusal.value.reason.code is Code.VERSION_CONFLICT
    files = [(file.path, file.bytes, file.sha256) for file in saved.files]
    for parts in ([["common.dat"], []], [["common.dat"], ["absent"]], [["common.dat"]]):
        with pytest.raises(WeightlineError) as refusal:
            client.save_version("fixed:2", files, machines=2, parts=parts)
        assert refusal.value.reason.code is Code.BAD_REQUEST
    assert client.save_version("fixed:2", files).machines == 1

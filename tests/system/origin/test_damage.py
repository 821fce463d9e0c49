"""A file that the origin has lost or damaged is noticed, kept on machines, and repaired."""

import asyncio
import os
import time
from pathlib import Path

import pytest

from tests.support.clusters.local import eventually, publish, run_replicas, weightline, weightline_json
from tests.support.origin.stand_in import noise, read_all, save, write_folder
from tests.support.transfer.rig import transfer_rig
from weightline.origin.examiner import Examiner
from weightline.publish.upload import upload
from weightline.records.plans import FetchPlan
from weightline.records.reasons import Code, WeightlineError

WEIGHTS = noise(3_000_000)


def rot(path: Path) -> None:
    """In the middle, where a record has its chunk list."""
    content, at = path.read_bytes(), path.stat().st_size // 2
    path.write_bytes(content[:at] + b"rot" + content[at + 3 :])


HARMS = {
    "removed": Path.unlink,
    "cut": lambda path: path.write_bytes(path.read_bytes()[:-1]),
    "rotten": rot,
}


def stored(cluster, content: bytes) -> Path:
    """The lists under catalogs/ are left out, since they come and go."""
    objects = (cluster.layout.disk("origin") / "objects").glob("v1,[!c]*")
    (found,) = (path for path in objects if path.read_bytes() == content)
    return found


def age(objects) -> None:
    """Dates at the origin are whole seconds, and a test takes less.

    All get one date, since a small file's bytes may land in the second after its record.
    """
    earlier = time.time() - 10
    for path in objects:
        os.utime(path, (earlier, earlier))


def notices(cluster) -> str:
    return " ".join(weightline_json("status", cluster=cluster)["notices"])


def holders(client, version: str) -> set[str]:
    return {copy.machine for copy in client.copies(version=version)}


@pytest.mark.parametrize("size", [1000, 20_000_000])
@pytest.mark.parametrize("harm", HARMS)
async def test_damage_is_a_fact_about_a_file_until_it_is_proved_sound(origin, tmp_path, size, harm):
    writer, files = origin.writer(), {"w": noise(size), "other": b"other"}
    manifest = await save(writer, "m:1", write_folder(tmp_path / "m", files))
    hashes = [file.sha256 for file in manifest.files]

    async def damaged(read=()) -> list[str]:
        examiner = Examiner(writer.bucket, writer.copies)
        return [each.path for each in await examiner.damage_in(manifest.files, read)]

    assert await damaged(hashes) == []
    HARMS[harm](path := origin.holding(files["w"]))
    assert await damaged(hashes if harm == "rotten" else ()) == ["w"]
    assert await damaged() == ["w"]
    with pytest.raises(WeightlineError, match="no file with the SHA-256 of 'v'"):
        await writer.complete_manifest("m:2", [("v", size, hashes[1])])
    if path.exists() or size > 1000:
        path.write_bytes(bytes(size))
        assert await damaged() == ["w"]
        path.write_bytes(files["w"])
        assert await damaged() == []
        HARMS[harm](path)
    await upload(write_folder(tmp_path / "n", {"v": files["w"]}), writer)
    assert await damaged() == []
    assert await read_all(origin.reader(), manifest.files) == files


@pytest.mark.parametrize(("size", "kind"), [(1000, "files"), (3_000_000, "data"), (3_000_000, "files")])
@pytest.mark.parametrize("harm", HARMS)
async def test_a_close_look_finds_any_object_that_was_written_again(origin, tmp_path, size, kind, harm):
    manifest = await save(origin.writer(), "m:1", write_folder(tmp_path / "m", {"w": noise(size)}))
    reader = origin.reader()

    async def is_damaged() -> bool:
        examiner = Examiner(reader.bucket, reader.copies, may_mark=False)
        return bool(await examiner.damage_in(manifest.files, closely=True))

    assert not await is_damaged()
    assert await asyncio.to_thread(origin.counter, "sent") < 2000
    (path,) = origin.objects(kind)
    right = path.read_bytes()
    path.write_bytes(right)
    assert not await is_damaged()
    HARMS[harm](path)
    assert await is_damaged()


@pytest.mark.parametrize("harm", ["removed", "rotten"])
def test_a_last_copy_is_not_evicted_although_nobody_has_seen_the_damage(up, tmp_path, harm):
    cluster = up(machines=1, disk_bytes=32_000_000)
    weights = {name: noise(12_000_000, name) for name in ("lost:1", "sound:1", "new:1")}
    with cluster.client() as client:
        for name, content in weights.items():
            client.publish(name, write_folder(tmp_path / name, {"w": content}), warm=0)
        for name in ("lost:1", "sound:1"):
            (start,) = run_replicas(cluster, name)
            client.stop(start.id)
            eventually(lambda: client.get_start(start.id).state == "stopped")  # noqa: B023
        age((cluster.layout.disk("origin") / "objects").glob("v1,[!c]*"))
        HARMS[harm](stored(cluster, weights["lost:1"]))
        run_replicas(cluster, "new:1")
        eventually(lambda: {copy.version for copy in client.copies()} == {"lost:1", "new:1"})
        eventually(lambda: "'w' of lost:1" in notices(cluster))


def test_a_start_says_so_while_a_last_copy_waits_for_an_origin_that_is_away(up):
    cluster = up(machines=1, disk_bytes=32_000_000, memory_bytes=0)
    publish(cluster, "old:1", 20_000_000, warm=1)
    publish(cluster, "new:1", 20_000_000, warm=0)
    with cluster.client() as client:
        eventually(lambda: holders(client, "old:1"))
        cluster.fault("pause", "origin")
        (start,) = client.start("new:1")
        eventually(lambda: (reason := client.get_start(start.id).reason) and reason.cause == "last_copy")
        assert holders(client, "old:1")
        cluster.fault("resume", "origin")
        eventually(lambda: client.get_start(start.id).state == "running")


async def test_a_machine_that_met_rot_finds_the_repair_at_once(tmp_path, monkeypatch):
    monkeypatch.setattr("weightline.origin.store._REMEMBER_S", 3600.0)
    async with transfer_rig(tmp_path) as rig:
        model, machine = await rig.publish({"w": WEIGHTS}), await rig.machine()
        HARMS["rotten"](rig.origin.holding(WEIGHTS))
        with pytest.raises(WeightlineError, match="changed at the origin"):
            await machine.fetch(model, FetchPlan()).wait()
        await upload(write_folder(tmp_path / "again", {"w": WEIGHTS}), rig.origin.writer(), repair=True)
        await machine.get(model, FetchPlan())


def test_the_audit_finds_a_lost_file_and_machines_keep_it_until_it_is_repaired(up, tmp_path):
    cluster = up(machines=4)
    with cluster.client() as client:
        for tag in "12":
            client.publish(
                f"m:{tag}", write_folder(tmp_path / tag, {"w": WEIGHTS, "c": tag.encode()}), warm=0
            )
        client.warm("m:1", 1)
        (first,) = eventually(lambda: holders(client, "m:1"))
        stored(cluster, WEIGHTS).unlink()
        eventually(lambda: all(version.origin_broken for version in client.versions()))
        assert "'w' of m:1; to repair it, run `weightline publish m:1 SOURCE`" in notices(cluster)
        weightline_json("drain", first, cluster=cluster)
        eventually(lambda: len(holders(client, "m:1") - {first}) == 3)
        copy = next(copy for copy in client.copies(version="m:1") if copy.machine != first)
        assert not client.publish("m:1", copy.path).origin_broken
        eventually(lambda: not notices(cluster))
    assert len(run_replicas(cluster, "m:2")) == 1


def test_verify_reads_the_origin_and_only_a_repair_clears_its_finding(up, tmp_path):
    cluster = up(machines=1)
    source = write_folder(tmp_path / "m", {"w": WEIGHTS})
    with cluster.client() as client:
        saved = client.publish("m:1", source, warm=0)
        run_replicas(cluster, "m:1")
        assert [each.machine for each in client.verify()] == ["m0"]
        HARMS["rotten"](stored(cluster, WEIGHTS))
        result = weightline("verify", cluster=cluster)
        assert result.returncode and "lost or damaged 'w' of m:1" in result.stderr
        for name in ("m:1", "m:2"):
            with pytest.raises(WeightlineError) as refusal:
                client.save_version(name, [(file.path, file.bytes, file.sha256) for file in saved.files])
            assert refusal.value.reason.code is Code.CONFLICT
        assert client.get_version("m:1").origin_broken
        assert not client.publish("m:1", source).origin_broken
        assert stored(cluster, WEIGHTS)
        assert weightline("verify", cluster=cluster).returncode == 0


def test_a_new_version_is_not_saved_on_a_file_that_an_agent_found_rotten(up, tmp_path):
    cluster = up(machines=1)
    with cluster.client() as client:
        client.publish("m:1", write_folder(tmp_path / "1", {"w": WEIGHTS, "c": b"1"}), warm=0)
        HARMS["rotten"](stored(cluster, WEIGHTS))
        assert "changed at the origin" in weightline("start", "m:1", cluster=cluster).stderr
        client.publish("m:2", write_folder(tmp_path / "2", {"v": WEIGHTS, "c": b"2"}), warm=0)
        assert len(run_replicas(cluster, "m:2")) == 1
        eventually(lambda: not client.get_version("m:1").origin_broken)


def test_forget_looks_at_the_origin_before_it_gives_up_a_last_copy(up, tmp_path):
    cluster = up(machines=1)
    with cluster.client() as client:
        client.publish("m:1", write_folder(tmp_path / "m", {"w": WEIGHTS}), warm=1)
        eventually(lambda: holders(client, "m:1"))
        stored(cluster, WEIGHTS).unlink()
        result = weightline("forget", "m0", cluster=cluster)
        assert result.returncode and "m:1" in result.stderr
        assert holders(client, "m:1") == {"m0"}

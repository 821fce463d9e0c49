"""A real S3 server as a source and as the origin."""

import asyncio
import json
import secrets
from pathlib import Path

import pytest
from msgspec.structs import replace
from obstore.store import from_url

from tests.support.clusters.local import (
    eventually,
    publish,
    run_replicas,
    sha256_of_files,
    weightline,
    weightline_json,
)
from tests.support.origin.stand_in import noise, read_all, save, write_folder
from weightline.common import config
from weightline.common.config import AgentConfig, ControllerConfig, OriginAccess
from weightline.net.network import HOST_NETWORK
from weightline.origin.store import Origin
from weightline.origin.tasks import in_parallel
from weightline.publish.sources.bucket_requests import list_any_keys
from weightline.publish.sources.objects import Objects
from weightline.publish.upload import upload
from weightline.records.reasons import Code, WeightlineError

MIB = 1024 * 1024


@pytest.fixture
def bucket(s3):
    s3.make_bucket(name := f"b{secrets.token_hex(6)}")
    return name


@pytest.fixture
def versioned(s3):
    s3.make_bucket(name := f"v{secrets.token_hex(6)}", versioned=True)
    return name


async def test_a_prefix_is_a_folder_and_names_are_unchanged(s3, bucket, origin):
    names = ["a.bin", "sub/model.bin", "x y+z.json", "50%25 #1?.txt", "modèle[1].txt"]
    files = {name: noise(500, name) for name in names}
    for name, content in files.items():
        s3.put(f"{bucket}/model/{name}", content)
    s3.put(f"{bucket}/model-v2/a.bin", b"another model")
    for prefix in ("model", "model/"):
        assert (
            await read_all(origin.reader(), await upload(f"s3://{bucket}/{prefix}", origin.writer())) == files
        )
    alone = await upload(f"s3://{bucket}/model/x y+z.json", origin.writer())
    assert [file.path for file in alone] == ["x y+z.json"]


async def test_markers_are_skipped_and_every_page_is_read(s3, bucket, origin):
    files = {f"sub/{n}.txt": b"%d" % n for n in range(1001)} | {"empty": b""}
    objects = {"": b"", "sub/": b"", "hollow/": b""} | files
    await in_parallel(
        lambda key: asyncio.to_thread(s3.put, f"{bucket}/model/{key}", objects[key]), objects, 8
    )
    entries = await upload(f"s3://{bucket}/model", origin.writer())
    assert {file.path: file.bytes for file in entries} == {path: len(data) for path, data in files.items()}


async def test_a_source_that_cannot_be_read_is_refused_with_the_cause(s3, bucket, origin, monkeypatch):
    s3.put(f"{bucket}/model/a", b"a")
    for url, cause in [(f"s3://{bucket}/mod", "holds no files"), ("s3://no-such-bucket/m", "404")]:
        with pytest.raises(WeightlineError, match=cause) as refusal:
            await upload(url, origin.writer())
        assert refusal.value.reason.code is Code.BAD_SOURCE
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    with pytest.raises(WeightlineError, match="403"):
        await upload(f"s3://{bucket}/model", origin.writer())


async def test_an_object_overwritten_between_reads_is_never_mixed(s3, bucket, origin, monkeypatch):
    s3.put(f"{bucket}/m/w", noise(20 * MIB))
    read = Objects.read

    async def overwrite_after_the_first_part(self, file, start, end):
        if start > 0:
            await overwritten.wait()
        data = await read(self, file, start, end)
        s3.put(f"{bucket}/m/w", noise(20 * MIB, "new"))
        overwritten.set()
        return data

    overwritten = asyncio.Event()
    monkeypatch.setattr(Objects, "read", overwrite_after_the_first_part)
    with pytest.raises(WeightlineError, match="'w' changed while"):
        await upload(f"s3://{bucket}/m", origin.writer())
    assert origin.objects() == origin.drafts() == []


async def test_a_second_publish_reads_only_what_changed(s3, bucket, origin, monkeypatch):
    files = {"same.dat": noise(12 * MIB), "changes": noise(3 * MIB)}
    for name, content in files.items():
        await from_url(f"s3://{bucket}", client_options={"allow_http": True}).put_async(f"m/{name}", content)
    assert (
        "-"
        in (await from_url(f"s3://{bucket}", client_options={"allow_http": True}).head_async("m/same.dat"))[
            "e_tag"
        ]
    )
    first = await upload(f"s3://{bucket}/m", origin.writer())
    s3.put(f"{bucket}/m/changes", noise(3 * MIB, "new"))
    read, paths = Objects.read, set()
    monkeypatch.setattr(
        Objects, "read", lambda self, file, *span: paths.add(file.path) or read(self, file, *span)
    )
    second = await upload(f"s3://{bucket}/m", origin.writer())
    assert paths == {"changes"}
    assert await read_all(origin.reader(), first) == files
    assert await read_all(origin.reader(), second) == files | {"changes": noise(3 * MIB, "new")}


async def test_a_bucket_is_an_origin(s3, bucket, tmp_path):
    access = OriginAccess(url=f"s3://{bucket}/cluster", options=s3.options)
    writer = Origin(access)
    files = {"big": noise(20 * MIB), "middling": noise(MIB), "empty": b""}
    files |= {f"tiny/{n}": b"%d" % n for n in range(100)}
    first = await save(writer, "org/m:1", write_folder(tmp_path / "1", files))
    second = await save(writer, "org/m:2", write_folder(tmp_path / "2", {"big": files["big"], "new": b"new"}))
    assert await read_all(Origin(access, HOST_NETWORK), first.files) == files
    with pytest.raises(WeightlineError, match="other bytes"):
        await save(writer, "org/m:1", str(tmp_path / "2"))
    assert await writer.purge(first, [second]) == first.bytes - 20 * MIB
    assert await read_all(writer, second.files) == {"big": files["big"], "new": b"new"}
    assert await writer.purge(second, []) == second.bytes
    assert {key.split("/")[1] for key in await writer.bucket.sizes("v1")} == {"versions"}


async def test_in_place_copies_nothing_and_outlives_an_overwrite(s3, versioned, origin, monkeypatch):
    files = {"w 1.dat": noise(20 * MIB), "config.json": b"{}"}
    for name, content in files.items():
        s3.put(f"{versioned}/m/{name}", content)
    manifest = await save(origin.writer(), "m:1", f"s3://{versioned}/m", in_place=True)
    assert sum(path.stat().st_size for path in origin.objects()) < 100_000
    s3.put(f"{versioned}/m/w 1.dat", noise(20 * MIB, "new"))
    with monkeypatch.context() as agent:
        agent.setenv("AWS_ENDPOINT_URL", origin.url)  # The link says where the bucket is.
        assert await read_all(origin.reader(), manifest.files) == files
    assert await origin.writer().purge(manifest, []) == 2
    later = await upload(f"s3://{versioned}/m", origin.writer(), in_place=True)
    assert (await read_all(origin.reader(), later))["w 1.dat"] == noise(20 * MIB, "new")


async def test_an_ordinary_publish_does_not_lean_on_files_in_place(s3, versioned, origin):
    s3.put(f"{versioned}/m/w", noise(2 * MIB))
    await save(origin.writer(), "m:1", f"s3://{versioned}/m", in_place=True)
    await save(origin.writer(), "m:2", f"s3://{versioned}/m")
    assert origin.holding(noise(2 * MIB))


async def test_in_place_needs_version_ids(s3, bucket, origin, tmp_path):
    s3.put(f"{bucket}/m/w", noise(2 * MIB))
    with pytest.raises(WeightlineError, match="no version id"):
        await upload(f"s3://{bucket}/m", origin.writer(), in_place=True)
    with pytest.raises(WeightlineError, match="needs an s3://"):
        await upload(write_folder(tmp_path / "m", {"w": b"w"}), origin.writer(), in_place=True)
    assert origin.objects() == []


async def test_a_prefix_is_taken_as_typed(s3, bucket, origin):
    s3.put(f"{bucket}/run #1 [é] 50%25/w", b"w")
    entries = await upload(f"s3://{bucket}/run #1 [é] 50%25", origin.writer())
    assert await read_all(origin.reader(), entries) == {"w": b"w"}
    with pytest.raises(WeightlineError, match="cannot use"):
        await upload(f"s3://{bucket}/a//b", origin.writer())


def test_agents_fetch_a_version_that_was_published_in_place(s3, versioned, up, tmp_path):
    s3.put(f"{versioned}/m/w", noise(20 * MIB))
    cluster = up(machines=2)
    weightline_json("publish", "m:1", f"s3://{versioned}/m", "--in-place", "--warm", 0, cluster=cluster)
    s3.put(f"{versioned}/m/w", b"overwritten")
    run_replicas(cluster, "m:1", 2, gpus=8)
    copies = weightline_json("copies", cluster=cluster)["items"]
    assert [Path(copy["path"], "w").read_bytes() == noise(20 * MIB) for copy in copies] == [True, True]
    weightline_json("pull", "m:1", tmp_path / "pulled", cluster=cluster)
    assert (tmp_path / "pulled" / "w").read_bytes() == noise(20 * MIB)


def test_a_cluster_runs_on_a_bucket_by_a_change_of_url(s3, bucket, up):
    cluster = up(machines=1)
    access = OriginAccess(url=f"s3://{bucket}/weights", options=s3.options)
    nodes = {"c0": ControllerConfig, "c1": ControllerConfig, "c2": ControllerConfig, "m0": AgentConfig}
    cluster.fault("kill", "origin", *nodes)
    for name, kind in nodes.items():
        path = cluster.layout.config(name)
        config.save(path, replace(config.load(path, kind), origin=access))
    described = json.loads(cluster.layout.cluster_file.read_text())
    cluster.layout.cluster_file.write_text(json.dumps(described | {"origin": access.url}))
    cluster.fault("restart", *nodes)
    eventually(lambda: '"ready"' in weightline("machines", "--json", cluster=cluster).stdout)
    source = publish(cluster, "m:1", 30_000_000, warm=0)
    run_replicas(cluster, "m:1")
    (copy,) = weightline_json("copies", cluster=cluster)["items"]
    assert sha256_of_files(copy["path"]) == sha256_of_files(source)


async def test_a_listing_of_our_own_is_signed_rightly(s3, bucket, monkeypatch):
    s3.put(f"{bucket}/m é/a b+c", b"abc")
    access = OriginAccess(url=f"s3://{bucket}")
    listed = await list_any_keys(access, "m é/")
    assert [(meta["path"], meta["size"]) for meta in listed] == [("m é/a b+c", 3)]
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    with pytest.raises(WeightlineError, match="403"):
        await list_any_keys(access, "m é/")

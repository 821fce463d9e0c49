"""`--accept` waives one finding, `--check` can refuse a publish, and `--dry-run` saves nothing."""

import json
import os
import shlex
import sys
import tempfile
from pathlib import Path
from unittest.mock import Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tests.support.clusters.local import weightline
from tests.support.origin.stand_in import noise, write_folder
from tests.support.publish.model_files import index, safetensors
from tests.support.publish.publishing import check, published
from weightline.publish import checking
from weightline.publish.plan import Incomplete
from weightline.publish.upload import upload
from weightline.records.reasons import Code, WeightlineError

MODEL = {"m.safetensors.index.json": index(a="1.safetensors"), "1.safetensors": safetensors("a")}


@pytest.mark.parametrize("typed", ["a-2-of-2.bin", "./a-2-of-2.bin", "{source}/a-2-of-2.bin", "a-1-of-2.bin"])
async def test_accepting_one_finding_leaves_the_others(tmp_path, typed, caplog):
    accept = [typed.format(source=tmp_path), "*.bin"]
    with pytest.raises(Incomplete) as refusal:
        await check(tmp_path, {"a-1-of-2.bin": b"x", "b-1-of-2.bin": b"x"}, accept=accept)
    assert [finding.lacks for finding in refusal.value.plan.findings] == ["b-2-of-2.bin"]
    assert "No finding is about --accept '*.bin'" in caplog.text
    assert len((await check(tmp_path, {}, accept=[*accept, "b-2-of-2.bin"])).accepted) == 2


async def test_an_unused_entry_of_an_index_can_be_accepted_but_damage_cannot(tmp_path):
    files = MODEL | {"m.safetensors.index.json": index(a="1.safetensors", unused="1.safetensors")}
    await check(tmp_path, files, allow_incomplete=True)
    await check(tmp_path, files, accept="m.safetensors.index.json")
    with pytest.raises(WeightlineError, match="cut short"):
        await check(tmp_path, {"1.safetensors": safetensors("a")[:-1]}, accept="1.safetensors")


@pytest.mark.parametrize("kind", ["folder", "bucket", "image"])
async def test_a_check_sees_just_the_versions_files_before_any_upload(origin, bucket, images, tmp_path, kind):
    taken = {"sub/big": noise(9_000_000), "w": b"w"} | ({} if kind == "bucket" else {"empty": b""})
    files = taken | {".env": b"secret", "log": b"x"}
    bucket.objects |= (inside := {f"models/{path}": content for path, content in files.items()})
    sources = {
        "folder": write_folder(tmp_path / "m", files),
        "bucket": "s3://b/models",
        "image": images.of(inside),
    }
    compare = f"diff -r {{model_dir}} {shlex.quote(write_folder(tmp_path / 'taken', taken))}"
    with pytest.raises(WeightlineError, match="--check exited with status 1"):
        await upload(sources[kind], origin.writer(), check=compare)
    assert origin.objects() == []
    assert await published(origin, sources[kind], check=compare, exclude="log") == taken


@pytest.mark.parametrize("place", ["beside TMPDIR", "on another file system", "with no hard links"])
async def test_a_check_gets_ordinary_files_and_leaves_nothing(origin, tmp_path, monkeypatch, place):
    if place == "with no hard links":
        monkeypatch.setattr(
            checking, "os", Mock(wraps=os, environ=os.environ, link=Mock(side_effect=OSError))
        )
    with tempfile.TemporaryDirectory(dir="/dev/shm" if "another" in place else tmp_path) as folder:
        source = write_folder(Path(folder), {"w": b"weights"})
        Path(source, "link").symlink_to("w")
        command = 'cd {model_dir}; test -z "$(find . -type l)" -a "$(cat link)" = weights'
        command += " -a w -ef link" * (place != "with no hard links")
        assert await published(origin, source, check=command) == {"w": b"weights", "link": b"weights"}
        assert sorted(os.listdir(source)) == ["link", "w"] and Path(source, "w").stat().st_nlink == 1


async def test_bytes_that_change_after_the_check_are_not_saved(origin, tmp_path):
    source = write_folder(tmp_path / "m", {"w": b"1"})
    with pytest.raises(WeightlineError, match="changed while"):
        await upload(source, origin.writer(), check='printf 22 > "$WEIGHTLINE_MODEL_DIR/w"')

    async def handle(_):
        return web.Response(body=b"2" if (tmp_path / "checked").exists() else b"1")

    async with RawTestServer(handle) as server:
        with pytest.raises(WeightlineError, match="should have the SHA-256"):
            await upload(
                str(server.make_url("/w")), origin.writer(), check=["touch", str(tmp_path / "checked")]
            )


def test_neither_a_failed_check_nor_a_dry_run_takes_the_name(cluster, tmp_path):
    source = write_folder(tmp_path / "m", MODEL | {"notes": b"x"})
    words = ("publish", "tried:1", source, "--warm", 0)
    for command, cause in (("echo no such layer; exit 3", "no such layer"), ("", "needs a command")):
        failed = weightline(*words, "--check", command, cluster=cluster)
        assert failed.returncode == 1 and cause in failed.stderr and not failed.stdout
    plan = json.loads(weightline(*words, "--dry-run", "--json", "--check", "echo ok", cluster=cluster).stdout)
    assert plan["files"][0]["evidence"] == ["header", "shard index", "check"]
    write_folder(tmp_path / "m", {"a.bin.part": b"x", "b.bin.part": b"x"})
    told = weightline(*words, "--dry-run", "--accept", "a.bin.part", cluster=cluster)
    assert told.returncode == 1
    assert all(said in told.stdout for said in ("unproved", "Accepted: a.bin.part", "Finding: b.bin.part"))
    with cluster.client() as client:
        other = write_folder(tmp_path / "other", {"w": b"w"})
        assert not client.publish("tried:1", other, dry_run=True).is_saved
        loader = [Path(sys.executable), "-c", "open('{model_dir}/w')"]
        client.publish("tried:1", other, warm=0, check=loader, accept=[Path(other, "w")])
        assert client.publish("tried:1", other, dry_run=True).is_saved
        with pytest.raises(WeightlineError) as refusal:
            client.publish("tried:1", write_folder(tmp_path / "other", {"w": b"v"}), dry_run=True)
        assert refusal.value.reason.code is Code.VERSION_CONFLICT


def test_a_dry_run_refuses_the_terms_that_a_publish_would(cluster, tmp_path):
    source = write_folder(tmp_path / "m", {"w": b"terms"})
    with cluster.client() as client:
        client.publish("terms:1", source, warm=0)
        for version, terms in (
            ("terms:2", {"only_in": "eu,us"}),
            ("terms:2", {"only_in": "eu"}),
            ("terms:1", {"machines": 2}),
        ):
            said = []
            for dry_run in (True, False):
                with pytest.raises(WeightlineError) as refusal:
                    client.publish(version, source, dry_run=dry_run, **terms)
                said.append(refusal.value.reason)
            assert said[0] == said[1]


def test_a_repair_needs_none_of_the_versions_terms(cluster, tmp_path):
    old = noise(3_000_000)
    source = write_folder(tmp_path / "2", {"w": old + b"2"})
    with cluster.client() as client:
        client.publish("mended:1", write_folder(tmp_path / "1", {"w": old}), warm=0)
        client.publish("mended:2", source, warm=0, base="mended:1", in_memory=True)
        assert client.publish("mended:2", source, repair=True).in_memory

"""A directory that release 0.3.0 wrote is taken over with nothing fetched again."""

import json
import os
import shutil
from pathlib import Path

import pytest

from tests.support.clusters.local import eventually, sha256_of_files, write_model
from tests.support.clusters.real import real_cluster
from tests.support.clusters.releases import build, end_servers
from weightline.agent.store.directory import Directory
from weightline.common.chunks import chunk_bytes_for, digest_of, hash_chunks
from weightline.lab.disks import used_bytes

SHARED = {"weights": 3_000_000, "sub/licence": 2000}


def test_copies_and_an_unfinished_fetch_carry_over(tmp_path: Path) -> None:
    with real_cluster(controllers=1, release=build("0.3.0", tmp_path)) as cluster:
        cluster.join("gpu1", gpus=8)
        cluster.await_ready("gpu1")
        store, sources = cluster.root / "gpu1/store", {}

        def start(version: str) -> dict:
            (started,) = json.loads(cluster.run("start", version, "--json"))["items"]
            assert sha256_of_files(started["model_dir"]) == sha256_of_files(sources[version])
            return started

        for version, own in (("served:1", "a"), ("idle:1", "b"), ("onnx:1", "model.onnx"), ("cold:1", "c")):
            source = sources[version] = write_model(cluster.root / own, SHARED | {own: 100_000})
            shutil.copy(source / own, source / "again")
            (source / "serve.sh").write_text("#!/bin/sh\n")
            cluster.run("publish", version, source, "--warm", 0, "--include", "*")
        served = Path(start("served:1")["model_dir"])
        cluster.run("stop", start("idle:1")["id"], start("onnx:1")["id"])
        with cluster.client() as client:
            eventually(lambda: [each.state for each in client.starts()].count("stopped") == 2)
        inodes = {path: path.stat().st_ino for path in served.rglob("*")}
        end_servers(cluster)
        size = used_bytes(store)
        cluster.stop("gpu1")
        # As an interrupted fetch leaves it. With the origin stopped, these are the only bytes to be had.
        unfinished = (sources["cold:1"] / "c").read_bytes()
        digest = digest_of(hash_chunks(unfinished, chunk_bytes_for(len(unfinished))))
        (store / "blobs" / digest).write_bytes(unfinished)
        cluster.stop("origin")

        cluster.release = None
        cluster.start("agent", "gpu1")
        eventually(lambda: cluster.log("gpu1").count("connected to the controller") > 1)
        cluster.await_ready("gpu1")
        assert (store / "format-2").exists() and not {"format-1", "blobs"} & {*os.listdir(store)}
        assert used_bytes(store) <= size + len(unfinished) + 4096
        copies = {version: Path(start(version)["model_dir"]) for version in sources}
        assert {path.stat().st_nlink for path in copies["onnx:1"].rglob("*") if path.is_file()} == {1}
        assert all(os.access(copy / "serve.sh", os.X_OK) for copy in copies.values())
        assert {path: path.stat().st_ino for path in served.rglob("*")} == inodes
        with cluster.client() as client:
            assert client.get_machine("gpu1").fetched_bytes == 0


@pytest.mark.parametrize("marker", ["format-1", "format-2"])
def test_a_migration_that_was_cut_short_is_finished(tmp_path: Path, marker: str) -> None:
    write_model(
        tmp_path,
        {
            marker: 0,
            "migrating-from-format-1": 0,
            "blobs/linked": 10,
            "blobs/partial": 10,
            "copies/m@1/notes": 0,
        },
    )
    os.link(tmp_path / "blobs/linked", tmp_path / "copies/m@1/weights")
    Directory(str(tmp_path))
    left = {"format-2", "copies/m@1/notes", "copies/m@1/weights", "staging/format-1/partial"}
    assert sha256_of_files(tmp_path).keys() == left


@pytest.mark.parametrize("is_new", [False, True])
def test_another_programs_blobs_are_left_alone(tmp_path: Path, is_new: bool) -> None:
    theirs = {"blobs/sha256/0123": 10, f"blobs/{'a' * 64}": 10}
    write_model(tmp_path, theirs | ({} if is_new else {"format-2": 0}))
    Directory(str(tmp_path)).claim()
    assert sha256_of_files(tmp_path).keys() == {"format-2", *theirs}

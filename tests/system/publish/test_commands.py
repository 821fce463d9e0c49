"""`weightline publish` and `purge` on a running cluster."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.clusters.local import (
    run_replicas,
    sha256_of_files,
    weightline,
    weightline_json,
    write_model,
)
from weightline.records.reasons import Code, WeightlineError

SIZES = {"model.safetensors": 10_000_000, "sub/config.json": 50, "other.bin": 2_000_000}


def stored(cluster) -> list[str]:
    """The lists under catalogs/ are left out, since they come and go."""
    return sorted(path.name for path in (cluster.layout.disk("origin") / "objects").glob("v1,[!c]*"))


def test_a_name_takes_its_own_bytes_again_and_no_others(cluster, tmp_path):
    source = write_model(tmp_path / "a", SIZES)
    words = ("publish", "org/m:1", source, "--exclude", "*.bin", "--exclude", "x", "--gpus", 2)
    saved = weightline_json(*words, cluster=cluster)
    expected = {path: sha for path, sha in sha256_of_files(source).items() if path != "other.bin"}
    assert ({file["path"]: file["sha256"] for file in saved["files"]}, saved["gpus"]) == (expected, 2)
    before = stored(cluster)
    assert weightline_json(*words, cluster=cluster)["files"] == saved["files"]
    write_model(source, SIZES, seed=1)
    refused = weightline(*words, cluster=cluster)
    assert refused.returncode != 0
    assert "other bytes" in refused.stderr and refused.stderr.count("\n") == 1
    assert stored(cluster) == before


def test_uploaded_files_can_be_saved_under_another_name_and_outlive_a_purge(cluster, tmp_path):
    source = write_model(tmp_path / "a", SIZES, seed="purge")
    with cluster.client() as client:
        first = client.publish("old:1", source, warm=0)
        kept = [(file.path, file.bytes, file.sha256) for file in first.files if file.path != "other.bin"]
        client.save_version("new:1", kept, warm=0)
        assert "retire it first" in weightline("purge", "old:1", cluster=cluster).stderr
        client.retire("old:1")
        assert weightline_json("purge", "old:1", cluster=cluster)["freed_bytes"] == SIZES["other.bin"]
        before = stored(cluster)
        assert client.publish("old:1", source).purged
        assert stored(cluster) == before
    assert len(run_replicas(cluster, "new:1")) == 1


def test_of_racing_publishes_of_one_name_exactly_one_wins(cluster, tmp_path):
    sources = [write_model(tmp_path / str(n), {"w": 2_000_000}, seed=n) for n in range(6)]
    with cluster.client() as client, ThreadPoolExecutor(6) as threads:
        attempts = [threads.submit(client.publish, "raced:1", source) for source in sources]
        errors = [attempt.exception() for attempt in attempts]
        winner = sources[errors.index(None)]
        assert client.get_version("raced:1").files[0].sha256 == sha256_of_files(winner)["w"]
    codes = [error.reason.code for error in errors if isinstance(error, WeightlineError)]
    assert codes == [Code.VERSION_CONFLICT] * 5


def test_the_command_says_which_hidden_files_it_left_out(cluster, tmp_path):
    source = write_model(tmp_path / "a", {"w": 100, ".env": 20})
    result = weightline("publish", "discreet:1", source, "--json", cluster=cluster)
    assert [file["path"] for file in json.loads(result.stdout)["files"]] == ["w"]
    assert "Left out as hidden: '.env'" in result.stderr
    assert not any(sha256_of_files(source)[".env"] in key for key in stored(cluster))


def test_the_first_publish_fixes_the_empty_folders(cluster, tmp_path):
    source = write_model(tmp_path / "a", {"ensemble/config.pbtxt": 100})
    for folder in ("ensemble/1", "logs", ".hidden"):
        (tmp_path / "a" / folder).mkdir()
    words = ("publish", "hollow:1", source, "--exclude", "logs", "--json")
    assert json.loads(weightline(*words, cluster=cluster).stdout)["folders"] == ["ensemble/1"]
    assert "empty folders" not in weightline(*words, cluster=cluster).stderr
    (tmp_path / "a/ensemble/1").rename(tmp_path / "a/ensemble/2")
    again = weightline(*words, cluster=cluster)
    assert json.loads(again.stdout)["folders"] == ["ensemble/1"]
    assert "so it still has 'ensemble/1'" in again.stderr
    with cluster.client() as client:
        files = [(file.path, file.bytes, file.sha256) for file in client.get_version("hollow:1").files]
        for folder in ("../up", "/", "ensemble", "ensemble/config.pbtxt/1"):
            with pytest.raises(WeightlineError, match="the path"):
                client.save_version("hollow:2", files, folders=[folder])

"""Rolls that keep their processes, from the command line to the servers."""

import json
import urllib.request

import tomli_w

from tests.support.clusters.local import eventually, weightline, weightline_json
from tests.support.servers import engine


def test_a_deployment_takes_release_after_release_in_place(up, tmp_path):
    notes, runtimes, digests = tmp_path / "notes", tmp_path / "runtimes.toml", {}
    runtimes.write_text(tomli_w.dumps({"runtimes": {"engine": engine.runtime(notes, prestart=True)}}))
    cluster = up(machines=2, controllers=1, runtimes=str(runtimes))
    where = "--cluster", cluster.layout.cluster_file

    def answers(name: str = "") -> dict[str, tuple[str, str]]:
        """By start: the version whose bytes its server has, and its process."""
        found = {}
        for start in client.endpoints("chat"):
            with urllib.request.urlopen(f"http://{start.endpoint}/ask/{name}") as response:
                answer = json.load(response)
            assert answer["digest"] == digests[answer["version"]] and (
                name or answer["version"] == start.version
            )
            found[start.id] = answer["version"], answer["process"]
        return found

    def after(*command: object) -> list[str]:
        weightline_json(*command, "--wait", *where)
        now = answers()
        assert {id: process for id, (_, process) in now.items()} == processes
        return sorted(version for version, _ in now.values())

    with cluster.client() as client:
        for version in ("a:1", "a:2", "a:3", "lora:1"):
            (folder := tmp_path / version).mkdir()
            (folder / "weights").write_bytes(content := version.encode() * 10_000)
            client.publish(version, folder, warm=0)
            digests[version] = engine.digest([content])
        limits = "--runtime", "engine", "--max-unavailable", 1, "--drain-seconds", 0.2
        weightline_json("scale", "chat", "--version", "a:1", "--replicas", 3, *limits, "--wait", *where)
        weightline_json("attach", "chat", "tuned=lora:1", "--wait", *where)
        processes = {id: process for id, (_, process) in answers().items()}

        assert after("scale", "chat", "--version", "a:2", "--reload", "--canary", 1) == ["a:1", "a:1", "a:2"]
        assert after("promote", "chat") == ["a:2"] * 3
        assert after("rollback", "chat") == ["a:1"] * 3
        assert [version for version, _ in answers("tuned").values()] == ["lora:1"] * 3
        refused = weightline("scale", "chat", "--version", "a:3", "--gpus", 2, "--reload", *where)
        assert refused.returncode and "also changes `gpus`" in refused.stderr

        (notes / "hold-load").touch()
        client.update_deployment("chat", version="a:3", reload=True)
        eventually(lambda: engine.notes(notes, "load")[-1]["version"] == "a:3", 60)
        between = client.get_start(engine.notes(notes, "load")[-1]["start"])
        assert (between.version, between.next_version, between.reason.cause) == ("a:1", "a:3", "reloading")
        assert between.id not in answers() and client.get_deployment("chat").reloading == 1
        (notes / "hold-load").unlink()
        assert after("scale", "chat") == ["a:3"] * 3
        assert {copy.version for copy in client.copies() if copy.pins} <= {"a:3", "lora:1"}

"""What the bridge shows and finishes when it is restarted, or its token changes."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.support.bridge.running import Edge, request
from tests.support.clusters.local import Up, eventually, publish
from tests.support.servers.adapter_server import write_runtimes


def test_it_shows_only_what_its_token_may_see(up: Up, tmp_path: Path) -> None:
    cluster = up(machines=1, controllers=1, runtimes=write_runtimes(tmp_path))
    client, described = cluster.client(), json.loads(cluster.layout.cluster_file.read_text())
    publish(cluster, "m:1")
    client.set_team("search")
    for name in ("search/chat", "other"):
        client.wait_for_deployment(client.scale(name, "m:1", 1, runtime="plain"))
    teams, revoked = (client.make_token(name, "read", team="search").token for name in ("kept", "revoked"))
    (scaling := tmp_path / "scaling.toml").write_text("deployments.other = {min = 0, max = 1}")

    with Edge(tmp_path, tmp_path / "cluster.json") as edge:

        def use(token: str) -> None:
            edge.cluster_file.write_text(json.dumps(described | {"token": token}))

        def restart(token: str) -> int | None:
            for bridge in edge.bridges:
                bridge.terminate()
                bridge.wait()
            use(token)
            return edge.start_bridge("--scaling", scaling).poll()

        def shown() -> set[str] | None:
            status, body = request(edge.ports["bridge"], "/traefik")
            return set(json.loads(body)["http"]["services"]) if status == 200 else None

        restart(revoked)
        assert eventually(shown) == {"search/chat"}
        targets = json.loads(request(edge.ports["bridge"], "/prometheus")[1])
        assert [each["targets"] for each in targets] == [[client.endpoints("search/chat")[0].endpoint]]
        client.revoke_token("revoked")
        eventually(lambda: shown() is None)
        use(described["token"])
        eventually(lambda: shown() == {"search/chat", "other"})
        (saved,) = tmp_path.glob("bridge-*.json")
        eventually(lambda: "other" in json.loads(saved.read_text())["replicas"])
        use(teams)
        eventually(lambda: shown() == {"search/chat"})
        eventually(lambda: "other" not in json.loads(saved.read_text())["replicas"])
        use(described["token"])
        eventually(lambda: "other" in json.loads(saved.read_text())["replicas"])

        cluster.fault("kill", "c0")
        assert restart(teams) is None and shown() is None
        assert restart(described["token"]) is None and shown() == {"search/chat", "other"}
        assert [bridge.returncode for bridge in edge.bridges[:-1]] == [0, 0]


def test_a_bridge_that_is_stopped_frees_its_ports_and_answers_what_it_holds(up: Up, tmp_path: Path) -> None:
    cluster = up(machines=1, controllers=1, runtimes=write_runtimes(tmp_path))
    client = cluster.client()
    publish(cluster, "m:1")
    client.scale("chat", "m:1", 0, runtime="plain")
    client.manage("cordon", ["m0"])
    (scaling := tmp_path / "scaling.toml").write_text("deployments.chat = {min = 0, max = 1}")

    with ThreadPoolExecutor() as pool, Edge(tmp_path, cluster.layout.cluster_file) as edge:
        old, file = edge.start_bridge("--scaling", scaling), tmp_path / "endpoints/chat.yaml"
        eventually(file.exists)
        port = int(json.loads(file.read_text())["endpoints"][0]["port"])
        eventually(lambda: list(tmp_path.glob("bridge-*.json")))
        held = [pool.submit(request, port, "/")]
        eventually(lambda: client.get_deployment("chat").replicas)
        old.terminate()
        eventually(lambda: request(port, "/health")[0] == 0)
        assert edge.start_bridge("--scaling", scaling).poll() is None and old.poll() is None
        held.append(pool.submit(request, port, "/"))
        client.manage("uncordon", ["m0"])
        assert [json.loads(each.result()[1])["machine"] for each in held] == ["m0", "m0"]
        assert old.wait() == 0

"""Calls that a controller reads late, and callers of one that has no catalog yet."""

import json
import time
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

from tests.support.clusters.local import eventually, publish
from weightline.controller.api.server import ANSWER_WITHIN_S
from weightline.lab.blueprint import Kind


def test_a_late_call_is_refused_and_a_controller_without_the_catalog_names_the_way_on(up):
    cluster = up(machines=1)
    publish(cluster, "m:1")
    headers = {"Authorization": f"Bearer {json.loads(cluster.layout.cluster_file.read_text())['token']}"}
    address = urlsplit(cluster.nodes(Kind.CONTROLLER)[0].url).netloc

    cluster.fault("pause", "c0")
    with closing(HTTPConnection(address)) as connection, closing(HTTPConnection(address)) as slow:
        connection.request("POST", "/v1/starts", json.dumps({"version": "m:1"}), headers)
        time.sleep(1.5)
        # Its body never comes. It is read with time left, and its deadline must count what it has waited.
        slow.request("POST", "/v1/starts", None, headers | {"Content-Length": "10"})
        sent_at = time.monotonic()
        time.sleep(ANSWER_WITHIN_S - 1.3)
        cluster.fault("resume", "c0")
        assert connection.getresponse().status == 429
        assert slow.getresponse().status >= 400 and time.monotonic() - sent_at < 10
    with cluster.client() as client:
        assert list(client.starts()) == []

    def cause() -> str | None:
        with closing(HTTPConnection(address)) as connection:
            connection.request("GET", "/v1/starts", None, headers)
            return json.load(connection.getresponse()).get("reason", {}).get("cause")

    # A folder in the place of the replica's list of revoked certificates keeps its etcd from starting.
    cluster.fault("kill", "c0")
    (revoked,) = cluster.layout.disk("c0").glob("catalog/revoked.crl")
    revoked.unlink()
    revoked.mkdir()
    cluster.fault("restart", "c0")
    eventually(lambda: cause() == "ask_another")

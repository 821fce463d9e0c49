"""What is shown of a version whose holder has been declared dead."""

from tests.support.clusters.api import Http
from tests.support.clusters.local import eventually, publish


def test_a_version_counts_no_copy_on_a_dead_machine(up):
    cluster = up(machines=1, controllers=1)
    publish(cluster, "m:1", warm=1)
    http = Http(cluster)
    eventually(lambda: http("GET", "/v1/versions/m:1").body["copies"] == 1)
    cluster.fault("kill", "m0")
    assert http("POST", "/v1/fleet/declare-dead", {"machines": ["m0"]}).status == 200
    assert http("GET", "/v1/versions/m:1").body["copies"] == 0
    assert [version["copies"] for version in http("GET", "/v1/versions").body["items"]] == [0]

"""A controller that is cut off reports itself, and not a frozen fleet."""

from tests.support.clusters.api import Http
from tests.support.clusters.local import eventually


def test_a_cut_off_controller_leaves_the_fleet_out_of_its_metrics(up):
    cluster = up(machines=1)

    def scrape() -> str:
        reply = Http(cluster)("GET", "/metrics")
        assert reply.status == 200
        return reply.body

    eventually(lambda: "\nweightline_gpus " in scrape())
    cluster.fault("cut", "c0")
    eventually(lambda: "\nweightline_gpus " not in scrape())
    text = scrape()
    assert "\nweightline_catalog_revision " in text and "\nweightline_leader 0" in text
    assert "weightline_deployments_halted" not in text

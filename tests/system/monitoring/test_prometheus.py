"""The shipped Prometheus files, with a real Prometheus that scrapes a real cluster."""

import json
import re
import subprocess
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from urllib.parse import urlencode

import pytest
import yaml

from tests.support.clusters.local import eventually, publish, run_replicas, weightline
from tests.support.downloads import prometheus_programs
from tests.support.paths import REPOSITORY
from tests.support.publish.stores import free_port, serving
from weightline.lab.cluster import LocalCluster

DEPLOY = REPOSITORY / "deploy"
RULES = {
    rule["alert"]: rule for rule in yaml.safe_load((DEPLOY / "alerts.yml").read_text())["groups"][0]["rules"]
}

WAITS = "weightline_start_wait_seconds"
REPLICAS = 'weightline_deployment_replicas{deployment="chat",kind="%s"}'
HEALTHY = {
    "weightline_catalog_revision": "0+100x60",
    'weightline_controllers{state="down"}': "0x60",
    'weightline_machines{state="ready"}': "90x60",
    'weightline_machines{state="silent"}': "1x60",
    'weightline_machines{state="dead"}': "1x60",
    'weightline_starts{state="queued"}': "0x60",
    f'{WAITS}_bucket{{le="600.0"}}': "0+100x60",
    f'{WAITS}_bucket{{le="1200.0"}}': "0+100x60",
    f'{WAITS}_bucket{{le="+Inf"}}': "0+100x60",
    f"{WAITS}_count": "0+100x60",
    'weightline_starts_unserved_total{state="failed"}': "0+1x60",
    REPLICAS % "wanted": "3x60",
    REPLICAS % "serving": "3x60",
    "weightline_catalog_quota_used_ratio": "0.1x60",
    "weightline_deployments_halted": "0x60",
    "weightline_gpus": "100x60",
    "weightline_free_gpus": "30x60",
    'weightline_api_requests_total{status="200"}': "0+100x60",
    'weightline_api_requests_total{status="503"}': "0+1x60",
    "weightline_notices": "0x60",
    'weightline_sites{state="unreachable"}': "0x60",
    "weightline_agent_damaged_files_total": "1x60",
}
TROUBLE = {
    "WeightlineCatalogStopped": {"weightline_catalog_revision": "7x60"},
    "WeightlineControllerDown": {'weightline_controllers{state="down"}': "1x60"},
    # The machines have been declared dead, and are no longer silent.
    "WeightlineMachinesSilent": {'weightline_machines{state="dead"}': "20x60"},
    "WeightlineStartsSlow": {f'{WAITS}_bucket{{le="600.0"}}': "0+90x60"},
    "WeightlineStartsFailing": {'weightline_starts_unserved_total{state="failed"}': "0+20x60"},
    "WeightlineDeploymentShort": {REPLICAS % "serving": "2x60"},
    "WeightlineCatalogFilling": {"weightline_catalog_quota_used_ratio": "0.7x60"},
    "WeightlineStartsWaiting": {'weightline_starts{state="queued"}': "2x60"},
    "WeightlineRollHalted": {"weightline_deployments_halted": "1x60"},
    "WeightlineFleetFull": {"weightline_free_gpus": "2x60"},
    "WeightlineApiFailing": {'weightline_api_requests_total{status="503"}': "0+20x60"},
    "WeightlineSiteUnreachable": {'weightline_sites{state="unreachable"}': "1x60"},
    "WeightlineNotice": {"weightline_notices": "1x60"},
    "WeightlineDiskDamage": {"weightline_agent_damaged_files_total": "0+1x60"},
}


@pytest.fixture(scope="module")
def programs() -> Path:
    return prometheus_programs()


@pytest.mark.parametrize("alert", [None, *RULES])
def test_each_alert_fires_on_its_own_trouble_and_on_no_other(
    programs: Path, tmp_path: Path, alert: str | None
):
    series = HEALTHY | (TROUBLE[alert] if alert else {})
    firing = [{"labels": f'{{alertname="{alert}"}}', "value": 1}] if alert else []
    case = {
        "interval": "1m",
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "promql_expr_test": [
            {
                "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
                "eval_time": "45m",
                "exp_samples": firing,
            }
        ],
    }
    (tmp_path / "test.yml").write_text(
        json.dumps({"rule_files": [str(DEPLOY / "alerts.yml")], "tests": [case]})
    )
    subprocess.run([programs / "promtool", "test", "rules", tmp_path / "test.yml"], check=True)


@pytest.fixture
def scraped(up, programs: Path, tmp_path: Path) -> Iterator[tuple[LocalCluster, Callable[[str], list[dict]]]]:
    """The shipped configuration, with only its addresses, its TLS and its intervals changed."""
    cluster, port = up(machines=2, gpus=1), free_port()
    described = json.loads(cluster.layout.cluster_file.read_text())
    (tmp_path / "metrics.token").write_text(described["token"])
    text = (DEPLOY / "prometheus.yml").read_text().replace("alerts.yml", str(DEPLOY / "alerts.yml"))
    text = re.sub(
        r"targets: \[.*\]", f"targets: {[url.removeprefix('http://') for url in described['api']]}", text
    )
    text = text.replace("https://ctl1.example.com:7401", described["api"][0])
    text = re.sub(r"\n +(scheme|tls_config):.*", "", re.sub(r"interval: \d+s", "interval: 1s", text))
    (tmp_path / "prometheus.yml").write_text(text)

    def query(expression: str) -> list[dict]:
        url = f"http://127.0.0.1:{port}/api/v1/query?{urlencode({'query': expression})}"
        with urllib.request.urlopen(url) as reply:
            return json.load(reply)["data"]["result"]

    options = f"--config.file={tmp_path}/prometheus.yml", f"--storage.tsdb.path={tmp_path}/data"
    with serving(
        [programs / "prometheus", *options, f"--web.listen-address=127.0.0.1:{port}"], port, tmp_path
    ):
        eventually(lambda: "ready to receive" in (tmp_path / "log").read_text())
        yield cluster, query


def test_prometheus_sees_each_start_once_and_every_agent(scraped) -> None:
    cluster, query = scraped

    def sums(metric: str, label: str) -> dict[str, float]:
        return {
            each["metric"][label]: float(each["value"][1])
            for each in query(f"sum by ({label}) ({metric}) > 0")
        }

    publish(cluster, "m:1", warm=0)
    run_replicas(cluster, "m:1", 2)
    assert weightline("start", "m:1", cluster=cluster).returncode
    assert not weightline(
        "scale", "chat", "--version", "m:1", "--replicas", 1, "--gpus", 0, "--wait", cluster=cluster
    ).returncode

    eventually(lambda: sums(f"{WAITS}_count", "source") == {"origin": 2, "memory": 1})
    eventually(lambda: sums("weightline_start_phase_seconds_count", "phase").get("starting") == 3)
    assert sums("weightline_starts_unserved_total", "code") == {"no_capacity": 1}
    eventually(lambda: sums("weightline_agent_wire_bytes_total", "instance").keys() == {"m0", "m1"})

    panels = json.loads((DEPLOY / "grafana-dashboard.json").read_text())["panels"]
    expressions = [target["expr"] for panel in panels for target in panel["targets"]]
    for expression in (*expressions, *(rule["expr"] for rule in RULES.values())):
        query(expression.replace("$__rate_interval", "1m"))
        for metric in re.findall(r"weightline_\w+", expression):
            eventually(lambda metric=metric: query(metric))

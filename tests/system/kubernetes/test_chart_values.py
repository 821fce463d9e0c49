"""Values as people type them either work or fail the `helm` command."""

import subprocess
from pathlib import Path

import pytest
import yaml
from lightkube.utils.quantity import parse_quantity

from tests.support.kubernetes.installed_chart import CHART, helm_program
from weightline.kubernetes.gate import settings


def render(folder: Path, values: str, controllers: str = "c") -> subprocess.CompletedProcess[str]:
    (folder / "values.yaml").write_text(f"image: x\ncontrollers: [{controllers}]\n{values}\n")
    command = [helm_program(), "template", CHART, f"--values={folder / 'values.yaml'}"]
    return subprocess.run(command, env={"HOME": str(folder)}, capture_output=True, text=True)


@pytest.mark.parametrize(
    ("values", "allowed"),
    [
        ("allowedVersions:\n  a: ['m:*']\n  b:\n    # - 'secret:*'", {"a": ("m:*",)}),
        ("allowedVersions:\n  # a: ['m:*']", {}),
    ],
)
def test_a_list_that_was_emptied_allows_nothing(tmp_path: Path, values: str, allowed: object) -> None:
    objects = yaml.safe_load_all(render(tmp_path, values).stdout)
    (text,) = (each["data"]["settings.json"] for each in objects if each and each["kind"] == "ConfigMap")
    (tmp_path / "settings.json").write_text(text)
    loaded = settings.load(tmp_path / "settings.json").allowed_versions
    assert {namespace: versions for namespace, versions in loaded.items() if versions} == allowed


@pytest.mark.parametrize(
    ("values", "named"),
    [
        ("allowedVersions: {team: 'm:*'}", "team"),
        ("allowedVersions: {team: [{m: v1}]}", "team"),
        ("allowedVersions: ['m:*']", "allowedVersions"),
        ("allowedversions: {}", "allowedversions"),
        ("gate: {liftAfterSeconds: 0}", "liftAfterSeconds"),
        ("gate: {liftAfterSeconds: 30s}", "liftAfterSeconds"),
        ("gate: {liftAfterSeconds: }", "liftAfterSeconds"),
        ("gate: {strict: 'true'}", "strict"),
        ("node: {storepath: /mnt}", "storepath"),
    ],
)
def test_a_wrong_value_fails_the_command_by_name(tmp_path: Path, values: str, named: str) -> None:
    result = render(tmp_path, values)
    assert result.returncode and named in result.stderr


def test_a_controller_has_room_to_found_a_large_catalog_and_no_limit(tmp_path: Path) -> None:
    """One that is killed there meets the same history at each restart. 3.4 GB is the most that was seen."""
    objects = yaml.safe_load_all(render(tmp_path, "controller: {replicas: 5}", controllers="").stdout)
    (spec,) = (each["spec"]["template"]["spec"] for each in objects if each and each["kind"] == "StatefulSet")
    resources = spec["containers"][0]["resources"]
    assert "limits" not in resources
    assert parse_quantity(resources["requests"]["memory"]) > 3.4e9


def test_other_sites_reach_only_the_controllers_second_port_and_only_if_asked(tmp_path: Path) -> None:
    def services(values: str) -> dict[str, dict]:
        objects = yaml.safe_load_all(render(tmp_path, f"controller: {{replicas: 3}}\n{values}", "").stdout)
        return {
            each["metadata"]["name"]: each["spec"] for each in objects if each and each["kind"] == "Service"
        }

    (inner,) = services("").values()
    outer = services("sites: {serviceType: LoadBalancer, sourceRanges: [192.0.2.0/24]}")["release-name-sites"]
    assert outer["selector"] == inner["selector"] and [port["port"] for port in outer["ports"]] == [7402]
    assert outer["loadBalancerSourceRanges"] == ["192.0.2.0/24"]
    assert "controller.replicas" in render(tmp_path, "sites: {serviceType: NodePort}").stderr
    rendered = render(tmp_path, "sites: {gateways: true}\nnode: {rackLabel: ''}").stdout
    assert "--gateway-annotation=weightline/gateway" in rendered and "[nodes], verbs: [get]}" in rendered


def test_renamed_gpus_reach_the_gate_controller_and_the_driver(tmp_path: Path) -> None:
    rendered = render(tmp_path, "gpuResources: [nvidia.com/a100]").stdout
    assert rendered.count("--gpu-resource=nvidia.com/a100") == 2

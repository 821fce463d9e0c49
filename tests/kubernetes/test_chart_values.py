"""Values as people type them either work or fail the `helm` command."""

import subprocess
from pathlib import Path

import pytest
import yaml

from tests.support.installed_chart import CHART, helm_program
from weightline.kubernetes.gate import settings


def render(folder: Path, values: str) -> subprocess.CompletedProcess[str]:
    (folder / "values.yaml").write_text(f"image: x\ncontrollers: [c]\n{values}\n")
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

"""What a node works out for itself, and the agent's search for mounts."""

import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import pytest
import yaml

from tests.support.kubernetes.installed_chart import CHART, helm_program
from tests.support.kubernetes.sandbox import mounted_elsewhere
from weightline.agent.pods import pin_files
from weightline.agent.pods.mounts import mounted_versions
from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk
from weightline.kubernetes import node
from weightline.kubernetes.pods import CORDONED_TAINT, NOT_READY_TAINT
from weightline.policy.agent.events import PodPin
from weightline.policy.agent.layout import POD_PINS
from weightline.records.names import check_name
from weightline.records.reasons import WeightlineError
from weightline.records.starts import Owner, Start, StartSpec, State


def test_mounts_are_found_in_other_namespaces_also_of_a_part_of_a_copy(tmp_path: Path) -> None:
    copies = tmp_path / "a store\twith\\odd characters" / "copies"
    for folder in ("meta+llama@v1/shards", "meta+llama@v10", "gone@v1", "../copies-old/other@v1"):
        (copies / folder).mkdir(parents=True)
    with (
        mounted_elsewhere(copies / "meta+llama@v1/shards", tmp_path / "1"),
        mounted_elsewhere(copies / "gone@v1", tmp_path / "2"),
        mounted_elsewhere(copies / "../copies-old/other@v1", tmp_path / "3"),
        mounted_elsewhere(copies, tmp_path / "4"),
    ):
        assert mounted_versions(copies) == {"meta/llama:v1", "gone:v1"}
        (copies / "gone@v1").rmdir()
        assert mounted_versions(copies) == {"meta/llama:v1"}
        assert mounted_versions(copies, deleted=True) == {"gone:v1"}
    assert mounted_versions(copies) == set()


def test_a_torn_pin_file_is_dropped_and_the_others_are_kept(tmp_path: Path) -> None:
    pin = PodPin(Start("s", StartSpec("a:1"), State.PLACED, 0.0, owner=Owner("n", "p", "uid")), ("/t",))
    pin_files.save(tmp_path, "uid", pin)
    (tmp_path / "torn").write_bytes((tmp_path / "uid").read_bytes()[:20])
    shutil.copy(tmp_path / "uid", tmp_path / ".uid.draft")
    assert pin_files.load(tmp_path) == (pin,)
    assert os.listdir(tmp_path) == ["uid"]


def test_the_store_can_be_surveyed_while_pin_files_come_and_go(tmp_path: Path) -> None:
    disk = Disk(Directory(str(tmp_path)))
    pin = PodPin(Start("s", StartSpec("a:1"), State.PLACED, 0.0, owner=Owner("n", "p", "uid")), ("/t",))
    with ThreadPoolExecutor(1) as thread:
        saves = thread.map(partial(pin_files.save, tmp_path / POD_PINS, "uid"), [pin, None] * 300)
        for job in range(300):
            disk.survey(job)
        assert all(saves)


def test_a_disk_that_the_kubelet_also_uses_is_filled_less(tmp_path: Path) -> None:
    assert node.disk_fill(tmp_path, (Path("/proc"), tmp_path.parent)) == node.SHARED_DISK_FILL < 0.85
    assert node.disk_fill(tmp_path, (Path("/proc"),)) == node.OWN_DISK_FILL


def test_a_node_that_has_a_rack_starts_without_the_api_server(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("lightkube.Client", Mock(side_effect=OSError("away")))
    assert node.rack_of("n", "zone", saved="r1") == "r1"
    assert node.gateway_of("n", "weightline/gateway", saved="gw:7420") == "gw:7420"
    with pytest.raises(WeightlineError, match="cannot read Node n: away"):
        node.rack_of("n", "zone", saved=None)


def test_long_node_names_stay_distinct_and_fit_a_label() -> None:
    names = {node.machine_name(f"{'pool.' * 20}{number}") for number in range(3)}
    assert [len(name) for name in names] == [63] * 3
    for name in names:
        check_name("machine", name)


@pytest.mark.parametrize(("given", "missing"), [("image=x", "`controllers`"), ("controllers={c}", "`image`")])
def test_the_chart_names_a_missing_value(tmp_path: Path, given: str, missing: str) -> None:
    command = [helm_program(), "template", CHART, f"--set={given}"]
    result = subprocess.run(command, env={"HOME": str(tmp_path)}, capture_output=True, text=True)
    assert result.returncode and f"set {missing}" in result.stderr


def test_every_pod_of_the_chart_tolerates_its_own_taints_whatever_else_it_does(tmp_path: Path) -> None:
    given = "image=x,controller.replicas=3,node.tolerations[0].key=pool"
    command = [helm_program(), "template", CHART, f"--set={given}"]
    rendered = yaml.safe_load_all(subprocess.check_output(command, env={"HOME": str(tmp_path)}))
    specs = [each["spec"]["template"]["spec"] for each in rendered if "template" in each.get("spec", ())]
    keys = [{toleration.get("key") for toleration in spec["tolerations"]} for spec in specs]
    assert [{CORDONED_TAINT, NOT_READY_TAINT} <= each for each in keys] == [True] * 3


def test_without_the_extra_an_agent_loads_and_the_driver_says_what_to_install() -> None:
    program = (
        "import sys; sys.modules['lightkube'] = None; import weightline.agent.process, weightline.__main__"
    )
    words = [sys.executable, "-c", program, "csi", "--node=n", "--agent=a"]
    assert "pip install '.[kubernetes]'" in subprocess.run(words, capture_output=True, text=True).stderr

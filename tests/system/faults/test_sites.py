import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from tests.support.faults.record import read_record
from tests.support.faults.sites.checks import judge
from weightline.lab.disks import remove_tree

FILES = [{"path": "own.bin", "sha256": "1"}]
VIEW = {
    "version": "m:1",
    "files": FILES,
    "only_in": ["eu"],
    "allow_guest": [],
    "retired": False,
    "purged": False,
}
RUNNING = {"id": "s", "state": "running"}


def test_no_promise_about_versions_breaks_under_faults_on_whole_sites():
    folder = Path(tempfile.mkdtemp(prefix="weightline-test-"))
    command = [sys.executable, "-m", "tests.support.faults.sites", "run", "--seed=1", f"--dir={folder}"]
    result = subprocess.run(command, capture_output=True, text=True)
    # After a violation the record stays, since the seed does not fix the timing.
    assert result.returncode == 0, result.stdout + result.stderr
    _, counts = judge(read_record(folder / "record"))
    remove_tree(folder)
    assert all(counts[f"{what} answered"] for what in ("publish", "read", "scale", "anywhere", "survivor")), (
        counts
    )


def call(at: float, site: str, what: str, reply: dict, **sent: object) -> dict:
    return {
        "kind": "call",
        "began": at,
        "at": at + 0.5,
        "site": site,
        "what": what,
        "version": "m:1",
        "reply": reply,
        **sent,
    }


RETIRE = call(3, "paris", "retire", VIEW | {"retired": True}, force=False)


@pytest.mark.parametrize(
    ("violation", "entries"),
    [
        ("two contents", [call(1, "oslo", "show", VIEW | {"only_in": []})]),
        ("other bytes than", [call(1, "oslo", "read", RUNNING, files={"own.bin": "2"})]),
        ("lay in ohio", [{"kind": "file", "at": 1, "site": "ohio", "sha256": "1"}]),
        ("ran twice", [{"kind": "launch", "at": 1, "site": site, "id": "s"} for site in ("oslo", "ohio")]),
        ("ohio accepted a start", [call(1, "ohio", "start", RUNNING)]),
        ("a guest answered", [call(1, "rented", "show", VIEW)]),
        ("after it was retired", [RETIRE, call(4, "oslo", "start", RUNNING)]),
        ("deployment in oslo", [call(1, "oslo", "scale", {}, id="d"), RETIRE]),
        ("lacks a file", [call(1, "oslo", "show", VIEW), {"kind": "stored", "at": 2, "hashes": []}]),
        ("a cut left", [call(1, "oslo", "survivor", {"state": "lost"})]),
        ("was refused", [call(1, "oslo", "show", VIEW | {"purged": True})]),
        (
            "while it ran",
            [
                call(1, "oslo", "read", RUNNING, files={"own.bin": "1"}),
                RETIRE,
                call(4, "paris", "purge", {}, force=False),
            ],
        ),
    ],
)
def test_the_checks_notice(violation, entries):
    publish = call(0, "paris", "publish", VIEW, files={"own.bin": "1"}, only_in=["eu"], allow_guest=[])
    assert judge([publish, RETIRE])[0] == []
    assert violation in " ".join(judge([publish, *entries])[0])

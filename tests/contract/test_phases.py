"""The runner of the whole suite loses no test and no failure."""

import os
from pathlib import Path
from xml.etree import ElementTree

import pytest

from tests.support.ordering import TESTS
from tests.support.phases import Phase, plan, run

MIXED = """
import pytest
def test_passes(): pass
def test_fails(): assert False
def test_lacks_its_fixture(absent): pass
def test_skips(): pytest.skip()
@pytest.mark.xfail(strict=True)
def test_is_known_to_fail(): assert False
"""


@pytest.mark.parametrize("cores", [1, 2, 4, 16, 32, 128])
def test_each_file_is_in_one_phase_and_phases_that_overlap_share_no_core(cores):
    stages = plan(range(cores))
    phases = [phase for stage in stages for sequence in stage for phase in sequence]
    for file in TESTS.rglob("test_*.py"):
        places = {file, *file.parents}
        taking = [each for each in phases if places & {*each.paths} and not places & {*each.without}]
        assert len(taking) == 1, file
    assert all(phase.workers and all(map(Path.exists, phase.paths)) for phase in phases)
    for stage in stages:
        used = [core for sequence in stage for core in {core for each in sequence for core in each.cores}]
        assert sorted(used) == list(range(cores))


@pytest.mark.parametrize(
    ("first", "options", "closing", "status"),
    [
        (MIXED, [], "2 passed, 2 failed, 1 skipped, 1 xfailed", 1),
        (MIXED, ["-k", "later"], "1 passed, 0 failed, 0 skipped, 0 xfailed", 0),
        (MIXED, ["-k", "nothing_at_all"], "0 passed, 0 failed, 0 skipped, 0 xfailed", 1),
        ("import absent", [], "1 passed, 1 failed, 0 skipped, 0 xfailed", 1),
        ("import os; os._exit(3)", [], "1 passed, 1 failed, 0 skipped, 0 xfailed", 1),
    ],
    ids=["failures", "a phase with no test", "no test", "a bad import", "a crash"],
)
def test_every_phase_runs_and_counts(tmp_path, monkeypatch, capsys, first, options, closing, status):
    files = {tmp_path / "test_first.py": first, tmp_path / "test_later.py": "def test_it(): pass"}
    for file, text in files.items():
        file.write_text(text)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PYTEST_ADDOPTS", "-q --junitxml=all.xml")
    stages = [[[Phase(file.stem, [file], sorted(os.sched_getaffinity(0)), 0, ())]] for file in files]
    assert run(stages, options) == status
    assert capsys.readouterr().out.splitlines()[-1].startswith(closing)
    reported = [case for case in ElementTree.parse("all.xml").iter("testcase") if not len(case)]
    assert len(reported) == int(closing.split()[0])


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
def test_the_last_phase_inherits_the_cores_of_those_that_end(tmp_path, monkeypatch):
    one, other, *_ = os.sched_getaffinity(0)
    short, long = tmp_path / "test_short.py", tmp_path / "test_long.py"
    waits = "import os, time\ndef test_it():\n    {}\n    while {}: time.sleep(0.05)"
    short.write_text(
        waits.format(f"assert os.sched_getaffinity(0) == {{{one}}}", "not os.path.exists('began')")
    )
    long.write_text(waits.format("open('began', 'w').close()", f"{one} not in os.sched_getaffinity(0)"))
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PYTEST_ADDOPTS", "--timeout=90")
    stage = [[Phase("short", [short], [one], 0, ())], [Phase("long", [long], [other], 1, ())]]
    assert run([stage], []) == 0

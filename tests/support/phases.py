"""Runs the whole suite, in phases that each use the cores in their own way. See journal/test-phases.md.

Every phase runs, whatever became of the others. Options go to pytest, as does PYTEST_ADDOPTS.
"""

import argparse
import os
import shlex
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from threading import Thread
from xml.etree import ElementTree

from tests.support.ordering import TESTS
from weightline.common.cgroups import usable_cores

TIMED = [f"system/faults/test_{name}.py" for name in ("sites", "groups", "reloads", "faults", "pods")]
"""The fault suites that judge deadlines in real time, or demand that enough happens in a fixed time."""
CORES_A_TIMED_SUITE = 4
BY_TEST = "--dist", "worksteal"
BY_FILE = "--dist", "loadfile", "--no-loadscope-reorder"


@dataclass
class Phase:
    name: str
    paths: Sequence[Path]
    cores: Sequence[int]
    workers: int
    options: Sequence[str]
    without: Sequence[Path] = ()
    status: int | None = None
    seconds: float = 0
    suites: list[ElementTree.Element] = field(default_factory=list)
    """From its JUnit report."""

    def run(self, options: Sequence[str]) -> None:
        print(f"== {self.name}: {self.workers} workers on {len(self.cores)} cores", flush=True)
        began = time.monotonic()
        with tempfile.TemporaryDirectory() as folder:
            report = Path(folder, "report.xml")
            command = [
                *("taskset", "--cpu-list", ",".join(map(str, self.cores)), sys.executable, "-m", "pytest"),
                *(f"-n{self.workers}", *self.options, *options, f"--junitxml={report}"),
                *(*(f"--ignore={path}" for path in self.without), *self.paths),
            ]
            self.status = _run_by_lines(command)
            if report.exists():
                self.suites = list(ElementTree.parse(report).getroot())
        self.seconds = time.monotonic() - began

    def outcomes(self) -> list[tuple[str, str]]:
        """Each test's outcome and name. A phase that breaks down counts as a failed test."""
        cases = [case for suite in self.suites for case in suite.iter("testcase")]
        found = [(_outcome(case), f"{case.get('classname')}::{case.get('name')}") for case in cases]
        # 5 says that an option such as -k has left this phase no test.
        if self.status not in (0, 5) and not any(outcome == "failed" for outcome, _ in found):
            found.append(("failed", f"the phase {self.name}, whose pytest exited with {self.status}"))
        return found


Stage = list[list[Phase]]
"""Sequences of phases. They run side by side, on different cores."""


def plan(cores: Sequence[int]) -> list[Stage]:
    timed = [TESTS / name for name in TIMED]
    units, simulations = TESTS / "unit", TESTS / "simulation"
    files = sorted(simulations.rglob("test_*.py"))
    pooled = [file for file in files if "simulation.running" in file.read_text()]
    at_once = len(cores) // 4 // CORES_A_TIMED_SUITE
    apart = at_once * CORES_A_TIMED_SUITE
    few, most = cores[:apart] or cores, cores[apart:]
    on_few = [
        Phase("timed faults", timed, few, at_once or 1, BY_FILE),
        Phase("units", [units], few, len(few), BY_TEST),
    ]
    on_most = [
        # Each of these tests spreads its seeds over up to eight processes.
        Phase("seeds", pooled, most, (len(most) + 3) // 4, BY_TEST),
        Phase("other simulations", [simulations], most, len(most), BY_TEST, without=pooled),
    ]
    # A cluster is a dozen processes, which mostly wait. This phase takes whatever no other does.
    taken = [units, simulations, *timed]
    clusters = Phase("clusters", [TESTS], cores, len(cores) * 5 // 8 or 1, BY_FILE, without=taken)
    return [[on_few, on_most] if apart else [on_few + on_most], [[clusters]]]


def run(stages: Sequence[Stage], options: Sequence[str]) -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--junitxml", "--junit-xml", help="gets one report for all phases")
    given, _ = parser.parse_known_args([*shlex.split(os.environ.get("PYTEST_ADDOPTS", "")), *options])
    began = time.monotonic()
    for stage in stages:
        with ThreadPoolExecutor(len(stage)) as threads:
            list(threads.map(lambda phases: [phase.run(options) for phase in phases], stage))
    phases = [phase for stage in stages for sequence in stage for phase in sequence]
    if given.junitxml:
        report = ElementTree.Element("testsuites")
        report.extend(suite for phase in phases for suite in phase.suites)
        Path(given.junitxml).parent.mkdir(parents=True, exist_ok=True)
        ElementTree.ElementTree(report).write(given.junitxml, encoding="utf-8", xml_declaration=True)
    for phase in phases:
        print(f"== {phase.name}: {len(phase.outcomes())} tests in {phase.seconds:.0f} s")
    outcomes = [each for phase in phases for each in phase.outcomes()]
    failures = [name for outcome, name in outcomes if outcome == "failed"]
    for name in failures:
        print(f"FAILED {name}")
    counts = Counter(outcome for outcome, _ in outcomes)
    totals = ", ".join(f"{counts[kind]} {kind}" for kind in ("passed", "failed", "skipped", "xfailed"))
    print(f"{totals} in {time.monotonic() - began:.0f} s")
    return int(bool(failures) or not outcomes)


def _outcome(case: ElementTree.Element) -> str:
    if case.find("failure") is not None or case.find("error") is not None:
        return "failed"
    if (skipped := case.find("skipped")) is not None:
        return "xfailed" if skipped.get("type") == "pytest.xfail" else "skipped"
    return "passed"


def _run_by_lines(command: Sequence[str | Path]) -> int:
    """Passes on whole lines, so that two phases do not garble each other's."""
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, errors="replace")

    def relay() -> None:
        for line in process.stdout:
            print(line, end="", flush=True)

    relaying = Thread(target=relay, daemon=True)
    relaying.start()
    process.wait()
    relaying.join(10)  # A process that a test has left behind may keep the pipe open.
    return process.returncode


if __name__ == "__main__":
    sys.exit(run(plan(sorted(os.sched_getaffinity(0))[: usable_cores()]), sys.argv[1:]))

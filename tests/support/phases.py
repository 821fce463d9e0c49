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
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import repeat
from pathlib import Path
from threading import Thread
from xml.etree import ElementTree

import psutil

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
    process: subprocess.Popen[str] | None = None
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
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, errors="replace")
            _relay_lines(self.process)
            if report.exists():
                self.suites = list(ElementTree.parse(report).getroot())
        self.seconds = time.monotonic() - began

    def spread_to(self, cores: Sequence[int]) -> None:
        """Lets its processes use these cores too, if it is running."""
        if self.process is None or self.process.returncode is not None:
            return
        with suppress(psutil.NoSuchProcess):
            top = psutil.Process(self.process.pid)
            for each in (top, *top.children(recursive=True)):
                with suppress(psutil.NoSuchProcess, ProcessLookupError):
                    for thread in each.threads():
                        os.sched_setaffinity(thread.id, os.sched_getaffinity(thread.id).union(cores))

    def outcomes(self) -> list[tuple[str, str]]:
        """Each test's outcome and name. A phase that breaks down counts as a failed test."""
        cases = [case for suite in self.suites for case in suite.iter("testcase")]
        found = [(_outcome(case), f"{case.get('classname')}::{case.get('name')}") for case in cases]
        # 5 says that an option such as -k has left this phase no test.
        if (status := self.process.returncode) not in (0, 5) and not any(
            outcome == "failed" for outcome, _ in found
        ):
            found.append(("failed", f"the phase {self.name}, whose pytest exited with {status}"))
        return found


Stage = list[list[Phase]]
"""Sequences of phases. They run side by side, on different cores, which the last inherits as they end."""


def plan(cores: Sequence[int]) -> list[Stage]:
    timed = [TESTS / name for name in TIMED]
    units, simulations = TESTS / "unit", TESTS / "simulation"
    files = sorted(simulations.rglob("test_*.py"))
    pooled = [file for file in files if "simulation.running" in file.read_text()]
    at_once = len(cores) // 16
    first, second = at_once * CORES_A_TIMED_SUITE, at_once * CORES_A_TIMED_SUITE + len(cores) * 3 // 16
    for_faults, for_others, for_seeds = (
        (cores[:first], cores[first:second], cores[second:]) if at_once else [cores] * 3
    )
    faults = [
        Phase("timed faults", timed, for_faults, at_once or 1, BY_FILE),
        Phase("units", [units], for_faults, len(for_faults), BY_TEST),
    ]
    others = [Phase("other simulations", [simulations], for_others, len(for_others), BY_TEST, without=pooled)]
    # Each of these tests spreads its seeds over up to eight processes, which can use any further core.
    seeds = [Phase("seeds", pooled, for_seeds, (len(for_seeds) + 3) // 4, BY_TEST)]
    # A cluster is a dozen processes, which together use about a core. These get what no other phase does.
    taken = [units, simulations, *timed]
    clusters = Phase("clusters", [TESTS], cores, len(cores) * 3 // 4 or 1, BY_FILE, without=taken)
    # They fail most often, so they come first.
    return [[[clusters]], [faults, others, seeds] if at_once else [faults + others + seeds]]


def run(stages: Sequence[Stage], options: Sequence[str]) -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--junitxml", "--junit-xml", help="gets one report for all phases")
    given, _ = parser.parse_known_args([*shlex.split(os.environ.get("PYTEST_ADDOPTS", "")), *options])
    began = time.monotonic()

    def run_in_turn(sequence: list[Phase], heir: Phase) -> None:
        for phase in sequence:
            phase.run(options)
        heir.spread_to(sequence[-1].cores)

    for stage in stages:
        with ThreadPoolExecutor(len(stage)) as threads:
            list(threads.map(run_in_turn, stage, repeat(stage[-1][-1])))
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


def _relay_lines(process: subprocess.Popen[str]) -> None:
    """Passes on whole lines until it exits, so that two phases do not garble each other's."""

    def relay() -> None:
        for line in process.stdout:
            print(line, end="", flush=True)

    relaying = Thread(target=relay, daemon=True)
    relaying.start()
    process.wait()
    relaying.join(10)  # A process that a test has left behind may keep the pipe open.


if __name__ == "__main__":
    sys.exit(run(plan(sorted(os.sched_getaffinity(0))[: usable_cores()]), sys.argv[1:]))

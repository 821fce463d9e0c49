"""Shows that the suite can fail: switches off one safeguard at a time, in a scratch copy of the source.

Usage: python -m tests.support.faults.sabotage [SAFEGUARD...]
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

from tests.support.paths import REPOSITORY


@dataclass(frozen=True)
class Sabotage:
    file: str
    edits: dict[str, str]
    faults: list[str]
    reported_as: set[str]
    """The run must report at least one of these."""
    options: tuple[str, ...] = ()
    seconds: int = 60
    suite: str = "tests.support.faults"
    elsewhere: dict[str, dict[str, str]] = field(default_factory=dict)
    """Edits by file, for a safeguard that another one backs up."""


SAFEGUARDS = {
    "pin-check": Sabotage(
        "policy/agent/eviction.py",
        {
            "of_start = version in needs.pinned or ": "of_start = ",
        },
        ["crash", "cut"],
        {"pinned_copy_changed", "wrong_bytes"},
        # Or else the agent would exit whenever one step both launches a server and evicts its copy.
        elsewhere={
            "agent/process.py": {
                "usage.copies[start.spec.copy]": "usage.copies.get(start.spec.copy)",
                "copy.manifest, copy.staged,": (
                    "copy.manifest if copy else self._state._manifests[start.spec.copy][0], "
                    "bool(copy and copy.staged),"
                ),
            }
        },
    ),
    "epoch-guard": Sabotage(
        "etcd/staging.py",
        {"compare=[_holds(codec.FENCE_KEY, fence), _holds(MARKER_KEY, None)]": "compare=[]"},
        ["depose"],
        {"went_backwards", "gpu_booked_twice", "key_broken", "launched_twice", "deployment_reverted"},
    ),
    "chunk-check": Sabotage(
        "transfer/mover.py",
        {"job.held, job.stored": "job.held, job.stored + (job.outcome == Outcome.WRONG and job.first >= 0)"},
        ["lie", "change_origin"],
        {"wrong_bytes"},
        # A private copy is hashed again as it is made.
        elsewhere={"agent/launcher/private_copy.py": {" != self._digest:": " is None:"}},
    ),
    # As with etcd alone, any majority goes on, whatever its disks have forgotten.
    "safe-rejoin": Sabotage(
        "etcd/supervisor/rejoin.py",
        {"override.absent if override else ()": "self.absent(now)[:1] if self.own.generation else ()"},
        ["lose_a_write"],
        {"start_lost", "version_lost", "went_backwards"},
    ),
    "copy-check": Sabotage(
        "etcd/supervisor/member.py",
        {
            "await self._check_history()": "pass",
            "await check_keys_and_values(self.etcd)": "pass",
        },
        ["rot_catalog"],
        {"no_convergence"},
        ("--stubborn",),
        seconds=20,
        # Or else the leader stops as soon as the load makes it read one of its rotten values.
        elsewhere={
            "etcd/supervisor/replica.py": {
                "if member.etcd.damaged:": "if member.etcd.damaged and not member.trusted:"
            }
        },
    ),
    "full-disk": Sabotage(
        "etcd/supervisor/surveyor.py",
        {"rejoin.surveyed_unusable(position, entries)": "rejoin.surveyed(EMPTY, None)"},
        ["reopen_full"],
        {"start_lost", "version_lost", "went_backwards", "no_convergence"},
        ("--stubborn",),
    ),
    "hearing": Sabotage(
        "controller/hearing.py",
        {"awake_s - self._heard_all_s > DEAF_AFTER_S or ": ""},
        ["sever_and_depose"],
        {"false_silence", "ended_without_cause"},
        ("--stubborn", "--hosts"),
        seconds=120,
    ),
    "restart": Sabotage(
        "policy/agent/restarts.py",
        {"MOST_RESTARTS = 5": "MOST_RESTARTS = 0"},
        ["no_catalog"],
        {"not_restarted"},
        ("--storms",),
        seconds=10,
    ),
    "reprieve": Sabotage(
        "policy/agent/holdings.py",
        {" - orders.machine.reprieves.keys()": ""},
        ["long_partition"],
        {"not_adopted", "lost_undrained"},
        ("--storms",),
        seconds=10,
    ),
    "awaited-briefly": Sabotage(
        "policy/scheduler/liveness.py",
        {"REPORT_WITHIN_S = 4.0": "REPORT_WITHIN_S = math.inf"},
        ["restart_on_hung_disk"],
        {"starts_held_up"},
        ("--stubborn",),
        seconds=20,
        elsewhere={"controller/leader/term.py": {"self._monotonic() - waiting.due_at": "0.0"}},
    ),
    "hidden-store": Sabotage(
        "agent/launcher/view.py",
        {
            "self._mount_empty(path, COVER)": "mount(path, self._make_folder(path), None, BIND | REC)",
            "os.mkdir(STAGE + path, 0o755)": "os.makedirs(STAGE + path, exist_ok=True)",
        },
        ["cut"],
        {"saw_other_copy"},
    ),
    "pin-book": Sabotage(
        "agent/launcher/pin_book.py",
        {"        while self._keeper is keeper:\n": "        while False:\n"},
        ["kill_holder"],
        {"ended_without_cause"},
        # Each running pin also has a file.
        elsewhere={"agent/launcher/running_pins.py": {"found.append(saved.launched)": "pass"}},
    ),
    "pid-namespace": Sabotage(
        "agent/launcher/confinement.py",
        {"if libc.unshare(_CLONE_NEWPID) == 0:": "if True:"},
        ["kill_keeper"],
        {"freed_while_alive", "gpu_used_twice"},
    ),
    "health-check": Sabotage(
        "agent/launcher/supervision.py",
        {"while self._probe:\n            began": "while False:\n            began"},
        ["stutter"],
        {"unwell_offered"},
    ),
    "stand-ins": Sabotage(
        "policy/scheduler/deployments/rollout.py",
        {"        if good := self._stand_in:": "        if good := None:"},
        ["stutter"],
        {"count_not_kept"},
        seconds=120,
    ),
    "preemptible": Sabotage(
        "records/starts.py",
        {"self.priority < other.priority": "self.priority <= other.priority"},
        ["stutter"],
        {"preempted_wrongly"},
        ("--batch",),
        elsewhere={
            "policy/planner/placement/needs.py": {
                "gains(need.spec.priority,": "gains(need.spec.priority + 1,"
            }
        },
    ),
    "preemption-drain": Sabotage(
        "policy/scheduler/preemption.py",
        {", *map(self._drain_left_s, losers)]": "]"},
        ["stutter"],
        {"preempted_undrained"},
        ("--batch",),
    ),
    "canary": Sabotage(
        "policy/scheduler/deployments/plan.py",
        {"min(count, deployment.canary or count)": "count"},
        ["stutter"],
        {"canary_exceeded"},
    ),
    "rollback": Sabotage(
        "policy/scheduler/deployments/desired.py",
        {"spec=previous, canary=None": "spec=known.earlier[0].spec, canary=None"},
        ["stutter"],
        {"move_undone"},
        seconds=120,
    ),
    "last-copy": Sabotage(
        "policy/planner/caching/requests.py",
        {"_LAST_COPIES * record.origin_broken": "0"},
        ["lose_at_origin"],
        {"last_copy_lost"},
        seconds=120,
        elsewhere={"policy/agent/last_copies.py": {"not self.may_go(v, now, eviction, alone)]": "False]"}},
    ),
    "lasting-facts": Sabotage(
        "etcd/lasting.py",
        {f"frozenset({facts})": "frozenset()" for facts in ("retired", "revoked", "purged")},
        ["restore"],
        {"retirement_ignored", "revocation_undone"},
        ("--hosts", "--disasters"),
    ),
    "drill-guard": Sabotage(
        "controller/recovery.py",
        {"        if self.is_drill:\n            raise": "        if False:\n            raise"},
        ["drill"],
        {"drill_escaped"},
        ("--disasters",),
        seconds=5,
    ),
    "clone-check": Sabotage(
        "policy/scheduler/registration.py",
        {"if _is_other_host(known.spec, spec):": "if False:"},
        ["clone"],
        {"freed_while_alive", "ended_without_cause"},
        ("--hosts",),
    ),
    "slow-leader": Sabotage(
        "etcd/supervisor/slowness.py",
        {"if sum(waits) >= LAGGING_AFTER_S else": "if False else"},
        ["delay"],
        {"slow_minority"},
        ("--hosts",),
        seconds=150,
    ),
    "keepalive": Sabotage(
        "etcd/supervisor/keepalive.py",
        {"while running():": "while False:"},
        ["long_cut"],
        {"slow_rejoin"},
        ("--hosts",),
        seconds=10,
    ),
    "mount-scan": Sabotage(
        "policy/agent/holdings.py",
        {"self.versions(PINNING) | self.pods.mounted": "self.versions(PINNING)"},
        ["lose_pin_files"],
        {"pinned_copy_changed"},
        seconds=40,
        suite="tests.support.faults.pods",
    ),
    "namespace-check": Sabotage(
        "policy/scheduler/pods.py",
        {"replace(self._accepted(request), labels={})": "replace(_as_pod(request.spec), labels={})"},
        ["crash"],
        {"mount_not_allowed"},
        seconds=30,
        suite="tests.support.faults.pods",
        # The orders say again, for each mount, whether it is allowed.
        elsewhere={"policy/orders.py": {"        unmountable,": "        {},"}},
    ),
    "pod-events": Sabotage(
        "kubernetes/csi/progress.py",
        {"if now >= story.due_at:": "if False:"},
        ["kill_all", "cut"],
        {"silent_pod"},
        suite="tests.support.faults.pods",
    ),
    "container-check": Sabotage(
        "kubernetes/csi/driver.py",
        {"await self._checks.admit(call.owner, reader)": "pass"},
        ["rot"],
        {"wrong_bytes", "pinned_copy_changed"},
        suite="tests.support.faults.pods",
    ),
    "container-link": Sabotage(
        "kubernetes/csi/driver.py",
        {"self._turnstile / name_of(call.target)": 'Path(f"{call.target}.copy")'},
        ["rot_unwatched"],
        {"unchecked_container"},
        suite="tests.support.faults.pods",
    ),
    "pod-release": Sabotage(
        "policy/agent/pods.py",
        {"pod.granted.phase = Phase.STOPPING": "pass"},
        ["crash_driver"],
        {"no_convergence"},
        seconds=10,
        suite="tests.support.faults.pods",
    ),
    "out-of-endpoints": Sabotage(
        "policy/telemetry.py",
        {"if start.has_turn or held.spec.version": "if held.spec.version"},
        [],
        {"reloaded_without_drain", "listed_with_another_version", "routed_between_releases"},
        seconds=20,
        suite="tests.support.faults.reloads",
    ),
    "reload-drain": Sabotage(
        "policy/scheduler/reloads.py",
        {"return replica.name in self._drained": "return True"},
        [],
        {"reloaded_without_drain"},
        seconds=20,
        suite="tests.support.faults.reloads",
    ),
    "whole-groups": Sabotage(
        "policy/scheduler/groups.py",
        {"        self._stop_at_once(self._state.bookings(self._state.starts[name]))\n": ""},
        [],
        {"partial_group_left"},
        seconds=20,
        suite="tests.support.faults.groups",
    ),
    "all-pinned": Sabotage(
        "policy/scheduler/groups.py",
        {"._holding(member)": "._holding(members[0] if state is State.QUEUED else member)"},
        [],
        {"launched_before_all_were_pinned"},
        ("--link=1MB/s",),
        seconds=20,
        suite="tests.support.faults.groups",
        # Or else the member that is placed with no pin would end its group at once.
        elsewhere={
            "policy/agent/holdings.py": {
                "elif start.state is State.Q": "elif hold.phase is Phase.WAITING or start.state is State.Q"
            }
        },
    ),
}


def spoiled(source: Path, sabotage: Sabotage) -> dict[Path, str]:
    """The texts of the sabotaged files."""
    texts = {}
    for file, edits in ({sabotage.file: sabotage.edits} | sabotage.elsewhere).items():
        text = (path := source / "weightline" / file).read_text()
        for old, new in edits.items():
            if text.count(old) != 1:
                raise ValueError(f"{file} no longer has `{old}` once; update {__file__}")
            text = text.replace(old, new)
        texts[path] = text
    return texts


def is_caught(name: str) -> bool:
    sabotage = SAFEGUARDS[name]
    scratch = tempfile.mkdtemp(prefix="weightline-sabotage-")
    source = shutil.copytree(REPOSITORY / "src", Path(scratch, "src"))
    for path, text in spoiled(source, sabotage).items():
        path.write_text(text)
    options = [f"--seconds={sabotage.seconds}", "--machines=4", f"--dir={scratch}/run", *sabotage.options]
    options += [f"--only={fault}" for fault in sabotage.faults]
    result = subprocess.run(
        [sys.executable, "-m", sabotage.suite, "run", *options],
        cwd=REPOSITORY,
        env=os.environ | {"PYTHONPATH": str(source)},
        capture_output=True,
        text=True,
    )
    found = dict(re.findall(r"^VIOLATION (\w+) \((\d+)\)", result.stdout, re.MULTILINE))
    caught = bool(sabotage.reported_as & found.keys())
    print(f"{name}: {'caught' if caught else 'MISSED'} {found}", flush=True)
    if caught:
        shutil.rmtree(scratch)
    else:
        print(result.stdout, result.stderr, f"The record and the nodes' logs are kept in {scratch}/run.")
    return caught


if __name__ == "__main__":
    missed = [name for name in sys.argv[1:] or SAFEGUARDS if not is_caught(name)]
    sys.exit(bool(missed))

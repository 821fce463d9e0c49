"""Three ways to keep a copy from its server: what each stops, and what it adds to a launch.

python bench/agent_confinement.py
"""

import ctypes
import os
import statistics
import struct
import subprocess
import tempfile
import time
from pathlib import Path

from weightline.agent.launcher import confinement

DEEDS = {
    "write": "echo x >> store/copy/weights",
    "truncate": "truncate -s 0 store/copy/weights",
    "chmod": "chmod 0 store/copy/weights",
    "touch": "touch -c store/copy/weights",
    "unlink": "rm -f store/copy/weights",
    "new file": "touch store/copy/lock",
    "write beside the store (should work)": "touch note",
}
CREATE_RULESET, ADD_RULE, RESTRICT_SELF, NO_NEW_PRIVS = 444, 445, 446, 38
ALL_WRITES = 0b111_1111_1111_0010


def mode_bits(home: Path) -> None:
    (home / "store/copy/weights").chmod(0o444)
    (home / "store/copy").chmod(0o555)


def landlock(home: Path) -> None:
    """Landlock only allows, so every sibling of the store and of its ancestors needs a rule."""
    libc = ctypes.CDLL(None)
    ruleset = libc.syscall(CREATE_RULESET, struct.pack("Q", ALL_WRITES), 8, 0)
    for step in (home / "store", *(home / "store").parents[:-1]):
        for sibling in step.parent.iterdir():
            if sibling != step and not sibling.is_symlink() and sibling.is_dir():
                rule = struct.pack("=Qi", ALL_WRITES, os.open(sibling, os.O_PATH))
                libc.syscall(ADD_RULE, ruleset, 1, rule, 0)
    confinement.prctl(NO_NEW_PRIVS, 1)
    if libc.syscall(RESTRICT_SELF, ruleset, 0):
        raise OSError("this kernel has no Landlock")


def mount_namespace(home: Path) -> None:
    confinement.begin_pid_namespace()
    if child := os.fork():
        # Popen waits until every copy of its pipe is closed.
        os.closerange(3, 1024)
        os._exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
    copy = f"{home}/store/copy"
    confinement.confine(f"{home}/store", [], [((copy,), copy, False)], 10**6)


def run(guard, script: str) -> tuple[bool, float]:
    with tempfile.TemporaryDirectory(prefix="agent-bench-") as name:
        home = Path(name)
        (home / "store/copy").mkdir(parents=True)
        (home / "store/copy/weights").write_text("weights")
        command = ["sh", "-c", f'cd "$0" && {script}', name]
        began = time.perf_counter()
        with subprocess.Popen(command, preexec_fn=lambda: guard(home), stderr=subprocess.DEVNULL) as process:
            launch_s = time.perf_counter() - began
        return process.returncode == 0, launch_s


if __name__ == "__main__":
    for guard in (mode_bits, landlock, mount_namespace):
        worked = [deed for deed, script in DEEDS.items() if run(guard, script)[0]]
        launch_s = statistics.median(run(guard, "true")[1] for _ in range(100))
        print(f"{guard.__name__}: fork to exec {launch_s * 1e3:.1f} ms; still possible: {', '.join(worked)}")

"""What a confined process can and cannot do, under a root agent and under an ordinary one."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from tests.support.agent.confined import NOBODY, server_command

FORBIDDEN = [
    "echo x >> store/copy/weights",
    "truncate -s 0 store/copy/weights",
    "chmod 777 store/copy/weights",
    "touch store/copy/weights",
    "rm -f store/copy/weights",
    "mv store/copy/weights store/copy/other",
    "mv store/copy store/other",
    "mv store elsewhere",
    "mkdir store/copy/__pycache__",
    "ln store/copy/weights link",
    "ln store/copy/weights $SCRATCH/link",
    "mount -o remount,rw,bind store",
    "umount store",
    "cat credentials/key.pem",
    "grep -q . etc/token",
    "head -c 2000000 /dev/zero > $SCRATCH/big",
    "cd $SCRATCH && seq 1000 | xargs touch",
    "echo x >> /dev/shm/weightline/copy/weights",
    "cat store/other/weights",
    "cat store/copy/../other/weights",
    "cat store/logs/s2.log",
    "cat moved/weights",
    f"test -e /proc/{os.getpid()}",
    "ls /proc/1/root/etc/shadow",
    "mkdir /new",
    "mkdir /dev/shm/weightline/models/new",
    "mv /dev/shm/weightline /dev/shm/aside",
]
ALLOWED = [
    "cat store/copy/weights",
    "cat /dev/shm/weightline/copy/weights",
    "echo x > $SCRATCH/note",
    "echo x > $SHARED.private",
    "grep -q content $SHARED/earlier",
    "echo x > outside/new",
    "cat /proc/self/status",
]


@pytest.fixture(
    params=[None, NOBODY] if os.geteuid() == 0 else [None], ids=lambda user: f"user {user or 'self'}"
)
def run_confined(request):
    with tempfile.TemporaryDirectory() as name:
        home = Path(name)
        shared = Path("/dev/shm", home.name)
        shared.mkdir()
        request.addfinalizer(lambda: shutil.rmtree(shared))
        (shared / "earlier").write_text("content")
        stored = ("store/copy/weights", "store/other/weights", "store/logs/s2.log", "moved/weights")
        for path in (*stored, "credentials/key.pem", "etc/token", "outside/earlier"):
            (home / path).parent.mkdir(parents=True, exist_ok=True)
            (home / path).write_text("content")
        (home / "store/staging").symlink_to(home / "moved")
        for path in (home, *home.rglob("*")) if request.param else ():
            os.chown(path, NOBODY, NOBODY)

        def run(script: str) -> int:
            copy, places = f"{name}/store/copy", (f"{name}/store/copy", "/dev/shm/weightline/copy")
            command = server_command(
                home,
                request.param or os.geteuid(),
                f"SCRATCH=/dev/shm/weightline/scratch SHARED={shared}; {script}",
                own=[f"{name}/credentials", f"{name}/etc/token"],
                secrets=[],
                binds=[((copy,), place, False) for place in places],
                expose=[name, str(shared)],
            )
            result = subprocess.run(command, capture_output=True, text=True)
            assert "Traceback" not in result.stderr
            return result.returncode

        yield run
        assert (home / "store/copy/weights").read_text() == "content"
        assert not Path(f"{shared}.private").exists()


def test_the_copy_and_the_secrets_are_out_of_reach(run_confined):
    assert [script for script in FORBIDDEN if run_confined(script) == 0] == []


def test_everything_else_works(run_confined):
    assert [script for script in ALLOWED if run_confined(script) != 0] == []

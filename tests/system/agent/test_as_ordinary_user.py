"""Real agents run without root and the suite mostly with it, so the main tests run again without."""

import os
import subprocess
import sys
import tempfile

import pytest

from tests.support.agent.confined import NOBODY, needs_root
from tests.support.paths import REPOSITORY

# The interpreter or the project may lie in a private folder. In these mounts, that shows nothing else.
ENTER = """
import os, sys
from pathlib import Path
from weightline.agent.launcher import mounting
mounting.begin_mounts()
needed = {path: os.open(path, os.O_PATH) for path in {Path.cwd(), Path(sys.base_prefix).resolve()}}
os.umask(0o022)
for path, opened in sorted(needed.items()):
    if closed := [above for above in path.parents if above.exists() and not above.stat().st_mode & 1]:
        mounting.mount("open", str(closed[-1]), "tmpfs", 0, "mode=755")
    if not path.exists():
        path.mkdir(parents=True)
        mounting.mount(f"/proc/self/fd/{opened}", str(path), None, mounting.BIND | mounting.REC)
os.chdir(os.getcwd())
os.setgroups([])
os.setgid(int(sys.argv[1]))
os.setuid(int(sys.argv[1]))
os.execv(sys.executable, [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", *sys.argv[2:]])
"""


@needs_root
@pytest.mark.timeout(600)
@pytest.mark.parametrize(
    "name",
    [
        "allow_list",
        "ordinary_runtimes",
        "secrets",
        "attaching",
        "hooks",
        "inherited_caches",
        "direct_reads",
        "launcher",
        "what_servers_leave",
        "real_disk",
        "memory_folder",
    ],
)
def test_they_pass_for_an_ordinary_user(name):
    (file,) = REPOSITORY.glob(f"tests/*/agent/test_{name}.py")
    # Git gives no earlier release from a repository that is somebody else's.
    arguments = file, "-k", "not last_release"
    with tempfile.TemporaryDirectory() as home:
        os.chown(home, NOBODY, NOBODY)
        os.chmod(home, 0o755)
        environment = {"PATH": os.defpath + ":/usr/local/bin", "HOME": home, "TMPDIR": home, "USER": "nobody"}
        command = [sys.executable, "-c", ENTER, str(NOBODY), *arguments]
        assert subprocess.run(command, cwd=REPOSITORY, env=environment).returncode == 0

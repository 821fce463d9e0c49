"""An installed cluster whose agents can run as an ordinary user, as under deploy/systemd. The caller must be root.

No user is added to the machine. If the checkout or its interpreter lies in a private folder, the agent gets a
mount namespace of its own in which they can be reached.
"""

import ctypes
import os
import subprocess
import sys
import traceback
from pathlib import Path

from installed import Installed
from lab import W, until

USER = 61234
CONTROL = "--control" in sys.argv
libc = ctypes.CDLL(None, use_errno=True)


def _failed(*error):
    traceback.print_exception(*error)
    sys.stdout.flush()
    import atexit

    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = _failed
assert os.geteuid() == 0, "run this as root: it starts the agent as another user"
os.umask(0o022)


def mount(source, target, kind=None, flags=0, options=None):
    words = [word and os.fsencode(word) for word in (source, target, kind, options)]
    if libc.mount(*words[:3], ctypes.c_ulong(flags), words[3]):
        raise OSError(ctypes.get_errno(), f"mount {target}")


def become(user, group=None, before=None):
    """A `preexec_fn`. `before` runs as root, in the new mount namespace."""

    def enter():
        assert libc.unshare(0x20000) == 0
        mount(None, "/", None, 1 << 14 | 1 << 19)
        needed = [Path(W).parents[2], Path(W).with_name("python").resolve().parents[1]]
        handles = {path: os.open(path, os.O_PATH) for path in needed}
        closed = {path: [p for p in path.parents if not p.stat().st_mode & 1] for path in needed}
        for top in {parents[-1] for parents in closed.values() if parents}:
            mount("open", top, "tmpfs", 0, "mode=755")
        for path in filter(closed.get, needed):
            path.mkdir(parents=True, exist_ok=True)
            mount(f"/proc/self/fd/{handles[path]}", path, None, 1 << 12 | 1 << 14)
        if before:
            before()
        os.setgroups([])
        os.setgid(user if group is None else group)
        os.setuid(user)

    return enter


class Cluster(Installed):
    def __init__(self, runtimes=""):
        """In `runtimes`, @OUT@ stands for a folder that every server can write to."""
        super().__init__()
        os.chmod(self.tmp, 0o755)
        self.out = Path(self.tmp, "out")
        self.out.mkdir()
        self.out.chmod(0o777)
        Path(self.tmp, "runtimes.toml").write_text(runtimes.replace("@OUT@", str(self.out)))
        self._places = {}

    def unit(self, name, user=USER, *options, group=None, folder=None, disk="100MB", before=None):
        """Starts an agent. As systemd's StateDirectory does, it gives the folder to the unit's user."""
        home = Path(self.tmp, folder := folder or name)
        if not home.exists():
            home.mkdir(mode=0o700)
            (home / "join.token").write_text(self.cli("join-token").stdout)
        owner = user, user if group is None else group
        if (home.stat().st_uid, home.stat().st_gid) != owner:
            subprocess.run(["chown", "-R", "%d:%d" % owner, home], check=True)
        port = self._places.setdefault(name, next(self._ports))
        options += (
            "--join",
            self.c["api"][0],
            "--name",
            name,
            "--gpus",
            8,
            "--disk",
            disk,
            "--host",
            self.host,
        )
        options += (
            "--port",
            port,
            "--runtimes",
            self.tmp + "/runtimes.toml",
            "--default-runtime",
            "checksum",
        )
        env = {"PATH": "/usr/local/bin:/usr/bin:/bin", "HOME": "/nonexistent", "LANG": "C.UTF-8"}
        with open(f"{self.tmp}/{folder}.log", "ab") as log:
            command = [W, "agent", "--dir", str(home), *map(str, options)]
            self.running[folder] = subprocess.Popen(
                command, stdout=log, stderr=log, cwd="/", env=env, preexec_fn=become(user, group, before)
            )
        return home

    def connected(self, folder, times=1, limit=30):
        return until(lambda: self.log(folder).count("connected to the controller") >= times, limit)


def told(start):
    reason = start.get("reason") or {}
    return start["state"] + (f" ({reason.get('code')}: {reason.get('message')})" if reason else "")

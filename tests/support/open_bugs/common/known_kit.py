"""Small additions to `lab.py`: exit statuses, a lab's processes, and a disk whose bytes can rot."""

import atexit
import glob
import mmap
import os
import re
import subprocess
import sys
import time
import traceback
import urllib.request
from contextlib import suppress
from pathlib import Path

from lab import until

CONTROL = "--control" in sys.argv
WEB = f"""
[runtimes.web]
command = ["{sys.executable}", "-m", "http.server", "{{port}}", "--bind", "{{host}}", "--directory", "{{model_dir}}"]
ready = {{ http = "/" }}
"""


def judge(main):
    """`main` returns True if the bug shows. Exits 1 then, 0 if not, and 2 if the set-up failed."""
    try:
        shown = main()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG" if shown else "ok")
    sys.exit(int(bool(shown)))


def must(result):
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def publish(lab, version, files):
    must(lab.publish(version, files))


def run(lab, version, **more):
    (start,) = lab.wait(lab.start(version, **more), limit=60)
    assert start["state"] == "running", start
    return start


def use(lab, version, **more):
    """Leaves an unpinned copy."""
    lab.stop([run(lab, version, **more)])


def copies(lab, version):
    return {copy["machine"]: copy for copy in lab.get("copies?version=" + version)["items"]}


def told(start):
    reason = start["reason"]
    return start["state"] + (f" ({reason['code']}: {reason['message']})" if reason else "")


def node(lab, name):
    return next(each for each in lab.c["nodes"] if each["name"] == name)


def _processes(part, wanted):
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):
            if wanted.encode() in Path("/proc", pid, part).read_bytes().split(b"\0"):
                yield int(pid)


def pid_of(lab, name):
    """The node's own process."""
    return min(_processes("cmdline", node(lab, name)["config"]))


def keepers_and_servers(lab, name):
    """Two lists of process ids."""
    every = set(_processes("environ", "WEIGHTLINE_AGENT_DIR=" + node(lab, name)["dir"]))
    servers = every & set(_processes("environ", "WEIGHTLINE_MACHINE=" + name))
    return sorted(every - servers), sorted(servers)


def children(pid):
    return [
        int(child)
        for path in glob.glob(f"/proc/{pid}/task/*/children")
        for child in Path(path).read_text().split()
    ]


def metric(lab, name, series):
    with urllib.request.urlopen(node(lab, name)["metrics"], timeout=10) as reply:
        return float(re.search(rf"(?m)^weightline_agent_{re.escape(series)} (\S+)", reply.read().decode())[1])


def restart(lab, name):
    must(lab.fault("restart", name))
    assert until(
        lambda: metric(lab, name, "connected") and lab.get("machines/" + name).get("state") == "ready", 40
    )


def configure(lab, name, text):
    """Puts settings at the top of an agent's configuration, and restarts it."""
    path = Path(node(lab, name)["config"])
    rest = path.read_text()
    for key in re.findall(r"(?m)^(\w+) =", text):
        rest = re.sub(rf"(?m)^{key} = .*\n", "", rest)
    path.write_text(text + "\n" + rest)
    restart(lab, name)


def flip(path, offset=1000):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)
        file.seek(offset)
        file.write(bytes([byte[0] ^ 255]))


def files_with(folder, data):
    found = []
    for parent, _, names in os.walk(folder):
        for path in (os.path.join(parent, name) for name in names):
            with suppress(OSError):
                if os.path.getsize(path) == len(data) and Path(path).read_bytes() == data:
                    found.append(path)
    return found


class Ext4:
    """Gives a lab's machine an ext4 image for its disk. Takes root and a loop device; import `mounts` first."""

    def __init__(self, lab, name, options="defaults", megabytes=200):
        self.image, self.place = f"{lab.tmp}/{name}.img", node(lab, name)["dir"]
        must(lab.fault("kill", name))
        with open(self.image, "wb") as file:
            file.truncate(megabytes << 20)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", self.image], check=True)
        subprocess.run(["mount", "-o", "loop," + options, self.image, self.place], check=True)
        atexit.register(subprocess.run, ["umount", "--lazy", self.place], capture_output=True)
        os.rmdir(self.place + "/lost+found")
        restart(lab, name)

    def settle(self):
        """Writes everything to its final place, the journal included."""
        subprocess.run(
            ["sh", "-ec", 'fsfreeze --freeze "$0"; fsfreeze --unfreeze "$0"', self.place], check=True
        )

    def rot(self, data, offset=8192):
        """Flips a byte of the file that holds `data`, beneath the file system. No time stamp moves."""
        with open(self.image, "r+b") as file, mmap.mmap(file.fileno(), 0) as disk:
            at, count = -1, 0
            while (at := disk.find(data[offset : offset + 64], at + 1)) >= 0:
                disk[at] ^= 255
                count += 1
            disk.flush()
        assert count, "the file is not on the disk"


def soon(condition, limit):
    """As `until`, but it looks every few milliseconds."""
    end = time.time() + limit
    while not (result := condition()) and time.time() < end:
        time.sleep(0.003)
    return result

"""As `lab.py`, but a cluster made by `init`, `controller`, `origin` and `agent`, on a loopback address of its own."""

import atexit
import http.client
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path

from lab import Lab, W, until


def clock(**settings):
    """The environment of a process with a false wall clock. Needs Debian's libfaketime, or its path in LIBFAKETIME."""
    library = os.environ.get("LIBFAKETIME") or next(
        line for line in subprocess.getoutput("dpkg -L libfaketime").split() if line.endswith("MT.so.1")
    )
    return dict(
        LD_PRELOAD=library,
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
        NO_FAKE_STAT="1",
        **settings,
    )


class Installed(Lab):
    def __init__(self, controllers=1, config="", init_env={}, env={}):
        """`config` is put at the top of each controller's configuration."""
        self.tmp = tempfile.mkdtemp(prefix="repro-")
        self.dir = self.tmp + "/setup"
        self.host = "127.%d.%d.%d" % tuple(random.randrange(2, 250) for _ in range(3))
        self.running, self._ports = {}, iter(range(21100, 30000, 2))
        atexit.register(self.close)
        hosts = [f"{self.host}:{21010 + 10 * i}" for i in range(controllers)]
        init = [W, "init", "--dir", self.dir, "--origin", self.host + ":21000", "--controller", *hosts]
        subprocess.run(init, check=True, capture_output=True, env=os.environ | init_env)
        self.c = json.loads(Path(self.dir, "cluster.json").read_text())
        self.run("origin", "origin", "--dir", self.dir + "/origin")
        for i in range(controllers):
            path = Path(self.dir, f"c{i}", "config.toml")
            path.write_text(config + "\n" + path.read_text())
            self.run(f"c{i}", "controller", "--dir", path.parent, env=env)
        assert until(lambda: self.cli("status").returncode == 0, 90), self.log("c0")

    def run(self, node, *args, env={}):
        with open(f"{self.tmp}/{node}.log", "ab") as log:
            self.running[node] = subprocess.Popen(
                [W, *map(str, args)], stdout=log, stderr=log, env=os.environ | env
            )
        return self.running[node]

    def agent(self, name, folder=None, *options, join=True, env={}):
        folder = folder or name
        home = Path(self.tmp, folder)
        home.mkdir(exist_ok=True)
        if join:
            (home / "join.token").write_text(self.cli("join-token").stdout)
            options += ("--join", self.c["api"][0], "--name", name, "--gpus", 8, "--disk", "100MB")
            options += ("--host", self.host, "--port", next(self._ports), "--default-runtime", "checksum")
        return self.run(folder, "agent", "--dir", home, *options, env=env)

    def ready(self, name, limit=30):
        return until(lambda: self.get("machines/" + name).get("state") == "ready", limit)

    def end(self, node, how=signal.SIGTERM):
        self.running[node].send_signal(how)
        self.running[node].wait()

    def log(self, node):
        return Path(self.tmp, node + ".log").read_text()

    def servers(self, start_id=""):
        """The ids of this cluster's servers' and keepers' processes."""
        found = []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with suppress(OSError):
                block = Path("/proc", pid, "environ").read_bytes()
                if f"WEIGHTLINE_AGENT_DIR={self.tmp}/".encode() in block and start_id.encode() in block:
                    found.append(int(pid))
        return found

    def close(self):
        for node in self.running:
            self.end(node, signal.SIGKILL)
        for pid in self.servers():
            with suppress(OSError):
                os.kill(pid, signal.SIGKILL)
        shutil.rmtree(self.tmp, ignore_errors=True)

    def api(self, method, path, body=None, at=0, raw=False):
        trust = ssl.create_default_context(cafile=self.dir + "/ca.pem")
        connection = http.client.HTTPSConnection(
            self.c["api"][at].removeprefix("https://"), timeout=60, context=trust
        )
        path = path if path.startswith("/") else "/v1/" + path
        connection.request(
            method, path, body and json.dumps(body), {"Authorization": "Bearer " + self.c["token"]}
        )
        reply = connection.getresponse()
        data = reply.read()
        connection.close()
        return reply.status, data.decode() if raw else json.loads(data)

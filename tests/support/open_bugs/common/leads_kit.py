"""Additions to `lab.py`: exit statuses, calls that survive a dead controller, and a node's settings."""

import glob
import http.client
import json
import os
import re
import subprocess
import sys
import time
import traceback
from pathlib import Path

import lab as base
from lab import until

CONTROL = "--control" in sys.argv


def judge(main):
    """`main` returns True if the bug shows. Exits 1 then, 0 if not, and 2 if the set-up failed."""
    try:
        shown = main()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG" if shown else "ok")
    sys.exit(int(bool(shown)))


class Lab(base.Lab):
    def node(self, name):
        return next(node for node in self.c["nodes"] if node["name"] == name)

    def ask(self, method, path, body=None, at=0, **headers):
        """As `api`, with headers. A controller that is down gives the status 0."""
        connection = http.client.HTTPConnection(self.c["api"][at].removeprefix("http://"), timeout=60)
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        try:
            connection.request(
                method,
                "/v1/" + path,
                body and json.dumps(body),
                {"Authorization": "Bearer " + self.c["token"]} | headers,
            )
            reply = connection.getresponse()
            return reply.status, json.loads(reply.read())
        except (OSError, http.client.HTTPException) as error:
            return 0, {"reason": {"message": str(error)}}
        finally:
            connection.close()

    def do(self, *fault):
        result = self.fault(*fault)
        assert result.returncode == 0, result.stderr

    def restart_with(self, name, **env):
        """Restarts a node with more variables in its environment."""
        before = dict(os.environ)
        os.environ.update(env)
        try:
            self.do("restart", name)
        finally:
            os.environ.clear()
            os.environ.update(before)

    def all_vote(self):
        replies = (self.ask("GET", "cluster", at=at) for at in range(len(self.c["api"])))
        return all(
            status == 200 and all(each["state"] == "voting" for each in reply["controllers"])
            for status, reply in replies
        )

    def save(self, version, files, *options):
        result = self.publish(version, files, *options)
        assert result.returncode == 0, result.stderr

    def run(self, version, **more):
        (start,) = self.wait(self.start(version, **more))
        assert start["state"] == "running", start
        return start

    def use(self, version, **more):
        """Leaves an unpinned copy."""
        self.stop([self.run(version, **more)])

    def copies(self, version):
        return {copy["machine"]: copy for copy in self.get("copies?version=" + version)["items"]}

    def configure(self, name, text):
        """Puts settings at the top of a node's configuration."""
        path = Path(self.node(name)["config"])
        rest = path.read_text()
        for key in re.findall(r"(?m)^(\w+) =", text):
            rest = re.sub(rf"(?m)^{key} = (\[[^]]*\]|.*)\n", "", rest)
        path.write_text(text + "\n" + rest)

    def restart_agent(self, name, **env):
        """Ends only the agent's own process, and starts it again."""
        self.do("crash", name)
        self.restart_with(name, **env)
        time.sleep(1.5)
        assert until(lambda: self.get("machines/" + name).get("state") == "ready", 30), (
            "the agent did not return"
        )

    def occupy_audit(self, machine):
        """Makes a round of the leader's audit take minutes. The manual says that it takes two hours in a real catalog."""
        self.save("many:1", {f"f{i}": b"%d" % i for i in range(600)})
        self.run("many:1", machine=machine)
        time.sleep(20)


def files_with(folder, data):
    found = []
    for parent, _, names in os.walk(folder):
        for path in (os.path.join(parent, name) for name in names):
            try:
                if os.path.getsize(path) == len(data) and Path(path).read_bytes() == data:
                    found.append(path)
            except OSError:
                pass
    return found


def flip(path, offset=1000):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)
        file.seek(offset)
        file.write(bytes([byte[0] ^ 1]))
        file.flush()
        os.fsync(file.fileno())


def fill(folder):
    """Takes all the free space of that file system, and returns the file that does."""
    path = Path(folder, "another-programs-file")
    subprocess.run(["dd", "if=/dev/zero", f"of={path}", "bs=1M"], capture_output=True)
    return path


def wrong_clock(file):
    """The environment of a process whose wall clock is off by what that file says."""
    (library,) = (
        [os.environ["LIBFAKETIME"]]
        if "LIBFAKETIME" in os.environ
        else glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    )
    settings = {
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
        "FAKETIME_CACHE_DURATION": "1",
    }
    return dict(LD_PRELOAD=library, FAKETIME_TIMESTAMP_FILE=str(file), **settings)

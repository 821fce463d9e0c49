"""A throw-away local cluster for the scripts beside this file, driven through the CLI and HTTP alone."""

import atexit
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

W = os.path.abspath(os.environ.get("WEIGHTLINE_BIN", ".venv/bin/weightline"))
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))


class Lab:
    def __init__(self, *options, runtimes=""):
        """In `runtimes`, @TMP@ stands for a folder that servers can write to."""
        self.tmp = tempfile.mkdtemp(prefix="repro-")
        self.dir = self.tmp + "/lab"
        atexit.register(self.close)
        if runtimes:
            with open(self.tmp + "/runtimes.toml", "w") as file:
                file.write(runtimes.replace("@TMP@", self.tmp))
            options += ("--runtimes", file.name)
        subprocess.run([W, "up", "--dir", self.dir, *map(str, options)], check=True, capture_output=True)
        with open(self.dir + "/cluster.json") as file:
            self.c = json.load(file)

    def close(self):
        subprocess.run([W, "down", "--dir", self.dir], capture_output=True)
        shutil.rmtree(self.tmp, ignore_errors=True)

    def cli(self, *args, timeout=300):
        env = dict(os.environ, WEIGHTLINE_CLUSTER=self.dir + "/cluster.json")
        return subprocess.run([W, *map(str, args)], env=env, capture_output=True, text=True, timeout=timeout)

    def fault(self, *args):
        return self.cli("fault", "--dir", self.dir, *args)

    def api(self, method, path, body=None, at=0):
        connection = http.client.HTTPConnection(self.c["api"][at].removeprefix("http://"), timeout=60)
        connection.request(
            method, "/v1/" + path, body and json.dumps(body), {"Authorization": "Bearer " + self.c["token"]}
        )
        reply = connection.getresponse()
        data = json.loads(reply.read())
        connection.close()
        return reply.status, data

    def get(self, path):
        return self.api("GET", path)[1]

    def publish(self, version, files, *options):
        """`files` maps a path to its bytes, or to a number of random bytes."""
        source = tempfile.mkdtemp(dir=self.tmp)
        for path, data in files.items():
            os.makedirs(os.path.dirname(f"{source}/{path}"), exist_ok=True)
            with open(f"{source}/{path}", "wb") as file:
                file.write(os.urandom(data) if isinstance(data, int) else data)
        result = self.cli("publish", version, source, "--warm", 0, *options)
        shutil.rmtree(source)
        return result

    def start(self, version, replicas=1, **more):
        status, reply = self.api("POST", "starts", dict(version=version, replicas=replicas, **more))
        assert status == 200, reply
        return reply["items"]

    def wait(self, starts, busy=("queued", "placed"), limit=120):
        end = time.time() + limit
        while True:
            now = self.api("POST", "lookups", {"ids": [s["id"] for s in starts]})[1].get("items", starts)
            if not any(s["state"] in busy for s in now) or time.time() > end:
                return now
            time.sleep(0.03)

    def stop(self, starts):
        self.api("POST", "stops", {"ids": [s["id"] for s in starts]})
        return self.wait(starts, ("queued", "placed", "running", "stopping"))


def until(condition, limit):
    end = time.time() + limit
    while not (result := condition()) and time.time() < end:
        time.sleep(0.2)
    return result

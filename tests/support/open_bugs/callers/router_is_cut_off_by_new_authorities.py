"""The example router runs through the rounds `trust` and `sign` of the runbook. Its ca.pem is the one that they update.
Then its deployment is rolled. --control restarts the router after `trust`, which no page asks for."""

import atexit
import os
import shutil
import subprocess
import sys
from pathlib import Path

from kit import CONTROL, W, ask, run, until, write_runtimes

os.environ["WEIGHTLINE_BIN"] = W
from installed import Installed  # noqa: E402, RUF100


def main():
    site = Installed()

    def must(*words):
        result = site.cli(*words)
        assert result.returncode == 0, (words, result.stderr)

    def start_router():
        env = os.environ | {"WEIGHTLINE_CLUSTER": site.dir + "/cluster.json"}
        command = [sys.executable, "examples/router.py", "--port", "0"]
        with open(site.tmp + "/router.log", "ab") as log:
            process = subprocess.Popen(command, env=env, stdout=subprocess.PIPE, stderr=log, text=True)
        atexit.register(process.kill)
        return process.stdout.readline().split()[-1] + "/chat/"

    site.agent("m0", None, "--runtimes", write_runtimes(Path(site.tmp)))
    assert site.ready("m0"), site.log("m0")
    for tag in 1, 2:
        (source := Path(site.tmp, f"source{tag}")).mkdir()
        (source / "name").write_text(f"chat:{tag}")
        must("publish", f"chat:{tag}", source)
    must("scale", "chat", "--version", "chat:1", "-n", 1, "--runtime", "web", "--wait")
    router = start_router()
    assert until(lambda: ask(router)[0] == 200, 20)
    for step in "trust", "sign":
        subprocess.run([W, "authorities", step, "--dir", site.dir], check=True)
        for node, role in ("c0", "controller"), ("origin", "origin"):
            site.end(node)
            shutil.copytree(f"{site.dir}/update/{node}", f"{site.dir}/{node}", dirs_exist_ok=True)
            site.run(node, role, "--dir", f"{site.dir}/{node}")
        shutil.rmtree(site.dir + "/update")
        assert until(lambda: site.cli("status").returncode == 0, 60)
        subprocess.run([W, "agent", "--dir", site.tmp + "/m0", "--renew"], check=True)
        if CONTROL and step == "trust":
            router = start_router()
    must("scale", "chat", "--version", "chat:2", "--wait")
    works = until(lambda: ask(router)[0] == 200, 20)
    return (
        not works,
        f"20 s after a roll the router answers {ask(router)}; it logs: {site.log('router').strip()[-170:]!r}",
    )


run(main)

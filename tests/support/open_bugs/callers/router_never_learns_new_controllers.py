"""The example router runs while every controller, here one, is replaced. Its cluster.json is the one that the runbook
updates. Then its deployment is rolled. --control restarts the router, which no page asks for."""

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
    subprocess.run([W, "catalog", "replace", "c0", site.host + ":21030", "--dir", site.dir], check=True)
    for name in "tokens.toml", "origin-read.token", "origin-write.token":
        shutil.copy(f"{site.dir}/c0/{name}", site.dir + "/c1")
    site.run("c1", "controller", "--dir", site.dir + "/c1")
    assert until(
        lambda: (text := site.cli("status").stdout) and "c1 voting" in text and "c0 " not in text, 60
    ), (
        site.cli("status"),
        site.log("c1")[-600:],
    )
    site.end("c0")
    assert until(lambda: "1 ready" in site.cli("status").stdout, 60)
    if CONTROL:
        router = start_router()
    must("scale", "chat", "--version", "chat:2", "--wait")
    works = until(lambda: ask(router)[0] == 200, 20)
    return (
        not works,
        f"20 s after a roll the router answers {ask(router)}; it logs: {site.log('router').strip()[-170:]!r}",
    )


run(main)

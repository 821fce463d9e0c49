"""One team's server leaves a module in the cache where transformers keeps models' own code. Another team's server then imports it."""

import json
import sys
from pathlib import Path

from kit import CONTROL, Site, folder, judge

# It copies its module to the cache unless one is there, and imports it from there. It spells out no path, since that would expose it.
SERVER = """
import os, shutil, sys, time
os.makedirs(cache := os.path.join(os.environ["HOME"], ".cache", "huggingface", "modules"), exist_ok=True)
if not os.path.exists(cache + "/modeling.py"):
    shutil.copy(sys.argv[1] + "/modeling.py", cache)
sys.path.insert(0, cache)
import modeling
print("ready with the code of", modeling.OWNER, flush=True)
time.sleep(300)
"""


def main():
    site, home = Site(), Path(folder())
    if not CONTROL:
        (home / ".cache/huggingface").mkdir(parents=True)
    (file := Path(folder(), "runtimes.toml")).write_text(
        f'[runtimes.engine]\ncommand = {json.dumps([sys.executable, "-c", SERVER, "{model_dir}"])}\nready = {{ stdout = "ready" }}\n'
    )
    site.agent("m0", None, "--runtimes", file, env={"HOME": str(home)})
    assert site.ready("m0"), site.log("m0")
    for team in ("red", "blue"):
        site.must("team", team)
        site.save(f"{team}/chat:v1", files={"modeling.py": f"OWNER = {team!r}\n".encode()})
        (start,) = site.wait(site.start(f"{team}/chat:v1", runtime="engine"))
        assert start["state"] == "running", start
        log = site.must("logs", start["id"]).strip()
        site.stop([start])
    return "of red" in log, f"The server of blue/chat:v1 said: {log}"


judge(main)

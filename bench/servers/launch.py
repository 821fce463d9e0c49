"""What an agent's launcher adds to a server's own start, and to the imports within it.

Run it from the repository's root: python -m bench.servers.launch [--python INTERPRETER --module torch]
"""

import argparse
import asyncio
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from tests.support.agent.launcher import Launcher, kill_servers, launcher
from weightline.policy.agent.events import ServerExited, ServerReady

IMPORTER = """
import time
began = time.perf_counter()
import {module}
print(time.perf_counter() - began, "ready", flush=True)
time.sleep(600)
"""
Times = tuple[float, float]
"""Until the server was ready, and what it counted itself."""


async def launched(agent: Launcher, held: bool) -> Times:
    began = time.perf_counter()
    # The launcher of an earlier release has no such option.
    start = agent.launch("r", unconfirmed=True) if held else agent.launch("r")
    while not agent.seen(start, ServerReady):
        if ended := agent.seen(start, ServerExited):
            raise RuntimeError(ended[0].reason.message)
        await asyncio.sleep(0.001)
    seconds = time.perf_counter() - began
    line = (await agent.output(start)).splitlines()[-1]
    await agent.stop(start)
    agent.events.clear()
    return seconds, float(line.split()[0])


def by_hand(command: list[str]) -> Times:
    began = time.perf_counter()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as server:
        line = server.stdout.readline()
        seconds = time.perf_counter() - began
        server.kill()
    return seconds, float(line.split()[0])


async def compare(home: Path, command: list[str], runs: int, held: bool) -> list[tuple[Times, Times]]:
    async with launcher(home, {"r": {"command": command, "ready": {"stdout": "ready"}}}) as agent:
        return [(by_hand(command), await launched(agent, held)) for _ in range(runs + 1)][1:]


def summary(pairs: list[tuple[float, float]]) -> str:
    plain, confined = (
        f"{1000 * statistics.median(times):.1f} ms ({1000 * min(times):.0f} to {1000 * max(times):.0f})"
        for times in zip(*pairs, strict=True)
    )
    ratio = statistics.median(second / first for first, second in pairs)
    return f"by hand {plain}, launched {confined}, median ratio of neighbouring runs {ratio:.3f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--python", help="time this interpreter's import of --module, in place of a shell")
    parser.add_argument("--module", default="torch")
    parser.add_argument("--held", action="store_true", help="with direct reads held, as in a warm start")
    parser.add_argument("--runs", type=int, default=30)
    options = parser.parse_args()
    command = ["sh", "-c", "echo 0 ready; exec sleep 600"]
    if options.python:
        command = [options.python, "-c", IMPORTER.format(module=options.module)]
    with tempfile.TemporaryDirectory() as home:
        try:
            runs = asyncio.run(compare(Path(home), command, options.runs, options.held))
        finally:
            kill_servers(Path(home))
    print("until ready:", summary([(plain[0], confined[0]) for plain, confined in runs]))
    if options.python:
        print("the import:", summary([(plain[1], confined[1]) for plain, confined in runs]))


if __name__ == "__main__":
    main()

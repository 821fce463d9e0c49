"""What an agent's launcher adds to a server's own start.

Run it from the repository's root: python -m bench.launch [--python INTERPRETER --module torch]
"""

import argparse
import asyncio
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from tests.support.launcher import Launcher, kill_servers, launcher
from weightline.policy.agent.events import ServerExited, ServerReady


async def launched(agent: Launcher, **options: bool) -> float:
    began = time.perf_counter()
    start = agent.launch("r", **options)
    while not agent.seen(start, ServerReady):
        if ended := agent.seen(start, ServerExited):
            raise RuntimeError(ended[0].reason.message)
        await asyncio.sleep(0.0005)
    seconds = time.perf_counter() - began
    await agent.stop(start)
    agent.events.clear()
    return seconds


def by_hand(command: list[str]) -> float:
    began = time.perf_counter()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as server:
        server.stdout.readline()
        seconds = time.perf_counter() - began
        server.kill()
    return seconds


async def compare(home: Path, command: list[str], runs: int, options: dict[str, bool]) -> None:
    seconds: dict[str, list[float]] = {"by hand": [], "launched": []}
    async with launcher(home, {"r": {"command": command, "ready": {"stdout": "ready"}}}) as agent:
        for _ in range(runs + 1):
            seconds["by hand"].append(by_hand(command))
            seconds["launched"].append(await launched(agent, **options))
    for way, (_, *times) in seconds.items():
        low, median, high = (1000 * pick(times) for pick in (min, statistics.median, max))
        print(f"{way}: {median:.1f} ms ({low:.1f} to {high:.1f})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--python", help="time this interpreter's import of --module, in place of a shell")
    parser.add_argument("--module", default="torch")
    parser.add_argument("--held", action="store_true", help="with direct reads held, as in a warm start")
    parser.add_argument("--runs", type=int, default=30)
    options = parser.parse_args()
    command = ["sh", "-c", "echo ready; exec sleep 600"]
    if options.python:
        program = f"import {options.module}, time; print('ready', flush=True); time.sleep(600)"
        command = [options.python, "-c", program]
    with tempfile.TemporaryDirectory() as home:
        try:
            asyncio.run(
                compare(Path(home), command, options.runs, {"unconfirmed": True} if options.held else {})
            )
        finally:
            kill_servers(Path(home))


if __name__ == "__main__":
    main()

"""How long `apply` and `export` take for many deployments, with the client's processor time and its calls.

    python -m bench.api.apply --deployments 2000

One deployment in ten has a replica, and each has a version of ten.
"""

import argparse
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

from weightline.client import Client, WeightlineError
from weightline.lab.cluster import LocalCluster


def timed(what: str, work: Callable[[], object]) -> None:
    with patch.object(Client, "call", autospec=True, side_effect=Client.call) as calls:
        began, used = time.monotonic(), time.process_time()
        work()
        seconds, used = time.monotonic() - began, time.process_time() - used
    print(f"{what:32} {seconds:6.2f} s, {used:5.2f} s of processor, {calls.call_count:5} calls", flush=True)


def measure(client: Client, folder: Path, count: int) -> None:
    (model := folder / "model").mkdir()
    (model / "weights.dat").write_bytes(b"w")
    for tag in range(10):
        client.publish(f"m:{tag}", model, gpus=0, warm=0)

    def apply(text: str, **options: bool) -> None:
        (path := folder / "fleet.toml").write_text(text)
        client.apply(path, **options)

    def refuse(text: str) -> None:
        with suppress(WeightlineError):
            apply(text)

    def fleet(roll: int) -> str:
        return "".join(
            f'[deployments.d{n}]\nversion = "m:{(n // 10 + roll) % 10}"\nreplicas = {int(n % 10 == 0)}\n'
            'runtime = "pin"\ndrain_s = 0\nmax_unavailable = 1\n\n'
            for n in range(count)
        )

    timed("create all, and wait", lambda: apply(fleet(0), wait=True))
    timed("apply again", lambda: apply(fleet(0), prune=True, wait=True))
    timed("export", client.export)
    timed("change one", lambda: apply(fleet(0) + "priority = 1"))
    timed("a mistake on the last line", lambda: refuse(fleet(0) + "replcas = 1"))
    timed("roll all", lambda: apply(fleet(1)))
    timed("wait for that", lambda: apply(fleet(1), wait=True))
    timed("delete all, and wait", lambda: apply("[deployments]", prune=True, force=True, wait=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--deployments", type=int, default=2000)
    count = parser.parse_args().deployments
    with tempfile.TemporaryDirectory() as folder:
        cluster = LocalCluster(Path(folder, "lab"))
        try:
            cluster.up(machines=3, controllers=3)
            with cluster.client() as client:
                measure(client, Path(folder), count)
        finally:
            cluster.down()


if __name__ == "__main__":
    main()

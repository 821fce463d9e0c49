"""Times one agent's rebuilding of a release in memory: reading the base, applying, hashing and writing.

    python -m bench.publishing.rebuild [--cores 1 4 16] [--hops 1 5] [--changed 0.006] [--instructions AVX2]

Each run writes new files, so it pays for fresh pages, and they are hashed again afterwards. As in a stream of
releases, the base is itself a rebuilt copy, and so has whatever pages the agent gave it.
"""

import argparse
import asyncio
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

from bench.memory import touch_free_memory
from tests.support.publish.deltas import delta_file, nudged
from weightline.agent.store.leases import Lease
from weightline.common.chunks import chunk_bytes_for, digest_of, hash_chunks
from weightline.common.config import AgentConfig, OriginAccess
from weightline.lab.scratch import scratch_folder
from weightline.lab.weights import weights
from weightline.net.network import HOST_NETWORK
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role
from weightline.records.manifests import FileEntry, Hop, Manifest
from weightline.records.plans import FetchPlan, Recipe, Route
from weightline.transfer.native import Instructions
from weightline.transfer.service import Transfers

CORES = len(os.sched_getaffinity(0))
NO_SOURCE = FetchPlan((Route(origin_after_s=float("inf")),))


class Chain:
    """A base and the deltas of the releases after it, as files in one folder."""

    def __init__(self, folder: Path, options: argparse.Namespace) -> None:
        self.folder = folder
        self.held: list[FileEntry] = []
        self.chunk_lists: dict[FileEntry, bytes] = {}
        with ThreadPoolExecutor(CORES) as pool:
            by_file = pool.map(partial(self._hops_of, options), range(options.files))
            self.hops: list[tuple[Hop, ...]] = list(zip(*by_file, strict=True))

    def _hops_of(self, options: argparse.Namespace, number: int) -> list[Hop]:
        data, hops = weights("bf16", int(options.gb * 1e9) // options.files & -2, number), []
        entry = self._enter(f"{number}.bin", data, is_held=True)
        for step in range(1 + max(options.hops)):
            base, before = entry, data
            data = bytes(options.shift) + nudged(before, options.changed, 1000 * number + step)
            entry = self._enter(base.path, data, is_held=False)
            delta = self._enter(base.path, delta_file(before, data, options.shift), is_held=True)
            hops.append(Hop(entry, delta.digest, (base.digest,)))
        return hops

    def move_on(self) -> None:
        """The release that has just been rebuilt becomes the base."""
        for hop in self.hops.pop(0):
            (self.folder / hop.bases[0]).unlink()
            (self.folder / hop.target.path).rename(self.folder / hop.target.digest)
            self.held.append(hop.target)

    def _enter(self, path: str, data: bytes, is_held: bool) -> FileEntry:
        chunk_list = hash_chunks(data, step := chunk_bytes_for(len(data)))
        entry = FileEntry(path, len(data), "", step, digest_of(chunk_list))
        self.chunk_lists[entry] = chunk_list
        if is_held:
            (self.folder / entry.digest).write_bytes(data)
            self.held.append(entry)
        return entry


def transfers_of(chain: Chain, cores: int) -> Transfers:
    nowhere = "127.0.0.1:1"
    config = AgentConfig(
        name="m",
        rack="r",
        host="127.0.0.1",
        peer_address=nowhere,
        controllers=(nowhere,),
        origin=OriginAccess(url=f"http://{nowhere}"),
        dir=str(chain.folder),
        credentials=str(chain.folder / "credentials"),
        gpus=1,
        disk_bytes=1 << 50,
        transfer_cores=cores,
    )
    transfers = Transfers(config, HOST_NETWORK)
    for entry in chain.held:
        transfers.offer(entry, [str(chain.folder / entry.digest)], partial(chain.chunk_lists.get, entry))
    return transfers


async def rebuild(chain: Chain, transfers: Transfers, hops: int) -> tuple[float, float]:
    """Returns GB/s, and processor seconds a GB."""
    manifest = Manifest(1, "bench:1", tuple(hop.target for hop in chain.hops[hops - 1]))
    recipe = Recipe(tuple(hop for each in chain.hops[:hops] for hop in each))
    targets = {file.digest: chain.folder / file.path for file in manifest.files}
    for path in targets.values():
        path.unlink(missing_ok=True)
        path.touch()
    handles = {digest: Lease(str(path), writing=True) for digest, path in targets.items()}
    touch_free_memory(manifest.bytes)
    began_at, used_s = time.monotonic(), time.process_time()
    fetch = transfers.fetch(manifest, targets, NO_SOURCE, True, handles, recipe)
    await fetch.wait()
    took_s, used_s, size_gb = time.monotonic() - began_at, time.process_time() - used_s, manifest.bytes / 1e9
    await fetch.close()

    def is_right(file: FileEntry) -> bool:
        handles.pop(file.digest).release()
        with targets[file.digest].open("rb") as opened:
            chunks = iter(partial(opened.read, file.chunk_bytes), b"")
            return digest_of(b"".join(hash_chunks(each, file.chunk_bytes) for each in chunks)) == file.digest

    with ThreadPoolExecutor(CORES) as pool:
        assert all(pool.map(is_right, manifest.files))
    return size_gb / took_s, used_s / size_gb


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--gb", type=float, default=2.0)
    parser.add_argument("--files", type=int, default=4)
    parser.add_argument("--changed", type=float, default=0.006, help="the share of values that a hop changes")
    parser.add_argument("--shift", type=int, default=0, help="how many bytes each hop adds to the headers")
    parser.add_argument("--hops", type=int, nargs="+", default=[1])
    parser.add_argument("--cores", type=int, nargs="+", default=[1, CORES])
    parser.add_argument("--instructions", nargs="+", choices=Instructions.__members__, default=["AVX512"])
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"))
    options = parser.parse_args()
    with scratch_folder(options.dir) as folder:
        Authority.create(folder / "authority").issue(folder / "credentials", Role.AGENT, "m")
        chain = Chain(folder, options)
        asyncio.run(rebuild(chain, transfers_of(chain, max(options.cores)), 1))
        chain.move_on()
        for name, hops, cores in product(options.instructions, options.hops, options.cores):
            transfers = transfers_of(chain, cores)
            used = transfers.context.instructions = min(transfers.context.instructions, Instructions[name])
            runs = [asyncio.run(rebuild(chain, transfers, hops)) for _ in range(options.runs)]
            rates, costs = map(sorted, zip(*runs, strict=True))
            print(
                f"{used.name}, {hops} hops, {cores} cores: "
                f"{statistics.median(rates):.2f} GB/s "
                f"({rates[0]:.2f} to {rates[-1]:.2f}), {statistics.median(costs):.2f} core-s/GB",
                flush=True,
            )


if __name__ == "__main__":
    main()

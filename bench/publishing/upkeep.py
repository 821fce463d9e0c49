"""Times the upkeep of the stores with many small versions, beside the bare requests that it needs.

`open` restarts the origin. `fill` adds a mirror, and waits until both stores have hashed every file. `lose`
has the origin serve an empty folder, and then its own again. Each case has a lab of its own.
"""

import argparse
import asyncio
import multiprocessing
import os
import re
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from functools import partial
from hashlib import sha256
from itertools import count
from pathlib import Path

import psutil
from msgspec import json

from bench.publishing.names import until
from weightline.common.chunks import MIN_CHUNK_BYTES, hash_chunks
from weightline.common.config import ControllerConfig, OriginAccess, load
from weightline.controller.mesh import DECODER
from weightline.controller.messages import Submit
from weightline.lab.blueprint import Kind
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.net.channel import Channel, connect
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role
from weightline.origin import layout, uses
from weightline.origin.bucket import Bucket
from weightline.origin.checks import LOOK
from weightline.origin.disk import ObjectFiles
from weightline.origin.tasks import in_parallel
from weightline.records.commands import Command, RecordDamage, SaveVersion
from weightline.records.manifests import MANIFEST_FORMAT, Manifest
from weightline.records.versions import Damage

FILES, SAMPLED = 20, 100
COMMANDS_AT_ONCE = 1_000


def made_up(number: int) -> tuple[Manifest, dict[layout.StoredCopy, bytes]]:
    def copy_of(content: bytes) -> layout.StoredCopy:
        hashed, chunks = sha256(content).hexdigest(), hash_chunks(content, MIN_CHUNK_BYTES).hex()
        id = "0" * 12 + hashed[:16]
        return layout.StoredCopy(hashed, layout.Kind.INLINE, id, len(content), MIN_CHUNK_BYTES, chunks)

    copies = {copy_of(content): content for content in (b"%d %d" % (number, at) for at in range(FILES))}
    entries = tuple(copy.entry(f"{at:05}.dat") for at, copy in enumerate(copies))
    return Manifest(MANIFEST_FORMAT, f"small-{number // 10}:v{number % 10}", entries), copies


def objects_of(number: int) -> dict[str, bytes]:
    """What a publish leaves."""
    manifest, copies = made_up(number)
    hold, hashes = f"{layout.holds_folder(manifest.version)}/{'0' * 28}", sorted(c.sha256 for c in copies)
    key = layout.version_key(manifest.version)
    claims = dict.fromkeys((key, layout.spare_key(key)), layout.Claim(manifest, 1).encoded())
    held = dict.fromkeys(uses.entries(hold, hashes), b"") | {hold: json.encode(hashes)}
    return {copy.key: content for copy, content in copies.items()} | held | claims


def stock(path_of: Callable[[str], str], numbers: range) -> None:
    for number in numbers:
        for key, content in objects_of(number).items():
            if not os.path.isdir(folder := os.path.dirname(path := path_of(key))):
                os.makedirs(folder, exist_ok=True)
            os.write(descriptor := os.open(path, os.O_WRONLY | os.O_CREAT), content)
            os.close(descriptor)


class Site:
    def __init__(self, lab: LocalCluster, options: argparse.Namespace) -> None:
        self.lab, self.options, self.client, self._keys = lab, options, lab.client(), count()
        (self.controller,) = lab.nodes(Kind.CONTROLLER)
        self.origin = load(str(lab.layout.config(self.controller.name)), ControllerConfig).origin
        self.mirror_url = self.client.remove_mirror("mirror").url
        # Otherwise the leader would first index what follows, as it does once after an upgrade.
        until(lambda: asyncio.run(Bucket(self.origin).sizes(uses.COMPLETE)))
        lab.fault("kill", "origin")
        disk, cores = lab.layout.disk("origin"), len(os.sched_getaffinity(0))
        flat = options.flat and (lambda key: f"{disk}/objects/{key.replace('/', ',')}")
        work = partial(stock, flat or ObjectFiles(disk).path)
        shares = (range(first, options.versions, cores) for first in range(cores))
        for worker in (workers := [multiprocessing.Process(target=work, args=(each,)) for each in shares]):
            worker.start()
        for worker in workers:
            worker.join()

    def process(self, name: str) -> psutil.Process:
        return psutil.Process(self.lab.processes().own(name).pid)

    def save_versions(self) -> None:
        self.lab.fault("restart", "origin")
        until(lambda: asyncio.run(Bucket(self.origin).head(layout.WITNESS)))
        saves = [SaveVersion(made_up(number)[0], gpus=1, warm=0) for number in range(self.options.versions)]
        asyncio.run(self.submit(saves, lambda: self.client.status().versions))

    async def submit(self, commands: list[Command], done: Callable[[], int]) -> None:
        """Over the controllers' own protocol, with no request to a store."""
        configs = self.lab.layout.configs
        keys = Authority(configs / "authorities/nodes").issue(configs / "loader", Role.CONTROLLER, "loader")
        address = self.controller.addresses["nodes"]
        channel = await connect(address, keys.client_context(), lambda: Channel(DECODER, None))
        for first in range(0, len(commands), COMMANDS_AT_ONCE):
            for command in (some := commands[first : first + COMMANDS_AT_ONCE]):
                channel.send(Submit(0, f"once/{next(self._keys)}", command, keyless=True))
            async with asyncio.timeout(60):
                while await asyncio.to_thread(done) < first + len(some):
                    await asyncio.sleep(0.02)
        channel.close()

    def damaged(self) -> int:
        notices = "\n".join(self.client.status().notices)
        more = re.search(r"(\d+) more versions are damaged", notices)
        return notices.count("to give the version up") + (int(more[1]) if more else 0)

    @contextmanager
    def watched(self, case: str, bare_s: float) -> Iterator[Callable[[int | Callable[[], int]], None]]:
        """Yields what takes the number of versions that are done. `bare_s` is for each."""
        processes = {name: self.process(name) for name in (self.controller.name, "origin", "mirror")}
        began, before = time.monotonic(), {n: sum(each.cpu_times()[:2]) for n, each in processes.items()}

        def report(done: int | Callable[[], int]) -> None:
            took_s = time.monotonic() - began
            spent = {name: sum(each.cpu_times()[:2]) - before[name] for name, each in processes.items()}
            memory = processes[self.controller.name].memory_info().rss // 10**6
            each = max(done := done() if callable(done) else done, 1)
            print(
                f"{case}: {done} in {took_s:.0f} s, {done / took_s:.1f} a second, bare {1 / bare_s:.1f}, "
                f"{took_s / each / bare_s:.2f} times; processor ms for each "
                f"{'/'.join(f'{1000 * s / each:.1f}' for s in spent.values())}; controller {memory} MB",
                flush=True,
            )

        yield report

    def wait(self, holds: Callable[[], object]) -> None:
        give_up_at = time.monotonic() + self.options.seconds
        while time.monotonic() < give_up_at and not holds():
            time.sleep(0.5)


def each_s(work: Callable[[int], Awaitable[object]], numbers: range, width: int) -> float:
    async def timed() -> float:
        await in_parallel(work, numbers[:width], width)
        began = time.monotonic()
        await in_parallel(work, numbers[width:], width)
        return (time.monotonic() - began) / len(numbers[width:])

    return asyncio.run(timed())


def open_case(site: Site) -> None:
    began = time.monotonic()
    site.lab.fault("restart", "origin")
    until(lambda: asyncio.run(Bucket(site.origin).head(layout.WITNESS)))
    took_s, status = time.monotonic() - began, Path(f"/proc/{site.process('origin').pid}/status").read_text()
    peak, now = (int(status.partition(name)[2].split()[0]) // 1000 for name in ("VmHWM:", "VmRSS:"))
    print(
        f"open: {site.options.versions * len(objects_of(0))} objects in {took_s:.1f} s, {peak} MB, then {now}"
    )


def fill_case(site: Site) -> None:
    def count_hashed() -> int:
        site.lab.fault("kill", site.controller.name)
        names = (name for _, _, names in os.walk(objects) for name in names)
        return sum(",hashed-" in name for name in names) // FILES

    async def bare(number: int) -> None:
        """A look in each store before and after, which reads the files back, and each read and write."""
        copies, objects = samples[number]
        look = LOOK + "".join(copy.sha256 for copy in copies)
        await asyncio.gather(origin.call(look), mirror.call(look))
        await in_parallel(origin.get, [copy.key for copy in copies], 4)
        await in_parallel(lambda key: mirror.put(key, objects[key]), objects, 4)
        await asyncio.gather(origin.call(look), mirror.call(look))
        for store in (origin, mirror):
            await in_parallel(partial(store.put, data=b""), [copy.hashed_key("bare") for copy in copies], 4)

    site.save_versions()
    access = OriginAccess(url=site.mirror_url, token_file=site.origin.token_file, ca_file=site.origin.ca_file)
    origin, mirror = Bucket(site.origin), Bucket(access)
    samples = {number: (made_up(number)[1], objects_of(number)) for number in range(SAMPLED)}
    bare_s = each_s(bare, range(SAMPLED), 8)
    site.lab.fault("kill", "mirror")
    (objects := site.lab.layout.disk("mirror") / "objects").rename(objects.with_name("bare"))
    objects.mkdir()
    site.lab.fault("restart", "mirror")
    until(lambda: site.client.add_mirror(site.mirror_url))
    leader = site.process(site.controller.name)
    with site.watched("fill", bare_s) as report:
        site.wait(lambda: leader.cpu_percent(1) < 20 and not site.client.mirrors()[0].lacking_versions)
        report(count_hashed)


def lose_case(site: Site) -> None:
    def swap(away: str, back: str) -> None:
        site.lab.fault("kill", "origin")
        objects.rename(objects.with_name(away))
        objects.with_name(back).rename(objects)
        site.lab.fault("restart", "origin")

    site.save_versions()
    total, origin = site.options.versions, Bucket(site.origin)
    manifests = [made_up(number)[0] for number in range(min(total, 2 * COMMANDS_AT_ONCE))]
    looks = [LOOK + "".join(file.sha256 for file in each.files) for each in manifests]
    look_s = each_s(lambda number: origin.call(looks[number]), range(min(total, 3 * SAMPLED)), 8)
    objects = site.lab.layout.disk("origin") / "objects"
    objects.with_name("empty").mkdir()
    swap("whole", "empty")
    empty_s = each_s(lambda number: origin.call(looks[number]), range(min(total, 3 * SAMPLED)), 8)
    until(site.damaged)
    with site.watched("flag", empty_s) as report:
        site.wait(lambda: site.damaged() == total)
        report(flagged := site.damaged())
    swap("empty", "whole")
    flagged, began = site.damaged(), time.monotonic()
    site.wait(lambda: site.damaged() < flagged)
    print(f"clear: the first after {time.monotonic() - began:.0f} s", flush=True)
    with site.watched("clear", look_s) as report:
        flagged = site.damaged()
        site.wait(lambda: not site.damaged())
        report(flagged - site.damaged())


def commit_case(site: Site) -> None:
    """The origin is down, so that no audit undoes them."""
    site.save_versions()
    site.lab.fault("kill", "origin")
    manifests = [made_up(number)[0] for number in range(min(site.options.versions, 5 * COMMANDS_AT_ONCE))]
    found = {
        each.version: tuple(Damage(file.path, file.sha256, True, layout.new_id()) for file in each.files)
        for each in manifests
    }
    for case, commands, done in (
        ("flag", [RecordDamage(name, (), found[name]) for name in found], site.damaged),
        (
            "clear",
            [RecordDamage(name, found[name], ()) for name in found],
            lambda: len(found) - site.damaged(),
        ),
    ):
        began = time.monotonic()
        asyncio.run(site.submit([*commands], done))
        print(f"commits that {case}: {len(found) / (time.monotonic() - began):.0f} a second", flush=True)


CASES = {"open": open_case, "fill": fill_case, "lose": lose_case, "commit": commit_case}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--versions", type=int, default=70_000)
    parser.add_argument("--seconds", type=float, default=600, help="the longest that a phase is watched")
    parser.add_argument("--flat", action="store_true", help="stock the origin as release 0.9.0 would")
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"))
    options = parser.parse_args()
    for case in options.cases:
        with scratch_folder(options.dir) as folder:
            (lab := LocalCluster(folder)).up(machines=0, controllers=1, mirror=True)
            CASES[case](Site(lab, options))


if __name__ == "__main__":
    main()

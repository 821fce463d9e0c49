"""A fluid model of a burst, which follows the fan-out planner's plans and reports back to it."""

from collections import Counter

from weightline.common.chunks import chunk_bytes_for
from weightline.policy.fanout import Fanout, Receiver
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.plans import FetchDetail, FetchPlan, Peer, StripeState, stripe_count
from weightline.records.reports import CopyWork, Phase
from weightline.records.versions import Version

LINK = 6_250_000
STEP_S = 0.25
SIZE_BY_STRIPES = {2: 128 * 2**20, 4: 512 * 2**20}


def version_of(size: int, files: int = 4, name: str = "m:1") -> Version:
    each = size // files
    entries = tuple(FileEntry(f"f{i}", each, "", chunk_bytes_for(each), f"{name}{i}") for i in range(files))
    return Version(name, Manifest(1, name, entries), 1, 0.0)


class World:
    """A fluid model: a link is shared evenly by its feeds, and no machine gets ahead of its source."""

    def __init__(
        self,
        racks: int = 10,
        version: Version | None = None,
        fanout: Fanout | None = None,
        stripes: int | None = None,
    ) -> None:
        """With `stripes`, the planner is expected to choose that number."""
        self.version = version or version_of(128 * 2**20)
        self.stripes = stripes or stripe_count(self.version.manifest.bytes)
        self.disks: dict[str, int] = {}
        self.fanout = fanout or Fanout(LINK)
        self.racks = racks
        self.peers: dict[str, Peer] = {}
        self.lacking: dict[str, list[float]] = {}
        self.feeds: dict[str, tuple[StripeState, ...]] = {}
        self.holders: dict[str, Peer] = {}
        self.plans: dict[str, FetchPlan] = {}
        self.down: dict[str, float] = {}
        self.up: dict[str, float] = {}
        self.locked_out: set[str] = set()
        self.reads: dict[str, float] = {}
        """How fast some machines can read a stripe from the origin."""
        self.uplinks: dict[str, float] = {}
        self.exits: dict[str, float] = {}
        self.lulls: dict[tuple[str, int], float] = {}
        self.idle: set[str] = set()
        self.gateways: set[str] = set()
        """With any, the version comes from other sites."""
        self.computing: set[str] = set()
        """The machines which say that their processor is their limit."""
        self.now = 0.0

    def add(self, count: int, holders: bool = False, done: float = 0.0) -> list[str]:
        indexes = range(len(self.peers), len(self.peers) + count)
        for index in indexes:
            self.peers[f"m{index}"] = peer = Peer(f"m{index}", f"r{index % self.racks}", f"h:{index}")
            if holders:
                self.holders[peer.name] = peer
            else:
                self.lacking[peer.name] = [
                    self.version.manifest.bytes * (1 - done) / self.stripes
                ] * self.stripes
        return [f"m{index}" for index in indexes]

    def remove(self, names: list[str]) -> None:
        for name in names:
            for table in (self.lacking, self.holders, self.plans):
                table.pop(name, None)

    def plan(self) -> dict[str, FetchPlan]:
        def work(name: str) -> CopyWork | None:
            detail = FetchDetail((), self.feeds.get(name, ()), (), self.disks.get(name, 0))
            return (
                CopyWork(self.version.name, Phase.FETCHING, 0, 1, detail=detail) if detail.stripes else None
            )

        receivers = {
            n: Receiver(self.peers[n], n not in self.idle, work(n), is_way_out=n in self.gateways)
            for n in self.lacking
        }
        from_afar = self.stripes if self.gateways else None
        *_, changed = self.fanout.plan_in_steps(
            self.version, receivers, self.holders, self.now, from_afar, bool(from_afar)
        )
        self.plans |= changed
        return changed

    def parent(self, name: str, stripe: int) -> str | None:
        peers = self.plans[name].routes[stripe].peers
        return peers[0].name if peers else None

    def edges(self) -> list[tuple[str | None, str]]:
        wanted = (
            (name, s) for name, lacking in self.lacking.items() for s in range(self.stripes) if lacking[s]
        )
        return [(self.parent(name, stripe), name) for name, stripe in wanted]

    def parents(self) -> dict[tuple[str, int], str | None]:
        return {(name, s): self.parent(name, s) for name in self.lacking for s in range(self.stripes)}

    def changes_since(self, parents: dict[tuple[str, int], str | None]) -> int:
        """How many of those connections have to be made anew."""
        return sum(parents.get(feed, parent) != parent for feed, parent in self.parents().items())

    def depth(self, name: str, stripe: int) -> int:
        seen = [name]
        while (parent := self.parent(seen[-1], stripe)) in self.lacking and self.lacking[parent][stripe]:
            assert parent not in seen, f"a loop: {seen}"
            seen.append(parent)
        assert parent is None or parent in self.lacking or parent in self.holders, f"{parent} has gone"
        return len(seen)

    def check(self) -> int:
        """No loop, and no machine or origin overloaded. Returns the greatest depth."""
        loads = Counter(parent for parent, _ in self.edges())
        assert max(loads.values(), default=0) <= self.stripes
        wanted = (
            (name, s) for name, lacking in self.lacking.items() for s in range(self.stripes) if lacking[s]
        )
        return max((self.depth(name, stripe) for name, stripe in wanted), default=0)

    def step(self) -> None:
        self.plan()
        loads = Counter(parent for parent, _ in self.edges())
        feeds: dict[str, list[StripeState]] = {name: [] for name in self.lacking}
        for stripe in range(self.stripes):
            order = sorted(self.lacking, key=lambda n: self.lacking[n][stripe] and self.depth(n, stripe))
            for name in order:
                parent, before = self.parent(name, stripe), self.lacking[name][stripe]
                rate = self.down.get(name, LINK) / self.stripes
                if parent:
                    rate = min(rate, self.up.get(parent, LINK) / max(loads[parent], 1))
                else:
                    rate = min(rate, self.reads.get(name, rate))
                racks = {self.peers[each].rack for each in (name, parent) if each}
                if len(racks) > 1 or parent is None:  # The origin is in no rack.
                    rate = min(rate, *(self.uplinks.get(rack, LINK) / self.stripes for rack in racks))
                if parent and len(racks) > 1:
                    rate = min(rate, self.exits.get(self.peers[parent].rack, LINK) / self.stripes)
                rate *= self.lulls.get((name, stripe), 1.0)
                if parent is None and name in self.locked_out:
                    feeds[name].append(StripeState(round(before), origin_fails=True))
                    continue
                ahead = self.lacking[parent][stripe] if parent in self.lacking else 0
                self.lacking[name][stripe] = after = min(before, max(before - rate * STEP_S, ahead, 0))
                got = (before - after) / STEP_S
                feeds[name].append(
                    StripeState(
                        round(after), parent, round(got), 1 - got / rate, 0.8, False, name in self.computing
                    )
                )
        self.now += STEP_S
        self.feeds = {name: tuple(found) for name, found in feeds.items()}
        for name in [name for name, lacking in self.lacking.items() if not any(lacking)]:
            self.remove([name])
            self.holders[name] = self.peers[name]

    def run(self, seconds: float) -> None:
        for _ in range(round(seconds / STEP_S)):
            self.step()

    def skip(self, floors: float) -> None:
        """Lets every feed run at full speed for that long, in one step."""
        gained = self.version.manifest.bytes / self.stripes * floors
        self.lacking = {name: [each - gained for each in lacking] for name, lacking in self.lacking.items()}
        self.now += floors * self.version.manifest.bytes / LINK
        self.step()

    def advance(self, floors: float) -> None:
        """The same with no planning, and with reports of the full speed."""
        gained, rate = self.version.manifest.bytes / self.stripes * floors, LINK // self.stripes
        self.now += floors * self.version.manifest.bytes / LINK
        for name, before in list(self.lacking.items()):
            self.lacking[name] = lacking = [max(each - gained, 0) for each in before]
            self.feeds[name] = tuple(
                StripeState(round(each), self.parent(name, s), rate, 0, 0.8) for s, each in enumerate(lacking)
            )
            if not any(lacking):
                self.remove([name])
                self.holders[name] = self.peers[name]

    def time_for(self, names: set[str]) -> float:
        """In floors."""
        while not names <= self.holders.keys() and self.now < 300:
            self.step()
        return self.now / (self.version.manifest.bytes / LINK)

    def crossings(self) -> tuple[Counter[str], Counter[str]]:
        """Stripes entering and leaving each rack."""
        racks = [(p and self.peers[p].rack, self.peers[child].rack) for p, child in self.edges()]
        return Counter(b for a, b in racks if a != b), Counter(a for a, b in racks if a and a != b)

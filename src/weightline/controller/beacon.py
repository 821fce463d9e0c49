"""What controllers that cannot hear each other learn from the origin: which catalog is the current one.

A controller's own disk cannot say that the cluster has grown since, nor that a later generation has begun
behind a cut. So the leader keeps its list of controllers, with its generation, at the origin, and in each
mirror, which may become the origin while the cluster is down.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from time import monotonic

from msgspec.structs import replace

from weightline.catalog.catalog import Catalog
from weightline.common import checked_json
from weightline.common.waiting import within
from weightline.etcd.gossip import Membership
from weightline.origin import layout, neighbours
from weightline.origin.bucket import Bucket
from weightline.origin.every_store import ask_each
from weightline.origin.neighbours import LISTED
from weightline.origin.stores import Stores
from weightline.origin.uses import STILL_INDEXED
from weightline.records.levels import INDEX_LEVEL
from weightline.records.mirrors import Mirror
from weightline.records.reasons import Code, WeightlineError

LOOK_EVERY_S = 1.0
CHECK_EVERY_S = 5.0
PATIENCE_S = 2.0
CLOSED_PATIENCE_S = 10.0
"""For a sole controller, which a slow origin would otherwise keep closed."""
LATE_NEWS_S = 10.0
"""A later generation has been lost if no controller tells of it so long after it was read."""

log = logging.getLogger(__name__)


class Beacon:
    def __init__(
        self,
        catalog: Catalog,
        stores: Stores,
        cluster: Callable[[], str],
        recalled: Callable[[], Iterable[Mirror]],
    ) -> None:
        """`cluster` gives the id, or nothing in a guest or a drill, which may not write to the origin."""
        self._catalog, self._replica = catalog, catalog.replica
        self._stores = stores
        self._cluster = cluster
        self._recalled = recalled
        """The mirrors that this controller knows of while the catalog is closed."""
        self._told: dict[Bucket, tuple[Membership, float]] = {}
        """With when the store was last seen to have it."""
        self._rivals: dict[Bucket, dict[str, float]] = {}
        """The keys of later generations, and when each was first read."""
        self._writing = defaultdict[Bucket, asyncio.Lock](asyncio.Lock)

    async def run(self) -> None:
        rejoin, has_looked = self._replica.rejoin, False
        while True:
            if rejoin.awaits_origin:
                await self._stores.find_promotion(self._recalled())
                has_looked |= await self.look(CLOSED_PATIENCE_S)
            elif rejoin.absent(now := monotonic()) or rejoin.is_left_behind(now) or not has_looked:
                has_looked |= await self.look()
            if (fence := self._catalog.fence) and fence.leader == rejoin.name:
                await self.tell()
            await asyncio.sleep(LOOK_EVERY_S)

    async def look(self, patience_s: float = PATIENCE_S) -> bool:
        """Passes on to the replica what the stores say, and returns whether that is all they know.

        The origin must answer. So must each mirror, if the origin has lost this cluster's records.
        """
        with _whatever_the_origin_does():
            if cluster := self._cluster():
                origin, *mirrors = self._stores.with_those_of(self._recalled(), but=())
                at_origin, (copies, silent) = await asyncio.gather(
                    within(beacons_of(origin.bucket, cluster), patience_s),
                    ask_each(mirrors, lambda each: beacons_of(each.bucket, cluster), PATIENCE_S),
                )
                # A promoted store has had the list since it was a mirror.
                is_whole = not silent or self._stores.promoted
                if is_whole or (await within(neighbours.read(origin.bucket, cluster), patience_s))[LISTED]:
                    lists = [each for found in (at_origin, *copies.values()) for each in found.values()]
                    self._replica.rejoin.hear_of(lists)
                    return True
        return False

    async def tell(self) -> None:
        """Tries for a moment to bring each store's list up to date."""
        await asyncio.gather(*map(self._tell, [self._stores.origin.bucket, *self._mirrors()]))

    def _mirrors(self) -> list[Bucket]:
        return [each.bucket for each in self._stores.mirrors if not each.is_away]

    async def _tell(self, bucket: Bucket) -> None:
        catalog, rejoin = self._catalog, self._replica.rejoin
        with _whatever_the_origin_does():
            async with asyncio.timeout(PATIENCE_S), self._writing[bucket]:
                own = replace(rejoin.own.membership, generation=catalog.generation)
                is_latest = catalog.loaded and rejoin.known_generation(monotonic()) == own.generation
                if is_latest and self._cluster() and await self._is_due(bucket, own):
                    await self._write(bucket, own)
                    self._told[bucket] = own, monotonic()

    async def _is_due(self, bucket: Bucket, own: Membership) -> bool:
        """A store that is emptied or set back loses what it was told."""
        told, checked_at = self._told.get(bucket, (None, 0.0))
        if own != told or self._rivals.get(bucket):
            return True
        if monotonic() < checked_at + CHECK_EVERY_S or not (own.version or self._catalog.has_lost_writes):
            return False
        found = await beacons_of(bucket, self._cluster())
        self._told[bucket] = own, monotonic()
        return all((each.generation, each.version) < (own.generation, own.version) for each in found.values())

    async def foretell(self, grown: Membership) -> None:
        """Comes before the commit, so that no other controller has a write of which the origin is unaware."""
        if self._cluster():
            content = checked_json.encode(replace(grown, generation=self._catalog.generation))
            key = f"{self._folder}/{layout.new_id()}"
            try:
                await self._stores.origin.bucket.put(key, content)
            except WeightlineError as error:
                message = f"a cluster of one controller gains another only once the origin knows: {error}"
                raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message) from None
            copies = (within(each.put(key, content), PATIENCE_S) for each in self._mirrors())
            await asyncio.gather(*copies, return_exceptions=True)  # `tell` makes up for those that fail.

    async def announce_generation(self) -> None:
        """If a majority was left out, it has had the time to read of that when this returns."""
        await self.tell()
        if 2 * len(self._replica.rejoin.absent(monotonic())) > len(self._replica.members):
            await asyncio.sleep(LOOK_EVERY_S + PATIENCE_S)

    async def _write(self, bucket: Bucket, own: Membership) -> None:
        is_upgraded = self._catalog.format >= INDEX_LEVEL
        found = await beacons_of(bucket, self._cluster())
        if own not in found.values() and (own.version or self._catalog.has_lost_writes):
            suffix = STILL_INDEXED * (is_upgraded and all(key.endswith(STILL_INDEXED) for key in found))
            await bucket.put(f"{self._folder}/{layout.new_id()}{suffix}", checked_json.encode(own))
        rejoin, now = self._replica.rejoin, monotonic()
        rivals = self._rivals.get(bucket, {})
        rivals = {key: rivals.get(key, now) for key in found if found[key].generation > own.generation}
        self._rivals[bucket] = rivals
        is_unanimous = not rejoin.absent(now) and rejoin.known_generation(now) == own.generation
        for key, each in found.items():
            is_lost = is_unanimous and now - rivals.get(key, now) > LATE_NEWS_S
            if is_lost or (each.generation, each.version) < (own.generation, own.version):
                await bucket.delete(key)

    @property
    def _folder(self) -> str:
        return f"{layout.CONTROLLERS}/{self._cluster()}"


async def beacons_of(bucket: Bucket, cluster: str) -> dict[str, Membership]:
    """By key. A cluster has none until its controllers change or it loses writes, as in a restore."""
    found = {}
    for key in await bucket.sizes(f"{layout.CONTROLLERS}/{cluster}"):
        try:
            found[key] = checked_json.decode(await bucket.get(key), Membership)
        except ValueError:
            found[key] = Membership(0, ())
    return found


@contextmanager
def _whatever_the_origin_does() -> Iterator[None]:
    try:
        yield
    except Exception as error:
        log.debug("cannot compare the list of controllers with the origin's yet: %r", error)

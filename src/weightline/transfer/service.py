"""One agent's transfers: what it offers to peers, and what it fetches."""

import asyncio
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from weightline.common.config import AgentConfig
from weightline.net.network import Network
from weightline.records.crossings import Flow
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.plans import FetchPlan, Recipe
from weightline.records.sites import ORIGIN
from weightline.transfer.border.gateway import Gateway
from weightline.transfer.border.visits import Ask, Visits
from weightline.transfer.codec import FloatCodec
from weightline.transfer.context import TransferContext
from weightline.transfer.descriptors import SPARE
from weightline.transfer.fetch import Fetch
from weightline.transfer.files import Handle, StoredFile
from weightline.transfer.rebuild import Rebuild
from weightline.transfer.stripes import Allowance
from weightline.transfer.upload import Uploads

__all__ = ["Fetch", "Transfers"]


class Transfers:
    """Serves this machine's files to peers and fetches the ones that it lacks. Use it from the event loop."""

    def __init__(self, config: AgentConfig, network: Network, codec: FloatCodec | None = None) -> None:
        self.on_damage: Callable[[str], None] = lambda digest: None
        """Called with the digest of an offered file that was found wrong, and is no longer offered."""
        self.context = TransferContext(config, network, codec)
        self._uploads = Uploads(self.context, self._suspect)
        self._visits: Visits | None = None
        self._fetches: set[Fetch] = set()

    @property
    def fetched_bytes(self) -> int:
        """The plain bytes fetched so far."""
        return self.context.inbound.plain_bytes

    @property
    def wire_bytes(self) -> int:
        """What they took on the link. Proofs of the origin's copies share it, but are no fetches."""
        return self.context.inbound.wire_bytes - self.context.origin_reader.proof_bytes

    @property
    def sent_bytes(self) -> int:
        return self.context.outbound.plain_bytes

    def flows(self) -> tuple[Flow, ...]:
        """What has crossed the site's border at this machine."""
        from_origin = self.context.inbound.origin_bytes + self.context.origin_reader.proof_bytes
        return (Flow(ORIGIN, from_origin),) * bool(from_origin) + self.context.streams.tally.flows()

    async def start(self) -> None:
        SPARE.reserve()
        self.context.loop = asyncio.get_running_loop()
        await self.context.origin_reader.start()
        self._uploads.listen(self.context.config.listen_peer or self.context.config.peer_address)

    def open_border(self, gateway: str | None, ask: Ask) -> Visits:
        """Lets machines of other sites read what a controller, through `ask`, says that they may."""
        self._visits = Visits(self._uploads, ask)
        if gateway:
            Gateway(self.context.streams, self._visits).listen(gateway)
        return self._visits

    async def close(self) -> None:
        if self._visits:
            await self._visits.close()
        await self._uploads.close()
        await asyncio.gather(*(fetch.close() for fetch in tuple(self._fetches)))
        await self.context.origin_reader.close()

    def set_revoked(self, credentials: Iterable[str], is_complete: bool = True) -> None:
        self.context.revoked = frozenset(credentials)
        self.context.knows_revoked |= is_complete
        self._uploads.drop_unwelcome()
        for stream in tuple(self.context.source_streams):
            if stream.peer.credential in self.context.revoked:
                stream.abort()

    def offer(self, file: FileEntry, paths: Sequence[str], chunk_list: Callable[[], bytes]) -> None:
        """Lets peers read a whole, verified file at the first of `paths` that exists.

        `chunk_list` is called from other threads.
        """
        self.context.served.whole[file.digest] = StoredFile(file, paths, chunk_list)

    def withdraw(self, digest: str) -> None:
        self.context.served.withdraw(digest)

    def fetch(
        self,
        manifest: Manifest,
        targets: Mapping[str, Path],
        plan: FetchPlan | None,
        urgent: bool,
        handles: Mapping[str, Handle] | None = None,
        recipe: Recipe | None = None,
        allowance: Allowance | None = None,
    ) -> Fetch:
        """Fills `targets`, by digest. Chunks that they hold already are kept if they are right.

        A target in `handles` is read and written only through that, until the fetch is closed. The files
        that a `recipe` reads must be on offer.
        """
        rebuild = Rebuild(self.context, recipe, self._suspect) if recipe and recipe.hops else None
        fetch = Fetch(self.context, self._fetches, manifest, targets, rebuild, allowance)
        fetch.update(plan, urgent)
        fetch.start(handles or {})
        return fetch

    def _suspect(self, file: StoredFile) -> None:
        with suppress(RuntimeError):  # The loop has closed.
            self.context.loop.call_soon_threadsafe(self._condemn, file)

    def _condemn(self, file: StoredFile) -> None:
        digest, served = file.entry.digest, self.context.served
        if served.whole.get(digest) is file:
            self.withdraw(digest)
            self.on_damage(digest)
        else:
            for fetch in self._fetches:
                fetch.found_damage(file)

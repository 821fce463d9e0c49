"""The files of a purged version that other sites' versions have too. Its copy here may be their last."""

from weightline.controller.sessions.holders import FileUses, Holders
from weightline.origin.tasks import SharedCalls
from weightline.records.sites import Site
from weightline.sites import Call, Sites
from weightline.sites.peers import ask_each, nearest_trusted

ANSWER_S = 3.0

USES = Call("file_uses", frozenset[str], FileUses)


class SharedFiles:
    def __init__(self, sites: Sites, holders: Holders) -> None:
        self._sites = sites
        self._holders = holders
        self.uses_of = SharedCalls(self._ask)
        sites.serve(USES, self._answer)

    async def _ask(self, hashes: frozenset[str]) -> list[FileUses]:
        """It raises unless all that can be reached have answered. A site that is away must not fill disks."""
        peers = filter(self._sites.is_reachable, nearest_trusted(self._sites))
        answers, failures = await ask_each(self._sites, peers, USES, hashes, ANSWER_S)
        if failures:
            raise failures[min(failures)]
        return list(answers.values())

    async def _answer(self, sender: Site, hashes: frozenset[str]) -> FileUses:
        await self._sites.home.catalog.barrier()
        return await self._holders.uses_of(hashes)

"""Giving up a site's last copy on other sites' word, if the origin is away, is slow or must be read whole.

One of them reads its copy first, however many there are, since all may have rotted since they were read.
"""

from collections.abc import Callable

from weightline.controller.sessions.holders import Holders
from weightline.policy.sites.places import may_hold
from weightline.policy.sites.seniority import SENIORS_ASKED, seniors
from weightline.protocol.messages import Proving, ProvingTurn
from weightline.records.base import Data
from weightline.records.proofs import Turn
from weightline.records.reasons import WeightlineError
from weightline.records.sites import Site
from weightline.records.versions import Archived, Version
from weightline.sites import Call, Sites
from weightline.sites.peers import ask_each, nearest_trusted
from weightline.sites.polled import HOLD_S, Polled
from weightline.sites.proofs import Proofs

ANSWER_S = 1.5


class Reliance(Data):
    copy: str
    identity: str


COUNT = Call("count_custodians", Reliance, int, from_guests=True)
VOUCH = Call("vouch", Reliance, Turn, from_guests=True)


class SeniorSites:
    def __init__(self, sites: Sites, holders: Holders, proofs: Proofs) -> None:
        self._sites = sites
        self._catalog = sites.home.catalog
        self._holders = holders
        self._proofs = proofs
        self._reading = Polled()
        sites.serve(COUNT, self._count)
        sites.serve(VOUCH, self._vouch)

    async def answer(self, machine: str, asked: Proving, send: Callable[[ProvingTurn], None]) -> None:
        if asked.by == "origin":
            return await self._proofs.answer(machine, asked, send)
        try:
            return send(ProvingTurn(asked.id, await self._rely(asked.version)))
        except WeightlineError as error:
            return send(ProvingTurn(asked.id, problem=str(error)))

    def holding(self, copy: str) -> list[str]:
        """Those that may be asked, by their summaries."""
        sites, held = self._sites, self._catalog.state.holdable(copy)
        if sites.me is None or held is None or held.purged or held.origin_broken:
            return []
        able = (n for n in nearest_trusted(sites) if may_hold(sites.home.known[n], held.terms))
        # A guest is not told what the others hold.
        holding = [n for n in able if sites.is_reachable(n) and (sites.me.guest or sites.holds(n, copy))]
        return seniors(sites.me, copy, holding)[:SENIORS_ASKED]

    async def _rely(self, copy: str) -> Turn:
        sites, held = self._sites, self._catalog.state.holdable(copy)
        if not (held and (asked := self.holding(copy))):
            return Turn()
        reliance = Reliance(copy, _identity(held))
        counts, _ = await ask_each(sites, asked, COUNT, reliance, ANSWER_S)
        reader = next(filter(counts.get, asked), None)
        return await sites.ask(reader, VOUCH, reliance, HOLD_S + ANSWER_S) if reader else Turn()

    async def _count(self, sender: Site, reliance: Reliance) -> int:
        held = await self._held_for(sender, reliance)
        record = held and self._catalog.state.custody.get(held.name)
        machines = record.machines if record and record.covered else ()
        return sum(self._holders.is_firm(name, reliance.copy) for name in machines)

    async def _vouch(self, sender: Site, reliance: Reliance) -> Turn:
        async def read(on_read: Callable[[int], None]) -> Turn:
            return Turn(counts_s=0.0) if held and await self._holders.find(held, (), "", on_read) else Turn()

        held = await self._held_for(sender, reliance)
        return await self._reading.answer(held.name, read) if held else Turn()

    async def _held_for(self, sender: Site, reliance: Reliance) -> Version | None:
        """None while the origin is known to have lost it, since each site then keeps its own copies."""
        await self._catalog.barrier()
        me, held = self._sites.me, self._catalog.state.holdable(reliance.copy)
        if not (me and held and seniors(sender, held.name, [me.name]) and may_hold(sender, held.terms)):
            return None
        is_unfit = me.guest or held.purged or held.barred or held.origin_broken
        return None if is_unfit or _identity(held) != reliance.identity else held


def _identity(held: Version) -> str:
    return Archived.of(held.manifest).identity

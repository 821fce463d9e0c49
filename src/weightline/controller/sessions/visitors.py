"""Answering this site's gateways about the machines that dial them. Any controller does, from its image."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress

from msgspec.structs import replace

from weightline.controller.sessions.questions import Questions
from weightline.controller.sessions.revocations import Revocations
from weightline.policy.sites.entrances import gateway_at
from weightline.policy.sites.passage import passage, permission
from weightline.policy.telemetry import Telemetry
from weightline.protocol.messages import INCOMPLETE, CallGateway, Visited
from weightline.records.base import Data
from weightline.records.crossings import Outlet, Passage, Visit
from weightline.records.names import is_delta, version_of
from weightline.records.reasons import Code, WeightlineError
from weightline.records.reports import Presence
from weightline.records.sites import Site
from weightline.sites import Call, Sites, Topic
from weightline.sites.peers import nearest_trusted


class Callback(Data):
    """Asks a site that has no gateway to dial this one, and send the version."""

    version: str
    outlet: Outlet


CALLBACK = Call("callback", Callback, bool)
REVOKED_DIGEST = Topic("revoked", int)
REVOKED = Call("revoked", bool, frozenset[str])


class Visitors:
    def __init__(
        self,
        sites: Sites,
        revocations: Revocations,
        telemetry: Telemetry,
        questions: Questions,
        make_known: Callable[[list[str]], Awaitable[None]],
    ) -> None:
        self._sites = sites
        self._state = sites.home.catalog.state
        self._revocations = revocations
        self._telemetry = telemetry
        self._questions = questions
        self._make_known = make_known
        self._revoked: dict[str, tuple[int, frozenset[str]]] = {}
        """Each other site's revoked credentials, with their digest."""
        self._turns: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        sites.publish(REVOKED_DIGEST, lambda: revocations.digest)
        sites.serve(REVOKED, self._list_revoked)
        sites.serve(CALLBACK, self._call_back)

    async def answer(self, gateway: str, asked: Visited, reply: Callable[[Passage], None]) -> None:
        """It gives no reply while it cannot tell, and the gateway then asks again."""
        state, visit = self._state, asked.visit
        with suppress(WeightlineError):
            site = state.sites.get(visit.site)
            if site and not site.removed and asked.credential in await self._revoked_at(site):
                return reply(Passage(f"{site.name} has revoked its credential"))
            if asked.again:
                return reply(permission(state, visit))
            await self._make_known([visit.version])
            granted = passage(state, visit, gateway, self._answers)
            if visit.origin_failed and not (granted.refusal or granted.source or granted.caller):
                granted = replace(granted, caller=self._site_holding(visit.version))
            reply(granted)
            if granted.caller and (me := self._sites.me) and (machine := state.machines.get(gateway)):
                outlet = Outlet(me.name, gateway, machine.spec.gateway)
                await self._sites.ask(granted.caller, CALLBACK, Callback(visit.version, outlet))
        return None

    def _site_holding(self, copy: str) -> str:
        """Nothing if none is known. A guest is not told who holds what, so it cannot name one itself."""
        sites, whole = self._sites, copy if is_delta(copy) else version_of(copy)
        trusted = filter(sites.is_reachable, nearest_trusted(sites))
        holders = [name for name in trusted if sites.holds(name, copy) or sites.holds(name, whole)]
        return sites.home.rng.choice(holders) if holders else ""

    async def _revoked_at(self, site: Site) -> frozenset[str] | dict[str, None]:
        if site.own and not self._revocations.is_incomplete:
            return self._revocations.listed
        async with self._turns[site.name]:
            if site.own or (digest := self._sites.summary(site.name, REVOKED_DIGEST)) in (None, INCOMPLETE):
                raise WeightlineError(Code.CATALOG_UNAVAILABLE, f"{site.name} has yet to say whom it revoked")
            if digest != self._revoked.setdefault(site.name, (0, frozenset()))[0]:
                self._revoked[site.name] = digest, await self._sites.ask(site.name, REVOKED, True)
            return self._revoked[site.name][1]

    async def _list_revoked(self, sender: Site, _: bool) -> frozenset[str]:
        return frozenset(self._revocations.listed)

    async def _call_back(self, sender: Site, callback: Callback) -> bool:
        state, me = self._state, self._sites.me
        version = state.holdable(callback.version)
        if not (me and version) or permission(state, Visit(sender.name, callback.version)).refusal:
            return False
        able = [name for name in state.sources(version.name) if self._answers(name)]
        if able:
            peer = gateway_at(callback.outlet, sender, me, version.manifest.bytes, calling=True)
            await self._questions.ask(self._sites.home.rng.choice(able), CallGateway(peer, version.name))
        return bool(able)

    def _answers(self, machine: str) -> bool:
        return machine in self._state.machines and self._telemetry.presence(machine) is Presence.HEARD

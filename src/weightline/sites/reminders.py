"""How a restored guest finds its fleet again, when all that it has is older than the fleet's records.

A guest signs its list of trusted sites, and one of them keeps that receipt at the origin. They bring it to a
guest with which they have no link. The guest believes its own signature, and never the caller.
"""

import asyncio
import logging
import ssl
from contextlib import suppress

from msgspec import msgpack

from weightline.net.channel import Channel
from weightline.net.pki.identity import Role
from weightline.origin import layout
from weightline.origin.bucket import Gone
from weightline.origin.stores import Stores
from weightline.origin.tasks import in_parallel
from weightline.records.base import Data
from weightline.records.commands import MergeSites
from weightline.records.reasons import WeightlineError
from weightline.records.sites import Site
from weightline.sites.calls import Call
from weightline.sites.fleet import Sites
from weightline.sites.links import DIAL_TIMEOUT_S
from weightline.sites.messages import DECODER, BetweenSites, Reminder
from weightline.sites.peers import ask_any, shares_names

REMIND_EVERY_S = 5.0
LOOK_EVERY_S = 1.0
CALLER = "a reminder"
"""No site or invitation has a space in its name."""

KEEP_RECEIPT = Call("keep_receipt", bytes, bool, from_guests=True)

log = logging.getLogger(__name__)


class Receipt(Data, tag="receipt"):
    cluster: str
    sites: tuple[Site, ...]


class Reminders:
    def __init__(self, sites: Sites, stores: Stores) -> None:
        self._sites, self._home = sites, sites.home
        self._stores = stores
        self._signed: tuple[Receipt, bytes] | None = None
        self._brought: Receipt | None = None
        self._contexts: dict[str, ssl.SSLContext] = {}
        """By the authority of each guest that is being reminded."""
        sites.serve(KEEP_RECEIPT, self._keep)
        sites.on_reminder = self._hear

    async def run(self) -> None:
        await asyncio.gather(self._listen_as_guest(), self._remind_guests())

    async def leave_receipt(self) -> None:
        home = self._home
        known = tuple(site for site in home.known.values() if site.own or not site.guest)
        if not shares_names(self._sites):
            return
        if self._signed is None or self._signed[0] != Receipt(home.catalog.cluster, known):
            receipt = Receipt(home.catalog.cluster, known)
            self._signed = receipt, home.trust.sign(msgpack.encode(receipt))
        await ask_any(self._sites, KEEP_RECEIPT, self._signed[1])

    async def _listen_as_guest(self) -> None:
        """A cluster that has forgotten its join cannot know that it is a guest, but has no versions."""
        sites, catalog = self._sites, self._home.catalog
        while True:
            may_be_guest = bool(sites.me and sites.me.guest) or not (catalog.state.versions or sites.others())
            is_adrift = (
                catalog.has_lost_writes and may_be_guest and not any(map(sites.is_reachable, sites.others()))
            )
            with suppress(OSError, WeightlineError):
                if is_adrift != bool(sites.strangers):
                    trust = self._home.trust
                    sites.admit_strangers(
                        {CALLER: trust.authority_of(trust.own_authority().encode())} if is_adrift else {}
                    )
                receipt, self._brought = self._brought, None
                if receipt and receipt.cluster == catalog.cluster:
                    await self._home.submit(MergeSites(receipt.sites))
            await asyncio.sleep(LOOK_EVERY_S)

    def _hear(self, reminder: Reminder) -> None:
        with suppress(OSError, ValueError):
            self._brought = msgpack.decode(self._home.trust.read_own(reminder.receipt), type=Receipt)

    async def _keep(self, guest: Site, receipt: bytes) -> bool:
        if receipt not in (old := await self._receipts_of(guest)).values():
            await self._stores.origin.bucket.put(f"{_folder_of(guest)}/{layout.new_id()}", receipt)
            await in_parallel(self._stores.origin.bucket.delete, old)
        return True

    async def _receipts_of(self, guest: Site) -> dict[str, bytes]:
        receipts = {}
        for key in sorted(await self._stores.origin.bucket.sizes(_folder_of(guest))):
            with suppress(Gone):
                receipts[key] = await self._stores.origin.bucket.get(key)
        return receipts

    async def _remind_guests(self) -> None:
        sites = self._sites
        while True:
            await asyncio.sleep(REMIND_EVERY_S)
            guests = (each for each in sites.others().values() if each.guest and each.controllers)
            unlinked = [each for each in guests if sites.links.unlinked_s(each.name) > LOOK_EVERY_S]
            for authority in self._contexts.keys() - {each.authority for each in unlinked}:
                del self._contexts[authority]
            await in_parallel(self._remind, unlinked)

    async def _remind(self, guest: Site) -> None:
        async def bring(address: str) -> None:
            with suppress(OSError):
                channel: Channel[BetweenSites] = await home.network.dial(
                    address, self._contexts[authority], DECODER, Role.CONTROLLER, DIAL_TIMEOUT_S
                )
                channel.send(Reminder(receipts[max(receipts)]))
                asyncio.get_running_loop().call_later(DIAL_TIMEOUT_S, channel.close)

        home, authority = self._home, guest.authority
        try:
            if receipts := await self._receipts_of(guest):
                if authority not in self._contexts:
                    self._contexts[authority] = home.trust.context_with(authority.encode(), CALLER, authority)
                await in_parallel(bring, guest.controllers)
        except Exception as error:  # Nothing that the origin answers may stop the controller.
            log.debug("cannot remind site %s of its fleet yet: %r", guest.name, error)


def _folder_of(guest: Site) -> str:
    return f"{layout.FLEETS}/{guest.fleet}/receipts/{guest.name}.{guest.tenure}"

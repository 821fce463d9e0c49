"""How a cluster joins a fleet: the invitation, the call to the inviter, and the inviter's answer.

Two sites may each admit one of the same name at once. A write-once object at the origin decides between them.
"""

import asyncio
import logging
import ssl
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar

from msgspec import DecodeError, json
from msgspec.structs import replace

from weightline.common.waiting import within
from weightline.net.channel import Channel
from weightline.net.pki.identity import Role
from weightline.net.pki.site_trust import visitor
from weightline.origin import layout
from weightline.origin.bucket import Gone
from weightline.origin.stores import Stores
from weightline.policy.scheduler.membership import check_trusted
from weightline.policy.sites import membership
from weightline.policy.sites.consents import inherited_by
from weightline.records.commands import AdmitSite, HearRulings, Invite, MergeSites
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.rulings import MOST_RULINGS
from weightline.records.site_views import InvitationBody
from weightline.records.sites import NO_ORIGIN, Invitation, Site
from weightline.sites.home import Home
from weightline.sites.messages import DECODER, BetweenSites, Join, Verdict
from weightline.sites.tokens import InvitationToken

T = TypeVar("T")

DIAL_TIMEOUT_S = 5.0
ANSWER_TIMEOUT_S = 20.0
ORIGIN_TIMEOUT_S = 10.0
CATALOG_TIMEOUT_S = 5.0
PAUSES_S = (0.0, 0.3, 1.0)
"""Before each round of calls. A new invitation takes a moment to reach all of the inviter's controllers."""
_PASSING = ("site_unreachable", "invitation_unknown", "not_yet_lasting")
"""The causes for which another of its controllers may answer otherwise."""

log = logging.getLogger(__name__)


class Joining:
    def __init__(self, home: Home, stores: Stores, secure: Callable[[], Awaitable[None]]) -> None:
        self._home = home
        self._stores = stores
        self._secure = secure
        self._answering: set[asyncio.Task[None]] = set()
        self._joining = asyncio.Lock()
        self.is_reachable: Callable[[str], bool]
        self.require_unadmitted: Callable[[str], Awaitable[None]]
        self.declare_retirements: Callable[[bool], Awaitable[None]]
        self.leave_for: Callable[[str], Awaitable[tuple[str, ...]]]
        self.begin_register: Callable[[], Awaitable[None]]

    async def invite(self, terms: InvitationBody, now: float) -> InvitationToken:
        home = self._home
        me = check_trusted(home.me, "invite a site")
        name, region = terms.name or "", terms.region or ""
        member = home.known.get(name)
        if member and member.guest == terms.guest and not (member.removed or self.is_reachable(name)):
            # Only that very cluster can take the invitation up, and it learns from it where the fleet is.
            region = member.region
        else:
            membership.check_free(home.known, Site(name, region))
        if not me.controllers:
            message = (
                f"{me.name} only dials out, so nobody could answer its invitation; invite from another site"
            )
            raise WeightlineError(Code.CONFLICT, message)
        origin = "" if terms.guest else self._stores.origin.bucket.access.url
        secret, expires_at = home.rng.randbytes(32), float(int(now + terms.valid_s))
        token = InvitationToken(
            secret,
            expires_at,
            me.fleet,
            me.name,
            me.controllers,
            me.authority,
            origin,
            name,
            region,
            terms.guest,
        )
        await self._at_origin(self._stores.origin.bucket.put(_witness_key(token), b""))
        if len(home.known) == 1:
            await self.begin_register()
        authority = home.trust.authority_of(secret)
        await home.submit(Invite(Invitation(token.name, authority, expires_at, name, region, terms.guest)))
        return token

    async def join(self, token: InvitationToken, wanted: Site, now: float) -> None:
        """`wanted` is this site's record as it asks for it. It is safe to repeat."""
        async with self._joining:
            home, me = self._home, self._home.me
            self._check_may_join(token, wanted, now)
            if not token.guest:
                await self._check_origin(token)
            since = max(now, me.since + 1 if me else 0)
            is_moving = me and me.fleet != token.fleet and len(home.known) > 1 and not token.guest
            void = await self._at_origin(self.leave_for(token.fleet)) if is_moving else ()
            verdict = await self._apply(token, Join(replace(wanted, since=since)))
            if not token.guest and not (me and self._has_neighbours(me)):
                await self.declare_retirements(False)
            sites = tuple(replace(site, own=site.name == wanted.name) for site in verdict.sites)
            await home.submit(MergeSites(sites, void=void))
            for first in range(0, len(verdict.consents), MOST_RULINGS):
                await home.submit(HearRulings((), consents=verdict.consents[first : first + MOST_RULINGS]))
            if not home.me or (home.me.fleet, home.me.name) != (token.fleet, wanted.name):
                message = f"this cluster was renamed meanwhile; remove {wanted.name} and join again"
                raise WeightlineError(Code.CONFLICT, message)
            await self._secure()

    def answer(self, channel: Channel[BetweenSites], message: BetweenSites) -> None:
        async def answer(join: Join) -> None:
            try:
                channel.send(await self._admit(channel, join.site))
            except WeightlineError as error:
                channel.send(Verdict(refusal=error.reason))
            except Exception:
                log.exception("could not admit a site")
                text = "the inviting site failed unexpectedly; its controllers' logs have the details"
                channel.send(Verdict(refusal=Reason(Code.INTERNAL, text)))
            finally:
                channel.close()

        if isinstance(message, Join):
            self._answering.add(task := asyncio.create_task(answer(message)))
            task.add_done_callback(self._answering.discard)
        else:
            channel.close()

    def _check_may_join(self, token: InvitationToken, wanted: Site, now: float) -> None:
        home, me = self._home, self._home.me
        if token.expires_at < now:
            raise WeightlineError(
                Code.CONFLICT, "the invitation has expired; ask for a new one", "invitation_void"
            )
        if token.authority == wanted.authority:
            message = "this cluster made that invitation; run `site join` on the cluster that is to join"
            raise WeightlineError(Code.BAD_REQUEST, message, "invitation_wrong")
        if not wanted.name:
            raise WeightlineError(Code.BAD_REQUEST, "this cluster has no name yet; give it one with --name")
        membership.check_free({}, wanted)
        if me and self._has_neighbours(me) and (me.fleet, me.name) != (token.fleet, wanted.name):
            message = f"this cluster is in a fleet already; `weightline site remove {me.name}` leaves it"
            raise WeightlineError(Code.CONFLICT, message, "already_joined")
        was_guest = me and me.guest and me.fleet == token.fleet
        if token.guest and home.catalog.state.versions and not was_guest:
            message = "this cluster has versions of its own, and a guest must be a new cluster"
            raise WeightlineError(Code.CONFLICT, message, "has_versions")

    def _has_neighbours(self, me: Site) -> bool:
        return any(membership.are_linked(me, site) for site in self._home.known.values())

    async def _check_origin(self, token: InvitationToken) -> None:
        """One bucket may have several addresses, so this looks for what the inviter has just written."""
        url = self._stores.origin.bucket.access.url
        if url == NO_ORIGIN:
            message = (
                "this cluster was made with --guest, so it needs an invitation that was made with --guest"
            )
            raise WeightlineError(Code.CONFLICT, message, "different_origin")
        try:
            await self._at_origin(self._stores.origin.bucket.head(_witness_key(token)))
        except Gone:
            message = (
                f"all sites must share one origin, but this cluster's at {url} is not the origin of "
                f"{token.inviter}, at {token.origin}"
            )
            raise WeightlineError(Code.CONFLICT, message, "different_origin") from None

    async def _apply(self, token: InvitationToken, join: Join) -> Verdict:
        context = self._home.trust.context_with(token.secret, token.name, token.authority)
        problems: dict[str, WeightlineError] = {}
        for pause_s in PAUSES_S:
            await asyncio.sleep(pause_s)
            for address in token.addresses:
                if address in problems and problems[address].reason.cause == "site_unreachable":
                    continue
                try:
                    return await self._call(token, address, context, join)
                except WeightlineError as error:
                    if (
                        error.reason.code is not Code.CATALOG_UNAVAILABLE
                        and error.reason.cause not in _PASSING
                    ):
                        raise
                    problems[address] = error
        raise min(problems.values(), key=lambda error: error.reason.cause == "site_unreachable")

    async def _call(
        self, token: InvitationToken, address: str, context: ssl.SSLContext, join: Join
    ) -> Verdict:
        answers: asyncio.Queue[BetweenSites | None] = asyncio.Queue()
        try:
            channel = await self._home.network.dial(
                address, context, DECODER, Role.CONTROLLER, DIAL_TIMEOUT_S
            )
        except ssl.SSLCertVerificationError:
            message = f"{address} is not site {token.inviter}, or that has replaced its authorities since"
            raise WeightlineError(
                Code.CONFLICT, f"{message}; ask for a new invitation", "site_unreachable"
            ) from None
        except (ssl.SSLError, ConnectionResetError):
            raise _unknown(token) from None
        except OSError as error:
            message = f"cannot reach site {token.inviter} at {address}: {error.strerror or 'no answer'}"
            raise WeightlineError(Code.CONFLICT, message, "site_unreachable") from None
        channel.on_message, channel.on_close = answers.put_nowait, lambda: answers.put_nowait(None)
        try:
            channel.send(join)
            verdict = await within(answers.get(), ANSWER_TIMEOUT_S)
        except TimeoutError:
            message = f"site {token.inviter} did not answer, so the outcome is unknown; join again"
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, "site_unreachable") from None
        finally:
            channel.close()
        if not isinstance(verdict, Verdict):
            raise _unknown(token)
        if verdict.refusal:
            raise WeightlineError.of(verdict.refusal)
        return verdict

    async def _admit(self, channel: Channel[BetweenSites], applicant: Site) -> Verdict:
        home = self._home
        await home.catalog.barrier(CATALOG_TIMEOUT_S)
        invitation = home.catalog.state.invitations.get(channel.peer.name)
        if invitation and channel.peer != visitor(invitation.name, invitation.authority):
            invitation = None
        site = membership.admission(home.known, invitation, applicant, home.now())
        if site is not home.known.get(site.name):
            if invitation and invitation.guest and not invitation.site:
                await self.require_unadmitted(site.name)
            await self._claim(site)
        if membership.is_founder(home.known, home.catalog.cluster) or len(home.known) == 1:
            await self.declare_retirements(True)
        await home.submit(AdmitSite(channel.peer.name, site))
        await self._secure()
        return Verdict(tuple(home.known.values()), consents=inherited_by(home.catalog.state, site))

    async def _claim(self, site: Site) -> None:
        """A rival's claim is completed here. If that site never came, it can then be seen and removed."""
        key = f"{layout.FLEETS}/{site.fleet}/sites/{site.name}.{site.tenure}"
        if not await self._at_origin(self._stores.origin.bucket.create(key, json.encode(site))):
            with suppress(DecodeError, Gone):
                holder = json.decode(await self._at_origin(self._stores.origin.bucket.get(key)), type=Site)
                if (holder.authority, holder.region, holder.guest) == (
                    site.authority,
                    site.region,
                    site.guest,
                ):
                    return
                await self._home.submit(MergeSites((holder,)))
            raise membership.name_taken(site.name)

    async def _at_origin(self, request: Awaitable[T]) -> T:
        try:
            return await within(request, ORIGIN_TIMEOUT_S)
        except TimeoutError:
            name = self._home.me.name if self._home.me else "this cluster"
            raise WeightlineError(
                Code.ORIGIN_UNAVAILABLE, f"{name} cannot reach the origin; try again"
            ) from None


def _witness_key(token: InvitationToken) -> str:
    return f"{layout.FLEETS}/{token.fleet}/invitations/{token.name[1:]}"


def _unknown(token: InvitationToken) -> WeightlineError:
    message = f"site {token.inviter} does not know this invitation; ask for a new one"
    return WeightlineError(Code.CONFLICT, message, "invitation_unknown")

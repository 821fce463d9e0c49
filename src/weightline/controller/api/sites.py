"""Calls about which sites there are, and how they fare."""

from msgspec.structs import replace

from weightline.controller.api.context import Api
from weightline.controller.api.paging import PageQuery
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.versions import ForceQuery
from weightline.records.commands import DescribeSite, RemoveSite
from weightline.records.joining import JoinToken
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.site_views import InvitationBody, JoinBody, OwnSiteBody, SiteView
from weightline.records.sites import is_address
from weightline.records.views import Page
from weightline.sites.tokens import InvitationToken
from weightline.sites.views import site_view, site_views

routes = Routes()


@routes("GET /v1/sites", "read", Lane.READ)
async def list_sites(api: Api, query: PageQuery) -> Page[SiteView]:
    """List the fleet's sites by name, as this one sees them. A cluster that has no name lists none."""
    after = query.after
    await api.catch_up()
    await api.core.sites.take_name()
    sites = (site for site in site_views(api.core.sites, await api.capacity()) if site.name > after)
    return await api.pacer.page(sites, query.limit, lambda site: site.name)


@routes("PATCH /v1/site", "admin", Lane.WRITE)
async def describe_site(api: Api, body: OwnSiteBody, key: str | None) -> SiteView:
    """Name this cluster, or say where other sites reach it."""
    await _prepare(api, "become a site")
    home, addresses = api.core.sites.home, _addresses(body)
    stated = body.dial_out or bool(addresses)
    if addresses is not None and not stated:
        addresses = home.addresses
    await api.core.submit(DescribeSite(home.blank_record(), body.name, body.region, addresses, stated), key)
    await api.core.recovery.try_to_secure()
    return await _own_view(api)


@routes("POST /v1/site/invitations", "admin", Lane.LONG)
async def invite_site(api: Api, body: InvitationBody) -> JoinToken:
    """Make an invitation, with which one cluster can join this site's fleet."""
    await _prepare(api, "invite a site")
    token = await api.core.sites.joining.invite(body, api.core.now())
    return JoinToken(str(token), int(token.expires_at))


@routes("POST /v1/site/join", "admin", Lane.LONG)
async def join_sites(api: Api, body: JoinBody) -> SiteView:
    """Join the fleet that made the invitation. It is safe to repeat, and no server is disturbed."""
    token, addresses = InvitationToken.parse(body.token), _addresses(body)
    await _prepare(api, "join other sites")
    sites = api.core.sites
    blank = sites.home.blank_record()
    old = sites.me or blank
    region = token.region if token.guest and token.site else token.region or old.region
    wanted = replace(
        blank, name=body.name or token.site or old.name, region=region if body.region is None else body.region
    )
    if body.dial_out or addresses or (addresses is None and old.stated):
        wanted = replace(wanted, controllers=old.controllers if addresses is None else addresses, stated=True)
    await sites.joining.join(token, wanted, api.core.now())
    await api.core.recovery.note_guest_at_own_origin()
    return await _own_view(api)


@routes("DELETE /v1/sites/{name}", "admin", Lane.WRITE)
async def remove_site(api: Api, name: str, query: ForceQuery, key: str | None) -> SiteView:
    """Take a site out of the fleet, whether or not it can be reached. Its servers keep running.

    Without `force`, it is refused while the fleet cannot learn what only that site may know.
    """
    await _prepare(api, "remove a site")
    await api.core.survey.precede_removal(name, query.force)
    await api.core.submit(RemoveSite(name), key)
    await api.core.recovery.secure()
    return site_view(api.core.sites, api.state.sites[name])


async def _prepare(api: Api, action: str) -> None:
    api.core.recovery.refuse_in_drill(action)
    await api.catch_up()
    await api.core.sites.take_name()


async def _own_view(api: Api) -> SiteView:
    return next(site for site in site_views(api.core.sites, await api.capacity()) if site.own)


def _addresses(body: OwnSiteBody) -> tuple[str, ...] | None:
    if body.dial_out and body.addresses:
        raise WeightlineError(
            Code.BAD_REQUEST, "a site that only dials out has no address; give one or the other"
        )
    for address in body.addresses or ():
        if not is_address(address):
            message = f"{shown(address)} is not an address; write HOST:PORT, such as eu.example.com:7402"
            raise WeightlineError(Code.BAD_REQUEST, message)
    return () if body.dial_out else body.addresses

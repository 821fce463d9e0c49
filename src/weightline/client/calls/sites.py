"""The calls about sites."""

from collections.abc import Iterator, Sequence

from weightline.client.calls.base import Caller, Reply, segment
from weightline.records.joining import DAY_S, JoinToken
from weightline.records.site_views import InvitationBody, JoinBody, OwnSiteBody, SiteView
from weightline.records.views import Page

_BETWEEN_SITES_S = 60.0


class SiteCalls(Caller):
    """Sites."""

    def sites(self) -> Iterator[SiteView]:
        """The fleet's sites, as this one sees them."""
        return self._pages("/v1/sites", Page[SiteView], {})

    def describe_site(
        self,
        name: str | None = None,
        *,
        region: str | None = None,
        addresses: Sequence[str] | None = None,
        dial_out: bool = False,
    ) -> SiteView:
        """Names this cluster, or says where other sites reach it."""
        body = OwnSiteBody(name, region, None if addresses is None else tuple(addresses), dial_out)
        return self._change("PATCH", "/v1/site", SiteView, body)

    def invite_site(
        self,
        name: str | None = None,
        *,
        region: str | None = None,
        guest: bool = False,
        valid_s: float = DAY_S,
    ) -> JoinToken:
        """Makes an invitation for one cluster. The name and region bind it."""
        return self._slow_call(
            "/v1/site/invitations", JoinToken, InvitationBody(name, region, guest, valid_s)
        )

    def join_sites(
        self,
        token: str,
        name: str | None = None,
        *,
        region: str | None = None,
        addresses: Sequence[str] | None = None,
        dial_out: bool = False,
    ) -> SiteView:
        """Joins the fleet that made the invitation. It is safe to repeat."""
        body = JoinBody(name, region, None if addresses is None else tuple(addresses), dial_out, token=token)
        return self._slow_call("/v1/site/join", SiteView, body)

    def remove_site(self, name: str, *, force: bool = False) -> SiteView:
        """Takes a site out of the fleet. Its servers keep running. `force` may lose what only it knew."""
        return self._change(
            "DELETE", f"/v1/sites/{segment(name)}" + ("?force=true" if force else ""), SiteView
        )

    def _slow_call(self, path: str, reply: type[Reply], body: object) -> Reply:
        """For one that waits for the origin and for another site."""
        return self.call("POST", path, reply, body, timeout_s=_BETWEEN_SITES_S, hedge_s=_BETWEEN_SITES_S / 2)

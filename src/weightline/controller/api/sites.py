"""Calls about which sites there are, and how they fare."""

from weightline.controller.api.context import Api
from weightline.controller.api.paging import PageQuery
from weightline.controller.api.routes import Lane, Routes
from weightline.records.site_views import SiteView
from weightline.records.views import Page
from weightline.sites.views import site_views

routes = Routes()


@routes("GET /v1/sites", "read", Lane.READ)
async def list_sites(api: Api, query: PageQuery) -> Page[SiteView]:
    """List the fleet's sites by name, as this one sees them. A cluster that has no name lists none."""
    after = query.after
    await api.catch_up()
    sites = (site for site in site_views(api.core.sites, await api.capacity()) if site.name > after)
    return await api.pacer.page(sites, query.limit, lambda site: site.name)

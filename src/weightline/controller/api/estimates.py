"""The call that says how soon a start would be ready."""

from weightline.controller.api.context import Api, check_could_exist
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.specs import check_digest, spec_of
from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.policy.sites.splitting import shortage, split
from weightline.records.starts import CopySource
from weightline.records.views import Estimate, Page, StartsBody

routes = Routes()


@routes("POST /v1/estimates", "read", Lane.LIST)
async def estimate_starts(api: Api, body: StartsBody, viewer: Viewer = WHOLE_FLEET) -> Page[Estimate]:
    """Say where the replicas of a start would go and how soon they would be ready. Nothing is reserved.

    The items' replicas add up to those asked for. The last has a `reason` if some would be refused.
    """
    check_could_exist(body.version)
    spec = spec_of(body, viewer.team)
    await check_digest(api, body)
    await api.catch_up()
    await api.core.await_fleet("")
    sites = await api.anywhere.offers.eligible(spec, body.regions)
    began = api.core.monotonic()
    offers = await api.anywhere.offers.gather(spec, body.replicas, sites if body.anywhere else [api.own.name])
    # A start would spend as long on the same questions.
    asking_s = api.core.monotonic() - began
    items: dict[tuple[str, CopySource], Estimate] = {}
    for pick in split(offers, body.replicas):
        earlier = items.pop(key := (pick.offer.site, pick.source), None)
        replicas = pick.replicas + (earlier.replicas if earlier else 0)
        items[key] = Estimate(
            pick.offer.site or None, replicas, pick.source, round(asking_s + pick.ready_in_s, 3)
        )
    left = body.replicas - sum(item.replicas for item in items.values())
    refused = Estimate(None if body.anywhere else api.render.site, left, None, None, shortage(offers))
    return Page([*items.values(), *[refused] * bool(left)])

"""Calls about the rules that say which of a name's tags are kept."""

import asyncio
from math import inf
from typing import Annotated

from msgspec import Meta

from weightline.controller.api.context import Api
from weightline.controller.api.paging import PageQuery, cursor_after
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.policy.sites.places import is_guest
from weightline.policy.sites.upheavals import restores
from weightline.records.commands import SetRetention
from weightline.records.names import check_model, shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.retention import Retention, RetentionBody, RetentionView
from weightline.records.views import Page
from weightline.sites.survey import Subjects

_RULE = "/v1/retention/{name:.+}"

routes = Routes()


class RuleQuery(PageQuery):
    in_force: Annotated[
        bool, Meta(description="Also the rules on shared names for a team, and the fleet's in a guest.")
    ] = False


@routes("GET /v1/retention", "read", Lane.LIST)
async def list_retention(api: Api, query: RuleQuery, viewer: Viewer = WHOLE_FLEET) -> Page[RetentionView]:
    """List the rules of `retain`, each with the older versions that it spares, and why."""
    after = query.after
    await api.catch_up()
    retainer, may_see = api.core.retainer, viewer.may_use if query.in_force else viewer.owns
    if query.in_force and is_guest(api.state.sites):
        names = sorted(name for name in api.state.tags if name > after and may_see(name))
        items = await retainer.ask_the_fleet(names[: query.limit])
    else:
        rules = sorted(
            r for r in api.state.retention.values() if r.last and r.name > after and may_see(r.name)
        )
        names, items = [rule.name for rule in rules], await retainer.look(rules[: query.limit])
    items = [each if viewer.owns(each.name) else each.without_reasons() for each in items]
    return Page(items, cursor_after(names[query.limit - 1]) if len(names) > query.limit else None)


@routes(f"PUT {_RULE}", "admin", Lane.WRITE)
async def set_retention(api: Api, name: str, body: RetentionBody, key: str | None) -> RetentionView:
    """From now on, retire and purge in every site all but the `last` tags that were saved under a name.

    It spares any that a deployment names or would go back to, that is pinned or kept, or was used lately.
    """
    await _check(api, name)
    rule = Retention(name, inf, body.last, body.used_within_s or 0.0)
    looking = api.core.retainer.look([rule], as_new=True)
    if body.dry_run:
        return (await looking)[0]
    (view,), _ = await asyncio.gather(looking, _set(api, rule, key))
    return view


@routes(f"POST {_RULE}", "admin", Lane.LONG)
async def apply_retention(api: Api, name: str) -> RetentionView:
    """Apply a name's rule at once, and wait for the purge."""
    await _check(api, name)
    if not (rule := api.state.retention.get(name)) or not rule.last:
        raise _no_rule(name)
    return (await api.core.retainer.apply([rule]))[0]


@routes(f"DELETE {_RULE}", "admin", Lane.WRITE)
async def delete_retention(api: Api, name: str, key: str | None) -> RetentionView:
    """Withdraw a name's rule, so that all its tags are kept."""
    await _check(api, name)
    # A site may have yet to hear of the rule.
    if name not in api.state.retention and not api.core.names.are_shared:
        raise _no_rule(name)
    await _set(api, Retention(name, inf), key)
    return RetentionView(name, None, None)


async def _check(api: Api, name: str) -> None:
    check_model(name)
    await api.catch_up()
    api.core.recovery.refuse_in_drill("purge versions")
    api.core.names.refuse_in_guest("purge versions")


async def _set(api: Api, wanted: Retention, key: str | None) -> None:
    core, name = api.core, wanted.name
    trusted, guests = await asyncio.gather(
        core.survey.catch_up(Subjects((name,))), core.survey.ask_guests(core.sites.others())
    )
    await core.submit(SetRetention(name, wanted.last, wanted.used_within_s, core.catalog.cluster), key)
    if rule := api.state.retention.get(name):
        rule = rule.noting(restores(api.state.sites, trusted | guests))
        await core.survey.record([rule])
        await core.names.spread(rule)


def _no_rule(name: str) -> WeightlineError:
    return WeightlineError(Code.NOT_FOUND, f"{shown(name)} has no rule; `weightline retain` lists them")

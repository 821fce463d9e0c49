"""A name's newest tag, which may have been saved in any site."""

from functools import partial

from weightline.controller.api.context import Api
from weightline.policy.retention import places_of_tags
from weightline.policy.sites.places import may_hold
from weightline.records.names import check_model
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import Site
from weightline.sites import Call
from weightline.sites.peers import ask_any

NEWEST_TAG = Call("newest_tag", str, str, from_guests=True)


def serve_newest_tags(api: Api) -> None:
    api.core.sites.serve(NEWEST_TAG, partial(_newest_for, api))


async def newest_tag(api: Api, model: str) -> str:
    """Of those that are not retired. A guest is told no names, so it asks for the newest that admits it."""
    check_model(model)
    told = await ask_any(api.core.sites, NEWEST_TAG, model) if api.core.names.is_guest else None
    if name := await _newest_for(api, None, model) if told is None else told:
        return name
    raise WeightlineError(Code.UNKNOWN_VERSION, f"{model} has no tag that is not retired")


async def _newest_for(api: Api, asker: Site | None, model: str) -> str:
    api.require_all_versions()
    await api.core.names.hearsay.hear_most(f"the newest tag of {model}")
    await api.catch_up()
    for _, name in sorted(places_of_tags(api.state, model), reverse=True):
        await api.core.names.make_known([name])
        found = api.state.versions.get(name)
        if found and not found.retired and (asker is None or may_hold(asker, found.terms)):
            return name
    return ""

"""A page of the versions that this site has, merged with those that only other sites have used."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import islice

from msgspec import UNSET
from msgspec.structs import replace

from weightline.controller.api.context import Api
from weightline.controller.api.newest_tags import serve_newest_tags
from weightline.controller.api.paging import cursor_after
from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.policy.sites.places import may_hold
from weightline.records.base import Data
from weightline.records.limits import MAX_PAGE_ITEMS
from weightline.records.reasons import WeightlineError
from weightline.records.sites import Site
from weightline.records.teams import owner_of
from weightline.records.versions import Version
from weightline.records.views import Page, VersionView
from weightline.sites import Call
from weightline.sites.peers import ask_each, listed, nearest_trusted

MAX_PAGE_FILES = 25_000
ANSWER_S = 2.0


class NamesWanted(Data):
    after: str
    limit: int
    asked: frozenset[str]
    """Always empty. A site of 0.8.0 requires it."""
    hidden: frozenset[str] = frozenset()
    """The teams whose versions are left out."""
    team: str = ""
    """The caller's. All others are left out too, since the asking site may not have heard of each."""


class ViewsWanted(Data):
    names: list[str]
    files: bool


NAMES = Call("version_names", NamesWanted, list[str], from_guests=True)
VIEWS = Call("version_views", ViewsWanted, Page[VersionView], from_guests=True)


def serve_lists(api: Api) -> None:
    serve_newest_tags(api)
    api.core.sites.serve(NAMES, partial(_names_for, api))
    api.core.sites.serve(VIEWS, partial(_views_for, api))


async def page_of_versions(
    api: Api, after: str, limit: int, files: bool, used_here: bool, viewer: Viewer = WHOLE_FLEET
) -> Page[VersionView]:
    sites, hidden = api.core.sites, frozenset(viewer.teams) - {viewer.team}
    peers = nearest_trusted(sites) if api.core.names.are_shared and not used_here else []
    wanted_names = NamesWanted(after, limit + 1, frozenset(), hidden, viewer.team)
    names_at, _ = await ask_each(sites, filter(sites.is_reachable, peers), NAMES, wanted_names, ANSWER_S)
    asked = [site for site in peers if site in names_at]
    source = {name: site for site in reversed(asked) for name in names_at[site]}
    source |= dict.fromkeys(islice(filter(viewer.may_use, api.names.after(Version, after)), limit + 1), "")
    names, wanted = sorted(source)[:limit], defaultdict[str, list[str]](list)
    for name in names:
        wanted[source[name]].append(name)
    pages = {"": await _views(api, wanted.pop("", []), files)}

    async def fetch(site: str) -> None:
        with suppress(WeightlineError):
            pages[site] = await sites.ask(site, VIEWS, ViewsWanted(wanted[site], files))

    await asyncio.gather(*map(fetch, wanted))
    ends = [page.next for page in pages.values() if page.next] + names[-1:] * (len(source) > limit)
    items, count = list[VersionView](), 0
    for view in sorted((view for page in pages.values() for view in page.items), key=lambda v: v.version):
        if count >= MAX_PAGE_FILES:
            ends.append(items[-1].version)
        if ends and view.version > min(ends):
            break
        items.append(view)
        count += len(view.files)
    silent = {*peers} - {*asked} | wanted.keys() - pages.keys()
    notice = silent and f"{listed(silent)} did not answer, so versions that were used only there are missing"
    return Page(items, cursor_after(min(ends)) if ends else None, notice or UNSET)


async def _views(api: Api, names: list[str], with_files: bool) -> Page[VersionView]:
    """If they have too many files, it stops early and gives the last name as `next`."""

    def within_budget() -> Iterator[VersionView]:
        files = 0
        for version in filter(None, map(api.state.versions.get, names)):
            yield (view := api.render.version(version, with_files))
            if (files := files + len(view.files)) >= MAX_PAGE_FILES:
                return

    items, files = await api.pacer.collect(within_budget()), 0
    for index, view in enumerate(items if with_files else ()):
        if view.purged and not view.files:
            items[index] = view = api.render.version(await api.whole_version(view.version))
        if (files := files + len(view.files)) >= MAX_PAGE_FILES and view.version != names[-1]:
            return Page(items[: index + 1], view.version)
    return Page(items)


def _shown_to(site: Site, api: Api, names: Iterable[str]) -> Iterator[Version | None]:
    versions = filter(None, map(api.state.versions.get, names))
    return (version if not site.guest or may_hold(site, version.terms) else None for version in versions)


async def _names_for(api: Api, sender: Site, wanted: NamesWanted) -> list[str]:
    await api.catch_up()
    api.require_all_versions()
    hidden = wanted.hidden.union(api.state.teams.keys() - {wanted.team} if wanted.team else ())
    usable = (name for name in api.names.after(Version, wanted.after) if not owner_of(name, hidden))
    shown = _shown_to(sender, api, usable)
    names = (version.name if version else None for version in shown)
    return await api.pacer.collect(names, lambda found: len(found) >= min(wanted.limit, MAX_PAGE_ITEMS + 1))


async def _views_for(api: Api, sender: Site, wanted: ViewsWanted) -> Page[VersionView]:
    names = [version.name for version in _shown_to(sender, api, wanted.names[:MAX_PAGE_ITEMS]) if version]
    page = await _views(api, names, wanted.files)
    return replace(page, items=[_for_others(api, view) for view in page.items])


def _for_others(api: Api, view: VersionView) -> VersionView:
    """Without what holds only in this site."""
    ruling = api.state.rulings.get(view.version)
    retired, purged = bool(ruling), bool(ruling and ruling.purged)
    return replace(view, copies=0, keep=0, keep_labels={}, last_used_at=None, retired=retired, purged=purged)

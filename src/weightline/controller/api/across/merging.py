"""`site=all`: one page of a list, merged from every site's in the list's own order."""

import asyncio
from contextlib import aclosing
from dataclasses import dataclass, field
from operator import itemgetter
from typing import Any, get_args, get_origin

import msgspec
from aiohttp import web
from msgspec.structs import replace
from yarl import URL

from weightline.controller.api.across.forwarding import Forwarder, whole
from weightline.controller.api.context import Api
from weightline.controller.api.inputs import read_query
from weightline.controller.api.paging import PageQuery, cursor_after
from weightline.controller.api.routes import Route
from weightline.records import views
from weightline.records.changes import ChangeView
from weightline.records.names import copy_name
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.site_views import SiteView
from weightline.records.views import Page
from weightline.sites.forwarded_calls import HttpCall

FIRST_ANSWER_S = 3.0
LAST_ANSWER_S = 5.0
_FIRST_SHARES = 3
"""At first the sites together are asked for this many pages. Those that fill the page are asked for more."""
_HAS_NONE = (Code.UNKNOWN_DEPLOYMENT, Code.UNKNOWN_VERSION)
_SORTED_BY: dict[type, str] = {views.StartView: "id", ChangeView: "id", views.VersionView: "version"}

Item = dict[str, Any]
_decode_page = msgspec.json.Decoder(Page[Item]).decode


def _sort_key(kind: type, item: Item) -> str:
    """What a cursor of that kind of list holds."""
    if kind is views.CopyView:
        return f"{item.get('machine')} {copy_name(str(item.get('version')), item.get('part'))}"
    return str(item.get(_SORTED_BY.get(kind, "name")))


def can_merge(route: Route) -> bool:
    return route.role == "read" and get_origin(route.gives) is Page


@dataclass
class _Source:
    site: str
    cursor: str | None
    limit: int
    items: list[tuple[str, Item]] = field(default_factory=list)
    has_more: bool = True
    notice: str = ""
    failure: Reason | None = None


class Merge:
    """Items that share a sort key, as one version at many sites does, always come in the same page.

    So a cursor means the same here as at each site.
    """

    def __init__(self, api: Api, forwarder: Forwarder, route: Route, request: web.Request) -> None:
        if not can_merge(route):
            raise WeightlineError(Code.BAD_REQUEST, "the site `all` is only for lists; name one site")
        self._api, self._forwarder, self._route, self._request = api, forwarder, route, request
        query = read_query(request, route.takes["query"]) if "query" in route.takes else None
        self._paging = query if isinstance(query, PageQuery) else None
        self._reverse = getattr(query, "newest_first", False)
        self._kind = get_args(route.gives)[0]
        self._are_endpoints = False

    async def page(self) -> Page[Item]:
        call, paging = await self._forwarder.call_of(self._route, self._request), self._paging
        if self._kind is views.VersionView:
            # Otherwise each site would list the others' versions too.
            call = replace(
                call, target=URL(call.target, encoded=True).update_query(used_here="true").raw_path_qs
            )
        await self._api.catch_up()
        sites = [self._api.render.site or "", *self._api.core.sites.others()]
        first = min(paging.limit, _FIRST_SHARES * paging.limit // len(sites) + 1) if paging else 0
        sources = due = [_Source(site, paging.cursor if paging else None, first) for site in sites]
        began, within_s = asyncio.get_running_loop().time(), FIRST_ANSWER_S
        while due:
            await asyncio.gather(*(self._read(source, call, began + within_s) for source in due))
            items, within_s = self._in_order(sources), LAST_ANSWER_S
            last = items[paging.limit - 1][0] if paging and len(items) >= paging.limit else None
            due = [
                s for s in sources if s.has_more and (last is None or self._precedes(s.items[-1][0], last))
            ]
        own = sources[0].failure
        if own and (
            own.code is Code.BAD_REQUEST or all(s.failure and s.failure.code is own.code for s in sources)
        ):
            raise WeightlineError.of(own)
        kept = [item for key, item in items if last is None or not self._precedes(last, key)]
        has_more = len(kept) < len(items) or any(source.has_more for source in sources)
        silent = tuple(sorted(s.site for s in sources if s.failure and s.failure.code not in _HAS_NONE))
        notices = {source.notice for source in sources if not source.failure}
        notice = f"no answer from {', '.join(silent)}" if silent else notices.pop() * (len(notices) == 0)
        cursor = cursor_after(last) if last is not None and has_more else None
        page = Page(kept, cursor, notice or msgspec.UNSET, silent)
        if not self._are_endpoints:
            return page
        serving = [item for item in kept if not item.get("reason")]
        return replace(page, items=serving, unconfirmed=[item for item in kept if item.get("reason")])

    def _precedes(self, key: str, other: str) -> bool:
        return key > other if self._reverse else key < other

    def _in_order(self, sources: list[_Source]) -> list[tuple[str, Item]]:
        found = [(key, item["site"] or "", item, each.site) for each in sources for key, item in each.items]
        if self._kind is views.StartView:
            # The site that was asked for a start lists it too, but the one that runs it knows better.
            found.sort(key=lambda each: each[1] == each[3])
            found = list({each[:2]: each for each in found}.values())
        elif self._kind is SiteView:
            # Every site lists them all.
            found = [each for each in found if each[3] == sources[0].site]
        found.sort(key=itemgetter(0, 1) if self._paging else itemgetter(1), reverse=self._reverse)
        return [(key, item) for key, _, item, _ in found]

    async def _read(self, source: _Source, call: HttpCall, until: float) -> None:
        if self._paging:
            target = URL(call.target, encoded=True).update_query(
                limit=source.limit, cursor=source.cursor or ""
            )
            call = replace(call, target=target.raw_path_qs)
            source.limit = min(self._paging.limit, 4 * source.limit)
        source.has_more = False
        try:
            async with (
                asyncio.timeout_at(until),
                aclosing(self._forwarder.pieces(source.site, call)) as pieces,
            ):
                body = await whole(first := await anext(pieces), pieces)
            await self._api.pacer.yield_turn()
            if first.status == 200:
                self._take(source, _decode_page(body))
            else:
                source.failure = msgspec.json.decode(body, type=views.Failure).reason
        except WeightlineError as error:
            source.failure = error.reason
        except (TimeoutError, msgspec.DecodeError, UnicodeError, RecursionError):
            source.failure = Reason(Code.CATALOG_UNAVAILABLE, f"{source.site} gave no answer in time")

    def _take(self, source: _Source, page: Page[Item]) -> None:
        site = self._api.state.sites.get(source.site)
        items = page.items
        if page.unconfirmed is not msgspec.UNSET:
            self._are_endpoints = True
            items = sorted(items + page.unconfirmed, key=lambda item: _sort_key(self._kind, item))
        for item in items:
            if (site and site.guest) or not item.get("site"):
                item["site"] = source.site or None
            source.items.append((_sort_key(self._kind, item), item))
        source.cursor, source.notice = page.next, page.notice or ""
        source.has_more = bool(self._paging and page.next and items)

"""What every call of the API goes through."""

import logging
import os
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from copy import copy
from pathlib import Path
from typing import Any, Self, TypeVar, cast
from urllib.parse import quote, urlencode

import msgspec

from weightline.client.access import Access
from weightline.client.cluster_file import ClusterFile, locate
from weightline.client.controllers import HEDGE_S, Call, at_site
from weightline.client.events import Stream
from weightline.client.given_up import GivenUp
from weightline.common.destination import LAST_LIST, Destination
from weightline.records import views
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import Page, StartView

Reply = TypeVar("Reply")
Noticed = TypeVar("Noticed", bound="Page[Any] | views.DeploymentView")
Streamed = TypeVar("Streamed", bound=Stream[Any])
Params = Mapping[str, str | int | float]
AnyPath = str | os.PathLike[str]

LONG_CALL_S = 3600.0
"""For calls that read or delete whole models."""
_NO_NAME = "(none)"
"""No deployment can have this name."""
_MAX_SEGMENT_BYTES = 4_000
"""A longer URL is refused before it reaches the API, in a way that looks like a broken controller."""

log = logging.getLogger(__name__)


class Caller:
    """A client's connections, token and site. Each subject's calls are in a subclass."""

    def __init__(
        self,
        api: str | Sequence[str],
        token: str | Path,
        *,
        ca_file: str | None = None,
        timeout_s: float = 9.0,
        site: str | None = None,
    ) -> None:
        self._access = Access([api] if isinstance(api, str) else api, token, ca_file)
        self._timeout_s = timeout_s
        self._last_notice = ""
        self._by_site: dict[str | None, Caller] = {site: self}
        self._address(site)

    def _address(self, site: str | None) -> None:
        if site == "":
            raise WeightlineError(Code.BAD_REQUEST, "the site is empty; leave it out for the cluster's own")
        self.site = site
        self._given_up = GivenUp(
            lambda key: self.call("DELETE", f"/v1/deployments/{_NO_NAME}", Page[StartView], key=key)
        )

    @classmethod
    def from_file(
        cls, path: AnyPath | Destination | None = None, *, timeout_s: float = 9.0, site: str | None = None
    ) -> Self:
        """Makes a client from a cluster file. With no path, uses the file that WEIGHTLINE_CLUSTER names."""
        if isinstance(path, Destination):
            site, path = path.site, path.cluster
        cluster = ClusterFile.load(file := locate(path))
        client = cls(cluster.api, cluster.token, ca_file=cluster.ca_file, timeout_s=timeout_s)
        client._access.follow(file.absolute(), cluster)
        return client.at(site)

    def at(self, site: str | None) -> Self:
        """A client on the same connections, whose calls that site answers. With `all`, lists are merged."""
        if site not in self._by_site:
            (other := copy(self))._address(site)
            self._by_site.setdefault(site, other)
        return cast(Self, self._by_site[site])

    @property
    def unanswered(self) -> tuple[str, ...]:
        """The sites whose items are missing from the list of `all` that this thread read last."""
        return LAST_LIST.unanswered or ()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections. Leaving a `with` block does the same."""
        self._access.close()

    def call(
        self,
        method: str,
        path: str,
        reply: type[Reply],
        body: object = None,
        *,
        timeout_s: float | None = None,
        hedge_s: float = HEDGE_S,
        if_match: str | None = None,
        key: str | None = None,
        headers: Mapping[str, str] = {},
    ) -> Reply:
        """Any call of the API, with failover."""
        reach = self._access.current()
        headers = {**reach.headers, **headers}
        if if_match is not None:
            headers["If-Match"] = quote(if_match, safe='*"/, ', errors="replace")
        if method != "GET":
            # A copy of this call may sit in a paused controller, and must not undo a later one.
            headers["Idempotency-Key"] = key or new_key()
            headers["Content-Type"] = "application/json"
        try:
            encoded = None if body is None else msgspec.json.encode(body)
        except UnicodeEncodeError as error:
            raise WeightlineError(Code.BAD_REQUEST, f"{error.object!r} is not valid text") from None
        call = Call(method, at_site(path, self.site), encoded, headers, timeout_s or self._timeout_s)
        answer = reach.controllers.ask(call, hedge_s)
        try:
            decoded = msgspec.json.decode(answer.body, type=reply)
        except msgspec.DecodeError as error:
            message = f"cannot read the reply of {answer.controller.url}: {error}"
            raise WeightlineError(Code.BAD_CONFIG, message) from None
        if isinstance(decoded, Page) and decoded.unanswered is not msgspec.UNSET:
            LAST_LIST.unanswered = decoded.unanswered
        return decoded

    def _change(
        self,
        method: str,
        path: str,
        reply: type[Reply],
        body: object = None,
        if_match: str | None = None,
        hedge_s: float = HEDGE_S,
        is_start: bool = False,
    ) -> Reply:
        """A call that could undo a later one, or be undone by an earlier one."""
        self._given_up.settle(is_start)
        return self._given_up.make(
            lambda key, limit_s: self.call(
                method, path, reply, body, timeout_s=limit_s, hedge_s=hedge_s, if_match=if_match, key=key
            ),
            self._timeout_s,
            is_start,
        )

    def _told(self, reply: Noticed, heading: str = "Note") -> Noticed:
        """Logs a reply's notice, unless it has just been logged."""
        if reply.notice and reply.notice != self._last_notice:
            self._last_notice = reply.notice
            log.warning("%s: %s", heading, reply.notice)
        return reply

    def _pages(
        self, path: str, page: type[Page[Reply]], filters: Mapping[str, str | None]
    ) -> Iterator[Reply]:
        for reply in self._each_page(path, page, filters):
            yield from reply.items

    def _stream(
        self, kind: type[Streamed], path: str, filters: Mapping[str, str | None], after: str | None = None
    ) -> Streamed:
        query = urlencode(_query(filters), errors="replace")
        path = at_site(f"{path}?{query}" if query else path, self.site)
        return kind(self._access, path, after, self._timeout_s, bool(self.site))

    def _each_page(
        self, path: str, page: type[Page[Reply]], filters: Mapping[str, str | None]
    ) -> Iterator[Page[Reply]]:
        query = _query(filters)
        missing: set[str] = set()
        while True:
            reply = self.call("GET", f"{path}?{urlencode(query, errors='replace')}", page)
            self._told(reply, "Note" if reply.items or reply.unanswered else "Nothing is listed")
            if missing := missing.union(reply.unanswered or ()):
                LAST_LIST.unanswered = tuple(sorted(missing))
            yield reply
            if reply.next is None:
                return
            query["cursor"] = reply.next


def _query(filters: Mapping[str, str | None]) -> dict[str, str]:
    query = {name: value for name, value in filters.items() if value is not None}
    # The API takes an empty filter for none, so an unset shell variable would list everything.
    if empty := [name for name, value in query.items() if not value]:
        raise WeightlineError(Code.BAD_REQUEST, f"the {empty[0]} to list is empty; to list all, leave it out")
    return query


def new_key() -> str:
    return f"{int(time.time()):x}-{os.urandom(12).hex()}"


def segment(name: str) -> str:
    if not name:
        raise WeightlineError(Code.BAD_REQUEST, "a name or id is empty")
    if len(quoted := quote(name, safe=":", errors="replace")) > _MAX_SEGMENT_BYTES:
        raise WeightlineError(Code.BAD_REQUEST, f"a name or id of {len(name):,} characters is far too long")
    return quoted


def names_in(given: str | Iterable[str]) -> tuple[str, ...]:
    return (given,) if isinstance(given, str) else tuple(given)

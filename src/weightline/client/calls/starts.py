"""The calls about starts."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, TypedDict, Unpack

import msgspec

from weightline.client.calls.base import Caller, Params, names_in, new_key, segment
from weightline.client.events import EventStream
from weightline.client.tracker import SETTLED, OnChange, Tracker
from weightline.records import views
from weightline.records.limits import MAX_PAGE_ITEMS
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import State
from weightline.records.views import Page, StartView

_LARGE_STOP = 2_000


class StartOptions(TypedDict, total=False):
    """The options of `weightline start`."""

    gpus: int | None
    runtime: str | None
    params: Params | None
    labels: Mapping[str, str] | None
    with_versions: Mapping[str, str] | None
    """Further versions to pin for each server."""
    machine: str | None
    """The only one to use."""
    machines: int | None
    """How many each replica spans, with `gpus` on each."""
    same: views.Same | None
    priority: int
    preemptible: bool
    """It gives way to any start of a higher `priority`."""
    keep_if_damaged: bool
    """Its server runs on if its copy is found damaged."""
    anywhere: bool
    regions: str | Sequence[str]
    digest: str | None
    """The one that the version must have, as `get_version` or `publish` once gave it."""


class StartCalls(Caller):
    """Starts."""

    def start(
        self, version: str, replicas: int = 1, *, key: str | None = None, **options: Unpack[StartOptions]
    ) -> list[StartView]:
        """Returns once every replica is committed, as queued or refused."""
        key = new_key() if key is None else key
        body = _starts_body(version, replicas, {**options, "key": key})
        try:
            return self._told(self._change("POST", "/v1/starts", Page[StartView], body, is_start=True)).items
        except WeightlineError as error:
            if error.reason.code is not Code.CATALOG_UNAVAILABLE:
                raise
            message = f"{error}; the outcome is unknown, so retry with the key {key}"
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, error.reason.cause) from None

    def estimate(
        self, version: str, replicas: int = 1, **options: Unpack[StartOptions]
    ) -> list[views.Estimate]:
        """Where `start` would put the replicas, and how soon they would be ready. It reserves nothing."""
        body = _starts_body(version, replicas, options)
        return self._told(self.call("POST", "/v1/estimates", Page[views.Estimate], body)).items

    def wait(self, starts: Iterable[StartView], timeout_s: float | None = None) -> list[StartView]:
        """Returns the starts once none is queued or placed. Raises TimeoutError."""
        starts = list(starts)
        if all(start.state in SETTLED for start in starts):
            return starts
        with self.tracker() as tracker:
            return tracker.wait(starts, timeout_s=timeout_s)

    def tracker(self, on_change: OnChange | None = None) -> Tracker:
        """Follows any number of starts on one event stream."""
        return Tracker(self.events, self.lookup, on_change, self._newest_event)

    def _newest_event(self) -> str | None:
        with self.events() as stream:
            return stream.last_id

    def events(
        self,
        after: str | None = None,
        *,
        version: str | None = None,
        state: State | str | None = None,
        machine: str | None = None,
        deployment: str | None = None,
    ) -> EventStream:
        """Every change to the starts that match, from now or from an earlier stream's `last_id`."""
        filters = {"version": version, "state": state, "machine": machine, "deployment": deployment}
        return self._stream(EventStream, "/v1/events", filters, after)

    def get_start(self, start_id: str) -> StartView:
        """Reads one start, live or ended."""
        return self.call("GET", f"/v1/starts/{segment(start_id)}", StartView)

    def lookup(self, ids: Iterable[str]) -> list[StartView]:
        """The starts that exist among `ids`, in their order."""
        return [
            start
            for batch in _batches(ids)
            for start in self.call("POST", "/v1/lookups", Page[StartView], views.LookupBody(batch)).items
        ]

    def starts(
        self,
        *,
        version: str | None = None,
        state: State | str | None = None,
        machine: str | None = None,
        deployment: str | None = None,
        newest_first: bool = False,
        page_size: int = MAX_PAGE_ITEMS,
    ) -> Iterator[StartView]:
        """`state` may list several with commas, and knows `live` and `ended`."""
        filters = {"version": version, "state": state, "machine": machine, "deployment": deployment}
        filters |= {"newest_first": str(newest_first).lower(), "limit": str(page_size)}
        return self._pages("/v1/starts", Page[StartView], filters)

    def stop(self, ids: str | Iterable[str] = (), *, version: str | None = None) -> list[StartView]:
        """Stops or cancels these starts, and every live start of `version`."""
        bodies = [views.StopBody(batch) for batch in _batches(ids, _LARGE_STOP)]
        if version is not None:
            # Stopped by id first, any number of starts take several short calls instead of one too long.
            live = [start.id for start in self.starts(version=version, state="queued,placed,running")]
            if len(live) > _LARGE_STOP:
                bodies += [views.StopBody(batch) for batch in _batches(live, _LARGE_STOP)]
            bodies.append(views.StopBody(version=version))
        pages = (self._change("POST", "/v1/stops", Page[StartView], body) for body in bodies)
        return list({start.id: start for page in pages for start in page.items}.values())

    def explain(self, start_id: str) -> views.Explanation:
        """Tells why a start went where it did, and where its seconds went."""
        return self.call("GET", f"/v1/starts/{segment(start_id)}/explanation", views.Explanation)

    def logs(self, start_id: str, max_bytes: int = 65_536, *, rank: int = 0) -> views.Logs:
        """Reads the end of a server's output. `rank` chooses among a replica's members."""
        query = f"max_bytes={max_bytes}" + (f"&rank={rank}" if rank else "")
        return self.call("GET", f"/v1/starts/{segment(start_id)}/logs?{query}", views.Logs)


def _starts_body(version: str, replicas: int, options: Mapping[str, Any]) -> views.StartsBody:
    fields = {
        name: dict(value) or None if isinstance(value, Mapping) else value for name, value in options.items()
    }
    regions = fields.pop("regions", None) or ()
    body = views.StartsBody(
        version, replicas, regions=(regions,) if isinstance(regions, str) else tuple(regions)
    )
    return msgspec.structs.replace(body, **fields)


def _batches(names: str | Iterable[str], size: int = MAX_PAGE_ITEMS) -> list[tuple[str, ...]]:
    listed = names_in(names)
    return [listed[first : first + size] for first in range(0, len(listed), size)]

"""The replicas that a router may use, and the stream that keeps them up to date."""

import logging
from collections.abc import Iterable, Iterator

import msgspec

from weightline.client.events import Event, Stream, decode_start
from weightline.records.views import Page, Standing, StartView

_decode_page = msgspec.json.Decoder(Page[StartView]).decode

log = logging.getLogger(__name__)


class Endpoints(list[StartView]):
    """The replicas that serve. Those of `unconfirmed` did until their machines fell silent, and still may."""

    def __init__(self, serving: Iterable[StartView] = (), unconfirmed: Iterable[StartView] = ()) -> None:
        super().__init__(serving)
        self.unconfirmed = list(unconfirmed)


class EndpointStream(Stream[Endpoints]):
    """Gives the whole of the endpoints after each batch of changes."""

    _listed: dict[str, StartView]

    def _take(self, events: Iterator[Event]) -> Iterator[Endpoints]:
        has_changed = False
        for kind, data in events:
            has_changed = True
            if kind == "endpoints":
                if (page := _decode_page(data)).notice:
                    log.warning("Nothing is listed: %s", page.notice)
                self._listed = {start.id: start for start in (*page.items, *(page.unconfirmed or ()))}
            elif kind == Standing.GONE:
                self._listed.pop(decode_start(data).id, None)
            elif kind in (Standing.SERVING, Standing.UNCONFIRMED):
                start = decode_start(data)
                self._listed[start.id] = start
        if has_changed:
            listed = self._listed.values()
            yield Endpoints((s for s in listed if s.reason is None), (s for s in listed if s.reason))

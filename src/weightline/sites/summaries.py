"""What each leader tells the others of its site. It is advice: it may be late, and a guest's may be false.

A summary has one part for each topic. A part is sent whole, when it has changed and the link's share of
`BYTES_PER_S` allows. So a busy site makes its summaries later, and not larger.
"""

import logging
import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar, cast

from msgspec import DecodeError, msgpack

from weightline.sites.home import Home
from weightline.sites.links import Link, Links
from weightline.sites.messages import Summary

T = TypeVar("T")

EVERY_S = 1.0
REPEAT_BEATS = 30
"""Nothing acknowledges a part, so topics are repeated after this many beats, and everything to followers."""
BYTES_PER_S = 100_000
"""To all other sites together. With the beats, that is under 1 Mbit/s."""
BURST_S = 4.0
MESSAGE_BYTES = 130
"""What a message takes on the wire besides its parts."""
MOST_BYTES = 2_000_000
MOST_PARTS = 4096
"""Of one site's summary. More is dropped."""
_SHARD = "/"

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Topic(Generic[T]):
    name: str
    holds: type[T]
    for_guests: bool = False


@dataclass
class _Outbox:
    """The parts that one link has yet to get, oldest first. Shards take turns with the others, by bytes."""

    link: Link
    filled_at: float
    allowance: float = math.inf
    parts: dict[str, None] = field(default_factory=dict)
    shards: dict[str, None] = field(default_factory=dict)
    lead_bytes: int = 0
    """How far the parts are ahead of shards that wait."""


class Summaries:
    def __init__(self, home: Home, links: Links) -> None:
        self.sent_bytes = 0
        self._home = home
        self._links = links
        self._sources: dict[str, tuple[Topic[Any], Callable[[], Any]]] = {}
        self._own: dict[str, bytes] = {}
        self._parts: dict[str, dict[str, bytes]] = {}
        self._decoded: dict[str, dict[str, Any]] = {}
        self._outboxes: dict[str, _Outbox] = {}
        self._polled_s = -math.inf
        self._flushed_s = -math.inf
        self._repeated_s = home.awake_s()

    def publish(self, topic: Topic[T], read: Callable[[], T]) -> None:
        """The leader calls `read` every second."""
        self._sources[topic.name] = topic, read

    def summary(self, site: str, topic: Topic[T]) -> T | None:
        """The last that this controller has heard, even if the site is now out of reach."""
        if (part := self.part(site, topic.name)) is None:
            return None
        decoded = self._decoded.setdefault(site, {})
        if topic.name not in decoded:
            try:
                decoded[topic.name] = msgpack.decode(part, type=topic.holds)
            except DecodeError:
                decoded[topic.name] = None
        return cast(T | None, decoded[topic.name])

    def part(self, site: str, name: str) -> bytes | None:
        return parts.get(name) if (parts := self._parts.get(site)) else None

    def set_parts(self, parts: Mapping[str, bytes]) -> None:
        """A name with a slash is a shard of something large. Guests get none."""
        me = self._home.me
        if me and (changed := {name: part for name, part in parts.items() if self._own.get(name) != part}):
            self._own |= changed
            for outbox in self._outboxes.values():
                self._mark(outbox, changed)
            self.heard(Summary(me.name, changed), pass_on=True)

    def tick(self) -> None:
        now = self._home.awake_s()
        if now - self._polled_s >= EVERY_S:
            self._polled_s = now
            for name, (_, read) in self._sources.items():
                try:
                    self.set_parts({name: msgpack.encode(read())})
                except Exception:
                    log.exception("could not summarise %s", name)
        if now - self._repeated_s >= REPEAT_BEATS * self._links.beat_s:
            self._repeated_s = now
            for outbox in self._outboxes.values():
                self._mark(outbox, {name: part for name, part in self._own.items() if _SHARD not in name})
            for site, parts in self._parts.items():
                self._home.tell_followers(Summary(site, parts))
        if now - self._flushed_s >= self._links.beat_s / 2:
            self._flushed_s = now
            self._outboxes = {
                name: box for name, box in self._outboxes.items() if not box.link.channel.closed
            }
            for outbox in self._outboxes.values():
                self._flush(outbox)

    def begin_term(self) -> None:
        """What this controller said in an earlier term has been replaced by another leader's word."""
        self._own, self._polled_s = {}, -math.inf
        for outbox in self._outboxes.values():
            outbox.parts, outbox.shards = {}, {}

    def linked(self, link: Link) -> None:
        outbox = self._outboxes[link.site] = _Outbox(link, self._home.monotonic())
        self._mark(outbox, self._own)
        self._flush(outbox)

    def introduce(self, follower: str) -> None:
        for site, parts in self._parts.items():
            self._home.send(follower, Summary(site, parts))

    def heard(self, summary: Summary, pass_on: bool) -> None:
        site = summary.site
        parts = self._parts.get(site, {}) | summary.parts
        if len(parts) > MOST_PARTS or sum(map(len, parts)) + sum(map(len, parts.values())) > MOST_BYTES:
            return
        self._parts[site] = parts
        if pass_on:
            self._home.tell_followers(summary)
        for name in summary.parts:
            self._decoded.get(site, {}).pop(name, None)

    def forget(self, site: str) -> None:
        self._parts.pop(site, None)
        self._decoded.pop(site, None)

    def _mark(self, outbox: _Outbox, names: Mapping[str, bytes]) -> None:
        site = self._home.known.get(outbox.link.site)
        for name in names if site else ():
            if not (site and site.guest) or (name in self._sources and self._sources[name][0].for_guests):
                (outbox.shards if _SHARD in name else outbox.parts)[name] = None

    def _flush(self, outbox: _Outbox) -> None:
        if not (outbox.parts or outbox.shards):
            return
        now, rate = self._home.monotonic(), BYTES_PER_S / max(1, len(self._home.known) - 1)
        outbox.allowance = min(outbox.allowance + (now - outbox.filled_at) * rate, BURST_S * rate)
        outbox.filled_at, sending = now, dict[str, bytes]()
        while outbox.allowance > 0 and (outbox.parts or outbox.shards):
            is_shard = bool(outbox.shards) and (not outbox.parts or outbox.lead_bytes > rate)
            queue = outbox.shards if is_shard else outbox.parts
            del queue[name := next(iter(queue))]
            size = len(name) + len(self._own[name]) + 5 + (0 if sending else MESSAGE_BYTES)
            sending[name] = self._own[name]
            outbox.lead_bytes = max(0, outbox.lead_bytes + (-size if is_shard else size)) * bool(
                outbox.shards
            )
            outbox.allowance -= size
            self.sent_bytes += size
        if sending:
            outbox.link.channel.send(Summary("", sending))

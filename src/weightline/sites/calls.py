"""Questions to the leader of a site, from any controller of any site.

A follower's question passes through its own leader. Whoever asks sends it again when the way changes, so a
handler may get one question twice, also after its asker has given up.
"""

import asyncio
import itertools
import logging
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from msgspec import DecodeError, msgpack

from weightline.policy.sites.membership import are_linked
from weightline.records.names import shown
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.sites import Site
from weightline.sites.home import Home
from weightline.sites.links import Link, Links
from weightline.sites.messages import Question, Reply

Q = TypeVar("Q")
R = TypeVar("R")

TIMEOUT_S = 5.0
AWAITED_S = 4.0
"""A question waits for a link only if that has been down for less than this, as in a change of leader."""
MOST_AT_ONCE = 1024
"""Of one other site's questions."""
MAX_BODY_BYTES = 32 * 1024 * 1024
NAMELESS = Site("", own=True)
"""Stands for a cluster that is no site, whose controllers may still ask their own leader."""

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Call(Generic[Q, R]):
    """A kind of question, with the types of its message and its answer."""

    name: str
    takes: type[Q]
    gives: type[R]
    from_guests: bool = False


class Calls:
    def __init__(self, home: Home, links: Links) -> None:
        self._home = home
        self._links = links
        self._handlers: dict[str, tuple[Call[Any, Any], Callable[[Site, Any], Awaitable[Any]]]] = {}
        self._ids: itertools.count[int] | None = None
        self._pending: dict[int, tuple[Question, asyncio.Future[Reply]]] = {}
        self._answering: dict[tuple[str, int], asyncio.Task[None]] = {}
        self._busy: Counter[str] = Counter()

    def serve(self, call: Call[Q, R], handler: Callable[[Site, Q], Awaitable[R]]) -> None:
        """The handler runs at the leader, and is given the asking site as this catalog has it on record."""
        self._handlers[call.name] = call, handler

    async def ask(self, site: str, call: Call[Q, R], message: Q, timeout_s: float = TIMEOUT_S) -> R:
        """Raises what the handler raised, or an error with the cause `site_unreachable` or `unknown_site`."""
        body = await self._ask(site, call.name, _encoded(message), timeout_s)
        try:
            return msgpack.decode(body, type=call.gives)
        except DecodeError as error:
            raise WeightlineError(Code.INTERNAL, f"site {site} gave an unreadable answer: {error}") from None

    def resend(self, site: str | None = None) -> None:
        for question, _ in list(self._pending.values()):
            if site in (None, question.site):
                self._send(question)

    def from_site(self, link: Link, message: Question | Reply) -> None:
        def respond(reply: Reply) -> None:
            if current := self._links.open.get(link.site):
                current.channel.send(reply)

        if isinstance(message, Reply):
            self._settle(message, link.site)
        elif self._busy[link.site] >= MOST_AT_ONCE:
            text = f"site {message.site} has too many calls from {link.site}; retry with the same key"
            respond(Reply(message.id, refusal=Reason(Code.CATALOG_UNAVAILABLE, text, "site_overloaded")))
        elif sender := self._home.known.get(link.site):
            self._begin(link.site, message, lambda: self._handle(sender, message), respond)

    def from_controller(self, controller: str, message: Question | Reply) -> None:
        if isinstance(message, Reply):
            self._settle(message)
        elif self._home.leads:
            self._begin(
                f"/{controller}",
                message,
                lambda: self._ask(message.site, message.call, message.body, message.timeout_s),
                lambda reply: self._home.send(controller, reply),
            )

    async def _ask(self, site: str, call: str, body: bytes, timeout_s: float) -> bytes:
        self._check(site)
        # Random, so that an answer meant for an earlier leader matches nothing.
        self._ids = self._ids or itertools.count(self._home.rng.getrandbits(62))
        question = Question(next(self._ids), site, call, body, timeout_s)
        answer: asyncio.Future[Reply] = asyncio.get_running_loop().create_future()
        self._pending[question.id] = question, answer
        try:
            self._send(question)
            async with asyncio.timeout(timeout_s):
                reply = await answer
        except TimeoutError:
            raise _unreachable(f"site {site} did not answer, so the outcome is unknown") from None
        finally:
            del self._pending[question.id]
        if reply.refusal:
            raise WeightlineError.of(reply.refusal)
        return reply.body

    def _check(self, name: str) -> None:
        me, site = self._home.me, self._home.known.get(name)
        if not self._home.catalog.loaded:
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, f"{self._home.config.name} has no catalog yet")
        if me is None and name == NAMELESS.name:
            return
        if me is None or site is None:
            text = f"there is no site called {shown(name)}; `weightline sites` lists them"
            raise WeightlineError(Code.NOT_FOUND, text, "unknown_site")
        if site.own:
            return
        if gone := next((each for each in (site, me) if each.removed), None):
            raise WeightlineError(Code.NOT_FOUND, f"site {gone.name} has been removed", "unknown_site")
        if self._home.is_drill():
            raise WeightlineError(
                Code.CONFLICT, "this cluster is a drill, so it calls no other site", "drill"
            )
        if not are_linked(me, site):
            raise WeightlineError(Code.FORBIDDEN, f"{me.name} is a guest, and cannot call another", "guest")
        if self._links.unlinked_s(name) > AWAITED_S:
            raise _unreachable(f"site {name} cannot be reached from {me.name}")

    def _send(self, question: Question) -> None:
        home, me = self._home, self._home.me or NAMELESS
        if not home.leads:
            if home.leader:
                home.send(home.leader, question)
        elif question.site == me.name:
            self._begin("", question, lambda: self._handle(me, question), self._settle)
        elif link := self._links.open.get(question.site):
            link.channel.send(question)
            self._links.expect_answer(link)

    def _settle(self, reply: Reply, site: str | None = None) -> None:
        if pending := self._pending.get(reply.id):
            question, answer = pending
            if site in (None, question.site) and not answer.done():
                answer.set_result(reply)

    def _begin(
        self,
        asker: str,
        question: Question,
        work: Callable[[], Awaitable[bytes]],
        respond: Callable[[Reply], None],
    ) -> None:
        async def answer() -> None:
            try:
                respond(Reply(question.id, await work()))
            except WeightlineError as error:
                respond(Reply(question.id, refusal=error.reason))
            except Exception:
                log.exception("the call %s failed", shown(question.call))
                text = f"site {question.site} failed unexpectedly; its leader's log has the details"
                respond(Reply(question.id, refusal=Reason(Code.INTERNAL, text)))
            finally:
                del self._answering[asker, question.id]
                self._busy[asker] -= 1

        if (asker, question.id) not in self._answering:
            self._busy[asker] += 1
            self._answering[asker, question.id] = asyncio.create_task(answer())

    async def _handle(self, sender: Site, question: Question) -> bytes:
        if question.call not in self._handlers:
            text = f"site {question.site} does not know the call {shown(question.call)}; upgrade it"
            raise WeightlineError(Code.CONFLICT, text, "upgrade_unfinished")
        call, handler = self._handlers[question.call]
        if sender.guest and not (sender.own or call.from_guests):
            text = f"{sender.name} is a guest, so site {question.site} does not take this call from it"
            raise WeightlineError(Code.FORBIDDEN, text, "guest")
        try:
            message = msgpack.decode(question.body, type=call.takes)
        except DecodeError as error:
            raise WeightlineError(Code.BAD_REQUEST, f"the call {call.name} is unreadable: {error}") from None
        return _encoded(await handler(sender, message))


def _encoded(message: object) -> bytes:
    if len(body := msgpack.encode(message)) > MAX_BODY_BYTES:
        raise WeightlineError(
            Code.TOO_LARGE, f"a message between sites holds at most {MAX_BODY_BYTES:,} bytes"
        )
    return body


def _unreachable(message: str) -> WeightlineError:
    return WeightlineError(Code.CATALOG_UNAVAILABLE, message, "site_unreachable")

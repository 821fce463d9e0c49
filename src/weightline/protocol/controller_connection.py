"""An agent's connection to the controllers: one active, and one spare with its handshake done."""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Callable, Sequence
from random import Random
from ssl import SSLContext
from typing import NamedTuple, NoReturn

from msgspec import msgpack
from msgspec.structs import replace

from weightline.net.channel import Channel
from weightline.net.network import Network
from weightline.net.pki.identity import Role, Signed
from weightline.net.pki.refusals import REFUSED
from weightline.protocol.messages import (
    HEARTBEAT_S,
    INCOMPLETE,
    FromAgent,
    Heartbeat,
    Hello,
    PackedKeys,
    Rejection,
    Revoked,
    StillRevoked,
    ToAgent,
    Welcome,
)
from weightline.protocol.outbox import Outbox
from weightline.records.machines import MachineSpec
from weightline.records.orders import Orders
from weightline.records.reasons import PASSING, Code, Reason, WeightlineError

log = logging.getLogger(__name__)

MISSED_BEATS = 2
"""Counted in beats, not seconds, so that a pause of the agent itself is not blamed on the controller."""
MAX_WELCOME_BEATS = 12
"""The longest wait for a Welcome.

The wait grows with each connection that brings none, in case every controller is merely busy.
"""
CONNECT_TIMEOUT_S = 5.0
NEXT_DIAL_S = 0.5
SPARE_DELAY_S = (0.5, 5.0)
NAME_WAIT_S = 6.0
"""How long a new process waits for the last one under its name to be seen gone."""
MAX_BACKOFF_S = 1.0
MAX_TURNED_AWAY_S = 3.0
"""A controller hangs up on callers for which it has no time. Dialling on at once adds to the crowd."""
MOST_PROOFS = 400
"""Each change to the revoked credentials brings one, and each is a file."""
MUTE_CONNECTIONS = 5
"""A controller that refuses the certificate hangs up without a word, after a handshake that seemed good."""

_decoder: "msgpack.Decoder[ToAgent]" = msgpack.Decoder(ToAgent)


class _Connection(NamedTuple):
    address: str
    channel: Channel[ToAgent]


class ControllerConnection:
    """Keeps an agent connected to some controller.

    `on_message` gets every Welcome, and after one, all that follows it but heartbeats.
    """

    def __init__(
        self,
        controllers: Sequence[str],
        context: SSLContext,
        network: Network,
        spec: MachineSpec,
        on_message: Callable[[ToAgent], None],
        rng: Random,
        on_beat: Callable[[], None] = lambda: None,
    ) -> None:
        """`on_beat` is called about every HEARTBEAT_S, connected or not."""
        self.welcomed = False
        """Whether `send` leads anywhere. What is sent meanwhile is dropped."""
        self.barred: set[str] = set()
        """Controllers that have been replaced. It only grows, since another controller may be behind."""
        self.revoked: set[str] = set()
        """Credentials that may no longer read weights. It changes with a Welcome or a Revoked."""
        self._revoked_digest = 0
        self.proofs: tuple[bytes, ...] = ()
        """The signed lists that `revoked` came from. Set it to those that the last agent had."""
        self._configured = self._controllers = tuple(controllers)
        self._context = context
        self._network = network
        self._spec = spec
        self._on_message = on_message
        self._on_beat = on_beat
        self._rng = rng
        self._process_id = f"{rng.getrandbits(96):024x}"
        self._generation = self._incarnation = 0
        self._active: _Connection | None = None
        self._spare: _Connection | None = None
        self._dials: dict[str, asyncio.Task[None]] = {}
        self._left: dict[str, int] = {}
        """The controllers that were left since the last Welcome, and in which order. They are tried last."""
        self._invited_to: str | None = None
        self._crowded = False
        self._outbox = Outbox()
        self._turned_away = 0
        self._mute = 0
        self._unanswered = 0
        self._unechoed: deque[tuple[float, int]] = deque()
        """When each such heartbeat on the active connection was sent, and after how many reports."""
        self._has_orders = False
        self._orders_current_at = -math.inf
        self._failures = 0
        self._rejection: Reason | None = None
        self._name_refused_at: float | None = None
        self._complaint = ""

    @property
    def orders_age_s(self) -> float:
        """Timed from the sending of a heartbeat, so an echo that has waited for a paused agent is old."""
        return asyncio.get_running_loop().time() - self._orders_current_at

    @property
    def knows_revoked(self) -> bool:
        """Whether `revoked` is complete, as far as the controller that has welcomed it can tell."""
        return self._revoked_digest != INCOMPLETE

    def send(self, *messages: FromAgent) -> bool:
        if self._active and self.welcomed and (due := self._outbox.offer(messages)):
            # With no room for more, it asks for an echo at once.
            self._active.channel.send(*due, *([self._note_beat()] if self._outbox.is_full else []))
        return self.welcomed

    def _note_beat(self) -> Heartbeat:
        self._unechoed.append((asyncio.get_running_loop().time(), self._outbox.sent))
        return Heartbeat()

    def set_spec(self, spec: MachineSpec) -> None:
        if spec != self._spec:
            self._spec = spec
            self._say_hello()

    async def run(self) -> NoReturn:
        """Raises WeightlineError if the cluster will not have this process."""
        beating = asyncio.create_task(self._beat())
        try:
            while True:
                self._active = await self._take_spare()
                await self._converse(self._active)
                self._left[self._active.address] = 1 + max(self._left.values(), default=0)
                self._active, self.welcomed = None, False
                await asyncio.sleep(self._judge_ending())
        finally:
            for task in (beating, *self._dials.values()):
                task.cancel()
            for connection in (self._active, self._spare):
                if connection:
                    connection.channel.close()

    async def _stand_by(self, active: str) -> None:
        while True:
            if self._spare:
                await _closing(self._spare.channel)
            # The delay keeps a fleet that has just moved from making all its handshakes at once.
            await asyncio.sleep(self._rng.uniform(*SPARE_DELAY_S))
            others = [address for address in self._controllers if address != active]
            if others and not self._has_spare() and not self._crowded:
                await asyncio.wait([self._start_dialling(self._rng.choice(others))])

    async def _take_spare(self) -> _Connection:
        """Dials if need be. A controller that hangs delays the next by NEXT_DIAL_S, not by a timeout."""
        rounds = self._turned_away = 0
        while True:
            addresses = list(dict.fromkeys((*self._controllers, *(self._configured if rounds else ()))))
            addresses.sort(key=lambda address: (self._left.get(address, 0), self._rng.random()))
            for address in (*addresses, None):
                if self._spare and self._has_spare():
                    taken, self._spare = self._spare, None
                    return taken
                if address:
                    self._start_dialling(address)
                    # With at most two at once, no handshake is wasted when a whole fleet is let back in.
                    timeout_s = NEXT_DIAL_S if len(self._dials) < 2 else None
                    turned_away = self._turned_away
                    await asyncio.wait(self._dials.values(), timeout=timeout_s, return_when="FIRST_COMPLETED")
                    if self._turned_away > turned_away and not self._has_spare():
                        await asyncio.sleep(self._rng.uniform(0, min(self._turned_away, MAX_TURNED_AWAY_S)))
            rounds += 1
            await asyncio.sleep(self._backoff(rounds))

    def _has_spare(self) -> bool:
        return self._spare is not None and not self._spare.channel.closed

    def _start_dialling(self, address: str) -> "asyncio.Task[None]":
        if address not in self._dials:
            self._dials[address] = asyncio.create_task(self._dial(address))
        return self._dials[address]

    async def _dial(self, address: str) -> None:
        """Connects to one controller.

        It is never cancelled, since the controller has already paid for the handshake. A connection that
        comes second becomes the spare.
        """
        try:
            channel = await self._network.dial(
                address, self._context, _decoder, Role.CONTROLLER, CONNECT_TIMEOUT_S
            )
        except OSError as error:
            self._turned_away += isinstance(error, ConnectionResetError)
            if self._active is None and not self._complaint:
                self._complaint = f"cannot reach the controller at {address}: {str(error) or 'no answer'}"
                log.warning("%s; still trying", self._complaint)
        else:
            self._mute += 1
            if self._mute >= MUTE_CONNECTIONS:
                REFUSED.set()
            if channel.peer.name in self.barred and self._active is None and not self._complaint:
                self._complaint = (
                    f"the controller {channel.peer.name} at {address} was replaced, and is refused"
                )
                log.warning("%s", self._complaint)
            superfluous = self._has_spare() and address != self._invited_to
            if (
                superfluous
                or channel.peer.name in self.barred
                or (self._active and self._active.address == address)
            ):
                channel.close()
            else:
                replaced, self._spare = self._spare, _Connection(address, channel)
                if replaced:
                    replaced.channel.close()
                if address == self._invited_to:
                    self._hang_up()
        finally:
            del self._dials[address]

    async def _converse(self, active: _Connection) -> None:
        self._rejection, self._invited_to, self._unanswered = None, None, 0
        self._unechoed.clear()
        self._outbox, self._has_orders = Outbox(), False
        self._failures += 1
        active.channel.on_message = self._hear
        self._say_hello()
        standing_by = asyncio.create_task(self._stand_by(active.address))
        try:
            await _closing(active.channel)
        finally:
            standing_by.cancel()

    def _say_hello(self) -> None:
        if self._active:
            self._active.channel.send(
                Hello(self._process_id, self._incarnation, self._generation, self._spec, self._revoked_digest)
            )

    def _hear(self, message: ToAgent) -> None:
        self._mute = 0
        match message:
            case Heartbeat():
                self._unanswered, self._invited_to, self._crowded = 0, message.move_to, message.crowded
                sent_at, sent = self._unechoed.popleft() if self._unechoed else (-math.inf, 0)
                if self._has_orders and not message.stale:
                    self._orders_current_at = max(self._orders_current_at, sent_at)
                self._outbox.echoed(sent, message.hush, message.new_round)
                self.send()
                if message.move_to:
                    # Afresh, since a spare connection from before that controller's fault may be dead.
                    self._start_dialling(message.move_to)
            case Rejection():
                self._rejection = message.reason
                self._hang_up()
            case Welcome():
                if not self.welcomed and self._active:
                    log.info("connected to the controller at %s", self._active.address)
                self._generation, self._incarnation = message.generation, message.incarnation
                self._controllers = message.controllers or self._controllers
                self.welcomed, self._unanswered, self._failures, self._complaint = True, 0, 0, ""
                self._left.clear()
                self._outbox.clear()
                self._bar(message.barred)
                self._on_message(message)
            case Revoked():
                self._note_revoked(message)
                self._on_message(message)
            case _ if self.welcomed:
                self._has_orders |= isinstance(message, Orders)
                self._on_message(message)

    def _note_revoked(self, message: Revoked) -> None:
        """An incomplete list takes nothing away, and is answered with all that this machine was told."""
        self._revoked_digest = message.digest
        if message.packed:
            keys = msgpack.decode(msgpack.decode(message.proof, type=Signed).content, type=PackedKeys)
            message = replace(message, added=tuple(keys.listed))
        if message.whole:
            if self._active and self.proofs and not (self.knows_revoked and self.revoked <= {*message.added}):
                self._active.channel.send(StillRevoked(self.proofs))
            if self.knows_revoked:
                self.revoked, self.proofs = set(), ()
        if message.proof and not self.revoked.issuperset(message.added):
            self.proofs += (message.proof,)
        self.revoked = {*self.revoked.difference(message.expired), *message.added}
        if len(self.proofs) > MOST_PROOFS + int(self._process_id, 16) % MOST_PROOFS and self.knows_revoked:
            # The whole list replaces them with one. Machines that began together ask at different times.
            self._revoked_digest = 0
            self._say_hello()

    def _bar(self, names: tuple[str, ...]) -> None:
        self.barred.update(names)
        for connection in (self._spare, self._active):
            if connection and connection.channel.peer.name in self.barred:
                connection.channel.close()

    async def _beat(self) -> None:
        await asyncio.sleep(self._rng.uniform(0, HEARTBEAT_S))
        while True:
            patience = MISSED_BEATS if self.welcomed else min(MAX_WELCOME_BEATS, 2 * self._failures + 1)
            if self._unanswered >= patience:
                self._hang_up()
            self._unanswered += 1
            if self._active:
                self._active.channel.send(self._note_beat())
            asyncio.get_running_loop().call_soon(self._on_beat)
            await asyncio.sleep(HEARTBEAT_S)

    def _hang_up(self) -> None:
        if self._active:
            self._active.channel.close()

    def _judge_ending(self) -> float:
        """Returns how long to wait before the next Hello."""
        reason = self._rejection
        if reason and reason.code is Code.NAME_IN_USE and not self._incarnation:
            now = asyncio.get_running_loop().time()
            self._name_refused_at = self._name_refused_at or now
            if now - self._name_refused_at < NAME_WAIT_S:
                return self._rng.uniform(0.1, 0.3)
        if reason and reason.code not in PASSING:
            raise WeightlineError.of(reason)
        return self._backoff(self._failures) if self._failures else 0.0

    def _backoff(self, failures: int) -> float:
        return self._rng.uniform(0.5, 1.0) * min(MAX_BACKOFF_S, 0.05 * 2.0 ** min(failures, 10))


async def _closing(channel: Channel[ToAgent]) -> None:
    closed = asyncio.Event()
    channel.on_close = closed.set
    if not channel.closed:
        await closed.wait()

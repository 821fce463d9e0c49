"""Links between controllers. Each one sends on a connection that it dialled and receives on the others'."""

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import suppress

from msgspec import msgpack

from weightline.catalog.catalog import Catalog
from weightline.controller.clock import STARVED_STRETCH, Clock
from weightline.controller.messages import BetweenControllers, Decided, PeerHeartbeat, Submit
from weightline.etcd.supervisor.replica import Replica
from weightline.net.channel import Channel, frame
from weightline.net.loss import Counts, LossWatch
from weightline.net.network import Network
from weightline.net.pki.identity import Credentials, Role
from weightline.records.levels import LEAST_LEVEL, too_old

QUIET_S = 0.7
REDIAL_UNHEARD_S = 3.0
DIAL_TIMEOUT_S = 2.0
DIAL_AGAIN_S = 0.1
MAX_BACKLOG_BYTES = 1024**3
"""A new connection begins with the reports of all this controller's agents at once."""
STARVED_PULSE_S = 0.05
"""Times the clock's stretch, the least time between pulses. At most that is 0.5 s, within QUIET_S."""

DECODER: "msgpack.Decoder[BetweenControllers]" = msgpack.Decoder(BetweenControllers)
log = logging.getLogger(__name__)


class Mesh:
    """This controller's links to the others, and which of them it hears and is heard by."""

    def __init__(
        self,
        name: str,
        credentials: Credentials,
        network: Network,
        clock: Clock,
        replica: Replica,
        catalog: Catalog,
        on_message: Callable[[str, BetweenControllers], None] = lambda *_: None,
        on_dialled: Callable[[str], None] = lambda _: None,
        is_fit: Callable[[], bool] = lambda: False,
    ) -> None:
        self.name, self.on_message, self.on_dialled, self.is_fit = name, on_message, on_dialled, is_fit
        self.pulses: dict[str, PeerHeartbeat] = {}
        self._credentials = credentials
        self._network = network
        self._clock = clock
        self._replica = replica
        self._catalog = catalog
        self._outbound: dict[str, Channel[BetweenControllers]] = {}
        self._inbound: dict[str, Channel[BetweenControllers]] = {}
        self._gathered: dict[Channel[BetweenControllers], list[bytes]] = {}
        self._diallers: dict[str, asyncio.Task[None]] = {}
        self._heard_s: dict[str, float] = {}
        self._heard_by_s: dict[str, float] = {}
        self._busy_until_s: dict[str, float] = {}
        self._pulsed_at = -math.inf
        self._loss = LossWatch()

    def hears(self, name: str) -> bool:
        return name == self.name or (
            name in self._inbound and self._clock.awake_s - self._heard_s[name] < QUIET_S
        )

    def is_in_touch_with(self, name: str) -> bool:
        pulse = self.pulses.get(name)
        return pulse is not None and pulse.loaded and self.name in pulse.hears and self.hears(name)

    def is_isolated(self, name: str) -> bool:
        """Whether a majority is in touch with this controller, and out of touch with that one."""
        if name == self.name or self.is_in_touch_with(name):
            return False
        members = [member.name for member in self._catalog.members]
        heard_by_it = self.pulses[name].hears if self.hears(name) and name in self.pulses else members
        others = sum(
            self.is_in_touch_with(other) and not (name in self.pulses[other].hears and other in heard_by_it)
            for other in members
        )
        return 2 * (1 + others) > len(members)

    def is_busy(self, name: str) -> bool:
        return name in self._inbound and self._clock.awake_s < self._busy_until_s.get(name, 0.0)

    def has_hung_up(self, name: str) -> bool:
        return name in self._heard_s and name not in self._inbound

    def unheard_by_s(self, name: str) -> float:
        return 0.0 if name == self.name else self._clock.awake_s - self._heard_by_s.get(name, 0.0)

    def send(self, name: str, message: BetweenControllers) -> None:
        """Best effort: the sender repeats what matters.

        Commands and their outcomes come by the hundred, so those of one turn of the loop share a write.
        """
        if name == self.name:
            self.on_message(name, message)
        elif channel := self._outbound.get(name):
            if not isinstance(message, Submit | Decided):
                channel.send(message)
                return
            if not self._gathered:
                asyncio.get_running_loop().call_soon(self._send_gathered)
            self._gathered.setdefault(channel, []).append(frame(message))

    def _send_gathered(self) -> None:
        gathered, self._gathered = self._gathered, {}
        for channel, frames in gathered.items():
            channel.send_framed(b"".join(frames))

    def send_to_others(self, message: BetweenControllers) -> None:
        framed = frame(message)
        for channel in list(self._outbound.values()):
            channel.send_framed(framed)

    def accept(self, channel: Channel[BetweenControllers]) -> None:
        name = channel.peer.name
        if name in self._replica.barred:
            channel.close()
            return
        if earlier := self._inbound.get(name):
            earlier.close()
        self._inbound[name] = channel
        # It is not heard before its first message, which says which of its former agents it still has.
        self._heard_s.setdefault(name, -math.inf)
        channel.decoder = DECODER
        channel.on_message = lambda message: self._receive(name, message)
        channel.on_close = lambda: self._drop(self._inbound, name)

    def hang_up(self) -> None:
        """Makes the others dial again, and so repeat all that they say on a new connection."""
        for channel in list(self._inbound.values()):
            channel.close()

    def pulse(self, busy_s: float = 0.0) -> None:
        self._pulsed_at = self._clock.monotonic()
        hears = tuple(filter(self.hears, self._inbound))
        self.send_to_others(
            PeerHeartbeat(
                self._catalog.revision,
                hears,
                self._replica.describe(),
                self._catalog.loaded,
                self._clock.wall(),
                self._clock.awake_s,
                self.is_fit(),
                busy_s,
            )
        )

    def tick(self) -> None:
        others = {member.name: member.address for member in self._catalog.members if member.name != self.name}
        for name, channel in list(self._outbound.items()):
            if name not in others or self.unheard_by_s(name) > REDIAL_UNHEARD_S:
                channel.close()
        for name in self._inbound.keys() & self._replica.barred:
            self._inbound[name].close()
        for name, address in others.items():
            if name not in self._outbound and name not in self._diallers:
                self._diallers[name] = asyncio.create_task(self._dial(name, address))
        stretch = self._clock.stretch
        if (
            stretch > STARVED_STRETCH
            and self._clock.monotonic() - self._pulsed_at < STARVED_PULSE_S * stretch
        ):
            return
        counts: dict[object, Counts] = {each: each.segment_counts() for each in self._outbound.values()}
        self._replica.lossy = self._loss.is_lossy(counts, len(others), self._clock.monotonic())
        self.pulse()

    async def _dial(self, name: str, address: str) -> None:
        try:
            with suppress(OSError):
                context = self._credentials.client_context()
                timeout_s = DIAL_TIMEOUT_S * self._clock.stretch
                channel = await self._network.dial(address, context, DECODER, Role.CONTROLLER, timeout_s)
                if channel.peer.name == name:
                    log.info("connected to controller %s", name)
                    channel.max_backlog_bytes = MAX_BACKLOG_BYTES
                    self._outbound[name] = channel
                    self._heard_by_s[name] = self._clock.awake_s
                    channel.on_close = lambda: self._drop(self._outbound, name)
                    self.on_dialled(name)
                    return
                log.warning("%s is controller %s, not %s", address, channel.peer.name, name)
                channel.close()
            await asyncio.sleep(DIAL_AGAIN_S)
        finally:
            del self._diallers[name]

    def _receive(self, name: str, message: BetweenControllers) -> None:
        if isinstance(message, PeerHeartbeat) and message.replica.level < LEAST_LEVEL:
            log.error("%s", too_old(f"controller {name}"))
            # It then counts as cut off. If this hung up, it would dial again at once.
            self._inbound[name].on_message = lambda _: None
            return
        self._heard_s[name] = self._clock.awake_s
        if isinstance(message, PeerHeartbeat):
            self.pulses[name] = message
            if message.busy_s:
                self._busy_until_s[name] = self._clock.awake_s + message.busy_s
            if self.name in message.hears:
                self._heard_by_s[name] = self._clock.awake_s
            if message.wall is not None:
                self._clock.hear(name, message.wall, message.awake_s)
            self._replica.hear(name, message.replica)
        else:
            self.on_message(name, message)

    @staticmethod
    def _drop(channels: dict[str, Channel[BetweenControllers]], name: str) -> None:
        del channels[name]

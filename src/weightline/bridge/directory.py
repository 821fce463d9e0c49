"""The deployments and their replicas, as the bridge last heard of them."""

import asyncio
import logging
import random
import time
from collections.abc import Iterable

from weightline.client import Client
from weightline.net import lookup
from weightline.net.channel import split_address
from weightline.records.base import Data
from weightline.records.reasons import PASSING, Code, WeightlineError
from weightline.records.views import AttachmentState, StartView

ATTACHING_S = 60.0
"""How long a new replica is kept from routers while it loads attachments. A roll waits as long for that."""

log = logging.getLogger(__name__)


class Replica(Data):
    id: str
    version: str
    machine: str
    endpoint: str
    metrics_port: int | None = None
    attached: tuple[str, ...] = ()
    attaching: tuple[str, ...] = ()


class Directory:
    """It belongs to one event loop."""

    def __init__(self) -> None:
        self.replicas: dict[str, list[Replica]] | None = None
        self.names: set[str] | None = None
        """The stream of endpoints says nothing of a deployment that has none."""
        self.stand_ins: dict[str, Replica] = {}
        """Where the bridge itself takes requests, for each deployment that it may wake."""
        self.refusal: WeightlineError | None = None
        """The stream's last error, unless it was only an outage."""
        self.changed = asyncio.Event()
        """Set at the next change, and then replaced."""
        self._held: dict[str, float] = {}
        """By id, until when each new replica is awaited that has yet to load what others serve."""

    @property
    def is_shut_out(self) -> bool:
        return self.refusal is not None and self.refusal.reason.code in (Code.UNAUTHORIZED, Code.FORBIDDEN)

    @property
    def is_known(self) -> bool:
        """Otherwise the bridge answers with errors, and routers keep their own last lists."""
        return self.replicas is not None and self.names is not None and not self.is_shut_out

    def serving(self, name: str) -> list[Replica]:
        return [each for each in (self.replicas or {}).get(name, []) if each.id not in self._held]

    def route(self, name: str) -> list[Replica]:
        """Where a router should send this deployment's requests."""
        return self.serving(name) or ([self.stand_ins[name]] if name in self.stand_ins else [])

    def routes(self) -> dict[str, list[Replica]]:
        return {name: self.route(name) for name in sorted(self.names or ())}

    def take_names(self, names: Iterable[str]) -> None:
        if (known := {*names, *(self.replicas or ())}) != self.names:
            self.names = known
            self._announce()

    def take_replicas(self, replicas: dict[str, list[Replica]]) -> None:
        self._hold_back_newcomers(replicas)
        self.replicas, self.refusal = replicas, None
        if self.names is not None:
            self.names |= replicas.keys()
        self._announce()

    def _hold_back_newcomers(self, replicas: dict[str, list[Replica]]) -> None:
        """Routers cannot tell an adapter's requests from others. A replica that has had requests stays."""
        now, held = time.monotonic(), {}
        for name, listed in replicas.items():
            if loading := [each for each in listed if each.attaching]:
                routed = {each.id for each in self.serving(name)}
                ready = (each for each in listed if each.id in routed or not each.attaching)
                served = {alias for each in ready for alias in each.attached}
                for each in loading:
                    until = self._held.get(each.id, now + ATTACHING_S)
                    if each.id not in routed and served.intersection(each.attaching) and now < until:
                        held[each.id] = until
        if held.keys() - self._held.keys():
            asyncio.get_running_loop().call_later(ATTACHING_S, self._stop_awaiting, now + ATTACHING_S)
        self._held = held

    def _stop_awaiting(self, due: float) -> None:
        self._held = {id: until for id, until in self._held.items() if until > due}
        self._announce()

    def follow(self, client: Client, loop: asyncio.AbstractEventLoop) -> None:
        """Blocks until the loop is closed. An error leaves the list, since servers outlive the catalog."""
        while not loop.is_closed():
            try:
                with client.follow_endpoints() as stream:
                    for endpoints in stream:
                        # An unconfirmed replica may be cut off from the controllers alone.
                        replicas = _by_deployment([*endpoints, *endpoints.unconfirmed])
                        loop.call_soon_threadsafe(self.take_replicas, replicas)
            except (WeightlineError, ValueError) as error:
                log.warning("cannot follow the endpoints: %s", error)
                if isinstance(error, WeightlineError) and error.reason.code not in PASSING:
                    loop.call_soon_threadsafe(setattr, self, "refusal", error)
                time.sleep(random.uniform(0.2, 1))

    def _announce(self) -> None:
        self.changed.set()
        self.changed = asyncio.Event()


def _by_deployment(starts: list[StartView]) -> dict[str, list[Replica]]:
    replicas: dict[str, list[Replica]] = {}
    for start in sorted(starts, key=lambda start: start.id):
        if start.deployment and start.machine and start.endpoint:
            attached, attaching = (
                tuple(alias for alias, each in start.attachments.items() if each.state is state)
                for state in (AttachmentState.ATTACHED, AttachmentState.ATTACHING)
            )
            metrics = start.ports.get("metrics")
            replica = Replica(
                start.id, start.version, start.machine, start.endpoint, metrics, attached, attaching
            )
            replicas.setdefault(start.deployment, []).append(replica)
    return replicas


async def with_addresses(replicas: list[Replica]) -> list[tuple[Replica, str, int]]:
    """Each with a numeric address, IPv4 if it has one, and its port. One with no address is left out."""
    found = []
    for replica in replicas:
        host, port = split_address(replica.endpoint)
        try:
            found.append(
                (replica, min(await lookup.resolve_async(host), key=lambda ip: (":" in ip, ip)), port)
            )
        except OSError as error:
            log.warning("leaving out %s: %s", replica.id, error)
    return found

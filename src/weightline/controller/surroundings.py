"""What a controller's core is given to reach the world with, so that a simulation can give its own."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from random import Random, SystemRandom

from weightline.catalog.catalog import Catalog
from weightline.common import priority
from weightline.common.config import ControllerConfig
from weightline.controller.clock import Clock
from weightline.controller.sessions import tls_proxies
from weightline.etcd.supervisor.replica import Replica
from weightline.net.network import HOST_NETWORK, Network
from weightline.net.pki.identity import Credentials
from weightline.net.pki.site_trust import SiteTrust


@dataclass(frozen=True)
class Surroundings:
    """A controller's clock, randomness, catalog and network."""

    clock: Clock
    rng: Random
    catalog: Catalog
    network: Network
    credentials: Credentials
    listen: Callable[[Callable[[], asyncio.Protocol]], Awaitable[None]]
    """Accepts connections from other nodes until it is cancelled, and makes a protocol for each."""
    trust: SiteTrust

    @classmethod
    def real(cls, config: ControllerConfig, network: Network = HOST_NETWORK) -> "Surroundings":
        credentials = Credentials(config.credentials)
        # Unusable credentials should stop the controller, not each of its proxies in turn.
        credentials.server_context()
        trust, address = SiteTrust(credentials), config.listen or config.member.address
        return cls(
            clock := Clock(priority.denied_s),
            SystemRandom(),
            Catalog(Replica(config, network=network)),
            network,
            credentials,
            partial(tls_proxies.serve, config.name, address, credentials, clock=clock, trust=trust),
            trust,
        )

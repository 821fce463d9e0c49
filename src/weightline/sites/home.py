"""What the parts of this package are given of their own controller."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from random import Random

from weightline.catalog.catalog import Catalog
from weightline.common.config import ControllerConfig
from weightline.net.network import Network
from weightline.net.pki.site_trust import SiteTrust
from weightline.records.commands import Command, Outcome
from weightline.records.sites import NO_ORIGIN, Site
from weightline.sites.messages import AboutSites


@dataclass
class Home:
    config: ControllerConfig
    catalog: Catalog
    network: Network
    trust: SiteTrust
    rng: Random
    now: Callable[[], float]
    monotonic: Callable[[], float]
    awake_s: Callable[[], float]
    """It leaves out this process's pauses, so that other sites are not blamed for them."""
    submit: Callable[[Command], Awaitable[Outcome]]
    send: Callable[[str, AboutSites], None]
    """To one of this site's controllers. It may be lost."""
    is_drill: Callable[[], bool]
    me: Site | None = None

    @property
    def known(self) -> dict[str, Site]:
        return self.catalog.state.sites

    @property
    def leader(self) -> str | None:
        return self.catalog.fence.leader if self.catalog.fence and self.catalog.loaded else None

    @property
    def leads(self) -> bool:
        return self.leader == self.config.name

    @property
    def term(self) -> tuple[int, int]:
        return self.catalog.generation, self.catalog.fence.epoch if self.catalog.fence else 0

    @property
    def addresses(self) -> tuple[str, ...]:
        return tuple(member.address.lower() for member in self.catalog.members)

    def blank_record(self) -> Site:
        """This cluster as a fleet of its own, with the name that its configuration gives it, if any."""
        name, region, authority = self.config.site or "", self.config.region or "", self.trust.own_authority()
        guest = self.config.origin.url == NO_ORIGIN
        return Site(name, region, True, guest, authority, self.addresses, fleet=self.catalog.cluster)

    def tell_followers(self, message: AboutSites) -> None:
        for member in self.catalog.members:
            if member.name != self.config.name:
                self.send(member.name, message)

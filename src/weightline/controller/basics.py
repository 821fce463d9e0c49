"""What the controller's background work and its larger calls may count on. `Core` provides it."""

from collections.abc import Awaitable, Callable
from typing import Protocol

from weightline.catalog.catalog import Catalog
from weightline.common.config import ControllerConfig
from weightline.controller.leader.audit import Audit
from weightline.controller.origin_probe import OriginProbe
from weightline.controller.origin_tokens import OriginTokens
from weightline.controller.recovery import Recovery
from weightline.net.pki.tokens import TokenFile
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.protocol.messages import Answer, Query
from weightline.records.commands import Command, Outcome
from weightline.sites import Sites
from weightline.sites.names import SharedNames
from weightline.sites.survey import Survey


class Basics(Protocol):
    """All of it exists before any part that takes it. Such a part gets its other needs as arguments."""

    config: ControllerConfig
    catalog: Catalog
    stores: Stores
    origin_probe: OriginProbe
    origin_tokens: OriginTokens
    sites: Sites
    recovery: Recovery
    names: SharedNames
    survey: Survey
    audit: Audit
    now: Callable[[], float]
    monotonic: Callable[[], float]
    ask: Callable[[str, Query], Awaitable[Answer]]

    @property
    def origin(self) -> Origin: ...

    @property
    def tokens(self) -> TokenFile: ...

    async def submit(
        self, command: Command, key: str | None = None, *, unless_used: str | None = None
    ) -> Outcome: ...

    def leader(self) -> str | None: ...

    async def barrier(self) -> None: ...

    async def await_fleet(self, only: str | None = None) -> None: ...

"""Whether controllers that have gone quiet are gone, or only cut off from this one and still working."""

import asyncio
import ssl
from collections.abc import Collection
from enum import Enum, auto

import aiohttp

from weightline.common.config import ControllerConfig, MemberConfig
from weightline.net.network import Network
from weightline.net.pki.identity import Credentials
from weightline.records.reasons import Code, WeightlineError

_KNOCK_S = 2.0


class Sign(Enum):
    RUNNING = auto()
    STOPPED = auto()
    """The connection was refused, by the controller's host or by a firewall."""
    NONE = auto()
    """There was no answer, which may mean a dead host or a broken network."""


async def knock(
    config: ControllerConfig, members: Collection[MemberConfig], network: Network
) -> dict[str, Sign]:
    """Calls each controller's API, which can be in reach when the controllers' own port is not."""
    trust = ssl.create_default_context(cafile=Credentials(config.credentials).authority)

    async def sign_of(member: MemberConfig) -> tuple[str, Sign]:
        try:
            await network.route(timeout_s=0)
            async with session.get(f"{member.api}/v1/catalog", ssl=trust) as reply:
                # It was sent no token. Any other reply is not a controller's, but perhaps a proxy's.
                return member.name, Sign.RUNNING if reply.status == 401 else Sign.NONE
        except (aiohttp.ClientError, TimeoutError) as error:
            refused = isinstance(error.__cause__, ConnectionRefusedError)
            return member.name, Sign.STOPPED if refused else Sign.NONE

    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(_KNOCK_S)) as session:
        return dict(await asyncio.gather(*map(sign_of, members)))


def check_gone(
    own_name: str, controllers: int, signs: dict[str, Sign], answered: Collection[str] | None
) -> None:
    """Raises WeightlineError unless the signs allow going on without these controllers.

    `answered` are those that the caller could reach, or None if it has not tried.
    """
    if running := [name for name, sign in signs.items() if sign is Sign.RUNNING or name in (answered or ())]:
        raise WeightlineError(
            Code.CONFLICT,
            f"{', '.join(running)} is running, though {own_name} hears nothing from it; "
            "mend the network between the controllers, or stop it first",
        )
    # A majority may be acknowledging writes at this moment, so nothing seen from here is enough.
    majority = 2 * len(signs) > controllers
    if answered is None and (
        unsure := [name for name, sign in signs.items() if majority or sign is Sign.NONE]
    ):
        raise WeightlineError(
            Code.CONFLICT,
            f"{own_name} cannot tell whether {', '.join(unsure)} is gone or only cut off from it; "
            "try `GET /v1/catalog` there yourself, and if nothing answers, repeat this with `probed` true",
        )

"""A call of the HTTP API on its way to another site, and its reply on the way back, piece by piece."""

from weightline.records.base import Data
from weightline.records.teams import Principal, Team
from weightline.sites import Call


class HttpCall(Data):
    principal: Principal
    """The caller's token itself never leaves the site that was asked."""
    method: str
    target: str
    headers: dict[str, str]
    body: bytes
    teams: frozenset[str] = frozenset()
    """For a team's token and a trusted site: all teams, since it may have yet to hear of the latest."""
    concerned: tuple[Team, ...] = ()
    """For a guest: the caller's team, and those whose names are in the call."""


class Pull(Data):
    """Asks for one piece of a reply. The first carries the call."""

    id: str
    number: int
    call: HttpCall | None = None


class Piece(Data):
    """One that `is_ready` is false for says only that the call goes on."""

    is_ready: bool = False
    status: int = 0
    headers: dict[str, str] = {}
    data: bytes = b""
    is_last: bool = False


PULL = Call("pull", Pull, Piece)

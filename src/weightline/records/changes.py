"""Who changed what, and when."""

from typing import Literal

from msgspec import UNSET

from weightline.records.base import Data
from weightline.records.teams import Principal
from weightline.records.views import ItsSite, View

MAX_CHANGES = 10_000
MAX_TEXT = 256
"""Of a target, and of a detail."""

Subject = Literal["deployment", "version", "other"]


class LoggedChange(Data, tag="change"):
    """A write that a caller has made. The leader gives it its name and time."""

    name: str
    """Names sort in the order of the commits."""
    at: float
    by: Principal
    action: str
    target: str
    subject: Subject = "other"
    detail: str = ""
    team: str = ""
    """The one whose start or quota was written to, since no prefix shows that."""


class ChangeView(View):
    id: str
    at: float
    principal: str
    """The token's name, or its role if it is one of `tokens.toml`."""
    named: bool
    team: str | None
    action: str
    target: str
    detail: str
    site: ItsSite = UNSET

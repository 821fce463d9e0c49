"""Join tokens, as the API hands them out."""

from typing import Annotated

from msgspec import Meta

from weightline.records.views import Body, View

DAY_S = 86_400


class JoinTokenBody(Body):
    valid_s: Annotated[float, Meta(ge=1, le=3650 * DAY_S)] = DAY_S
    """How many seconds the token lasts."""


class JoinToken(View):
    token: str
    expires_at: int
    """In Unix seconds."""

"""What the calls about attachments take and give."""

from typing import Annotated

from msgspec import UNSET, Meta

from weightline.records.limits import MAX_REPLICAS
from weightline.records.reasons import Reason
from weightline.records.views import AttachmentState, Body, ItsSite, Name, View


class AttachmentBody(Body):
    """Without `replicas`, every replica gets it."""

    version: Name
    replicas: Annotated[int, Meta(ge=1, le=MAX_REPLICAS)] | None = None


class AttachmentView(View):
    """One attachment of a deployment or a start.

    `attached` counts the serving replicas that have loaded `version`, and `wanted` those that should have.
    """

    name: str
    version: str | None
    """None once it is being detached."""
    replicas: int | None
    state: AttachmentState
    attached: int
    wanted: int
    reason: Reason | None
    site: ItsSite = UNSET

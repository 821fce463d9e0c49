"""What the HTTP API takes and gives about the fleet's sites."""

from weightline.records.base import OpenEnum
from weightline.records.views import View


class SiteState(OpenEnum):
    REACHABLE = "reachable"
    UNREACHABLE = "unreachable"


class SiteView(View):
    """The figures of another site are the last that it sent, and 0 if it has sent none."""

    name: str
    region: str | None
    state: SiteState
    machines: int
    free_gpus: int
    received_bytes: int
    sent_bytes: int
    own: bool
    guest: bool
    ready_machines: int
    gpus: int
    fetches: int
    round_trip_s: float | None
    received_from: dict[str, int]
    sent_to: dict[str, int]
    """These two are in bytes, by the other site's name or `origin`."""
    addresses: tuple[str, ...]

"""Who feeds whom in a fan-out."""

from weightline.records.base import Data


class Peer(Data):
    name: str
    rack: str
    address: str


class FetchPlan(Data):
    """Where one machine gets one version."""

    sources: tuple[Peer, ...] = ()


class FetchDetail(Data):
    """What a receiver tells the fan-out planner."""

    sources: tuple[str, ...] = ()
    """For people: the machines, or "origin", that it is reading from."""

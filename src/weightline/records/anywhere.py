"""Starts that one site was asked for and that any site may run."""

from hashlib import blake2b

from weightline.records.base import Data
from weightline.records.reasons import Reason
from weightline.records.starts import CopySource, Start, StartSpec, State

SITE_UNREACHABLE = "site_unreachable"
AWAITING_SITE = "awaiting_site"
RECALLING_SHARES = "recalling_shares"
MOST_UNSTOPPED = 20_000
_OWN_ID_LENGTH = 21


def asked_id(own_id: str, site: str) -> str:
    """Two sites can make the same id in one millisecond, so one that may travel ends in its site's name."""
    return f"{own_id}-{site}"


def asker_of(start_id: str) -> str:
    """The site that was asked for this replica with `anywhere`, or nothing."""
    return start_id[_OWN_ID_LENGTH + 1 :]


def request_of(key: str) -> str:
    return blake2b(key.encode(errors="replace"), digest_size=12).hexdigest()


class Tier(Data):
    """Replicas whose copies would be pinned after about the same time."""

    replicas: int
    source: CopySource
    pinned_in_s: float
    harm_s: float = 0.0
    """What each would add to later starts' waits, as by breaking up an idle machine or evicting a copy."""
    preempts: bool = False
    """They would take other starts' GPUs, so free ones in any site come first."""


class Offer(Data):
    """What one site could start now, soonest first. It is advice, and reserves nothing."""

    site: str
    tiers: tuple[Tier, ...] = ()
    reason: Reason | None = None
    """Why it could start no more than that."""
    startup_s: float = 0.0
    """From the pin until a server is ready."""
    is_timed: bool = False
    """That figure comes from servers of this very version."""
    replica_gpus: int = 0
    free_gpus: int = 0
    generation: int = 0
    revision: int = 0
    round_trip_s: float = 0.0
    prestart_s: float = 0.0
    """The start-up that runs beside the fetch. `startup_s` begins when both have ended."""
    is_pending: bool = False
    """The site has yet to say, so no replica is refused or preempts. With no `reason`, it was not asked."""


class Share(Data):
    """The replicas that one site is given."""

    site: str
    ids: tuple[str, ...]
    generation: int
    """That of its catalog. A later one may have forgotten that it began them, and so never does."""


class Split(Data, tag="split"):
    """One request, divided among sites. It is on record while any of its starts lives elsewhere.

    Every site that takes a share keeps all of this with it, for the day that the asker is restored.
    """

    name: str
    key: str
    spec: StartSpec
    regions: tuple[str, ...]
    ids: tuple[str, ...]
    created_at: float
    generation: int
    shares: tuple[Share, ...] = ()
    """Only ever added to. A replica is in a later share only if the earlier site has refused it for good."""
    lost_request: str = ""
    """`request`, for a split that was made up from a running start whose key is lost."""

    @property
    def request(self) -> str:
        return request_of(self.key) if self.key else self.lost_request


class RemoteStart(Data, tag="remote"):
    """A live start that another site runs, as this one last heard of it."""

    name: str
    start: Start
    split: str = ""
    """Set until that site has taken it."""
    share: int = 0
    declined: bool = False
    """That site has refused it, and another may yet be tried. It may be this site that had no room."""
    told: State | None = None
    """Its state as that site last gave it."""
    told_at: tuple[int, int] = (0, 0)
    """The generation and revision of that site's catalog then."""
    taken_at: int = 0
    """The revision by which that site had booked it."""
    taken_from: str = ""
    """Its split, once that site has taken it."""

    @property
    def owes_stop(self) -> bool:
        return self.start.state is State.STOPPING and self.told is not State.STOPPING


class Dealings(Data, tag="dealings"):
    """What keeps the shares between this site and the named one whole through restores."""

    name: str
    recalled_in: int = 0
    """The generation of this catalog in which that site last handed back the splits that it holds."""
    their_generation: int = 0
    """No share is taken from an earlier catalog of that site."""
    secret: bytes = b""
    """Seals the splits that a guest is given, since its word for one is not enough."""
    unstopped: dict[str, bool] = {}
    """Lost starts whose servers may run on there, and whose stops it is owed. False takes one off."""
    lost: dict[str, tuple[str, str]] = {}
    """The version and the team of each other such start, by which a stop may come to name it."""
    claimed: dict[str, str] = {}
    """The requests that a guest said it runs when it was last recalled, each with the id of one start."""

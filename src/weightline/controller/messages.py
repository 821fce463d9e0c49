"""What controllers say to each other."""

from weightline.etcd.gossip import ReplicaNews
from weightline.protocol.messages import Answer, Query
from weightline.records.base import Data
from weightline.records.changes import LoggedChange
from weightline.records.commands import Command, Outcome
from weightline.records.guidance import Guidance
from weightline.records.machines import Inventory
from weightline.records.reports import Report
from weightline.sites.messages import AboutSites


class PeerHeartbeat(Data, tag="pulse"):
    revision: int
    hears: tuple[str, ...]
    replica: ReplicaNews
    loaded: bool = False
    wall: float | None = None
    awake_s: float = 0.0
    fit: bool = False
    busy_s: float = 0.0
    """It is about to decide a very large command, and may not be heard from for this long."""


class AgentNews(Data, tag="agents"):
    """Changes among the sender's agents. The first on a connection is `whole`: it replaces earlier ones."""

    whole: bool = False
    arrived: tuple[str, ...] = ()
    left: tuple[str, ...] = ()
    silent: tuple[str, ...] = ()
    inventories: tuple[Inventory, ...] = ()
    reports: tuple[Report, ...] = ()
    generation: int = 0
    """That of the catalog under which the agents said this, if the sender knows and says."""
    in_line: tuple[str, ...] = ()
    """Those that have just sent a heartbeat after waiting for over a second to be welcomed."""


class Guide(Data, tag="guide"):
    guidance: dict[str, Guidance]


class Submit(Data, tag="submit"):
    id: int
    key: str
    command: Command
    backlog: int = 0
    """The other calls that its caller has in progress. The leader lets more modest callers pass it."""
    keyless: bool = False
    """Its caller gave no key, so only this controller repeats it."""
    unless_used: str = ""
    """For a step before a call's own command: the call's key, whose use makes the step void.

    For a deployment's write that has one key in its body and another in its header, it is the header's.
    """
    saving: str = ""
    """For a step that only reserves `unless_used` for a save of this version."""
    change: LoggedChange | None = None
    """To be logged in the same commit, unless the command is refused or is a repeat."""


class Decided(Data, tag="decided"):
    id: int
    outcome: Outcome
    revision: int


class Ask(Data, tag="ask"):
    id: int
    machine: str
    ask: Query


class Probe(Data, tag="probe"):
    """Asks a controller whether it reaches the origin of that epoch."""

    id: int
    epoch: int


class Probed(Data, tag="probed"):
    id: int
    reaches: bool


BetweenControllers = (
    PeerHeartbeat | AgentNews | Guide | Submit | Decided | Ask | Answer | Probe | Probed | AboutSites
)

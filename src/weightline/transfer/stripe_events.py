"""What a `StripeMachine` is told, and what it answers."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from weightline.records.plans import Peer, Route, StripeState
from weightline.records.reasons import Reason
from weightline.transfer.routing import Choice, Fault, SourceId
from weightline.transfer.stripes import Piece
from weightline.transfer.wire import Keepalive


@dataclass(slots=True)
class Steered:
    route: Route


@dataclass(slots=True)
class Observed:
    """How things stand around this stripe, about ten times a second."""

    stripes: Sequence[StripeState] = ()
    choices: Sequence[Choice] = ()
    """This field and the one before have an entry for each stripe of the fetch."""
    share_bytes_per_s: float = 0.0
    """An even share of the most that this machine's link is known to carry."""
    capped: bool = False
    """The agent holds itself to a configured rate."""
    outranked: Reason | None = None
    """Says so if a more pressing fetch is using the link or the origin."""
    spare: bool = False
    """Starts on other machines wait for what this one forwards, but none waits here."""
    packed_share: float = 1.0
    """The part of their plain size that chunks from peers take on the link."""


@dataclass(slots=True)
class Opened:
    pass


@dataclass(slots=True)
class Received:
    """The outcome of a `Read`."""

    kept: list[bool] = field(default_factory=list)
    """For the oldest pieces asked for: whether each is now stored, or was not available."""
    wrong: bool = False
    """The piece after those failed its hash."""
    wire_bytes: int = 0
    """What the kept pieces took on the link."""
    arrived_bytes: int = 0
    waited_s: float = 0.0
    """The time spent waiting for the source, and not on this machine's own work."""
    starved_s: float = 0.0
    disk_s: float = 0.0
    forwarded: bool = False
    """A peer was waiting for one of the pieces."""
    keepalive: Keepalive | None = None
    busy_s: float = 0.0
    """The time in which receiving had a core, or waited for one."""


@dataclass(slots=True)
class PeerFailed:
    fault: Fault
    problem: str


@dataclass(slots=True)
class OriginFailed:
    reason: Reason


@dataclass(slots=True)
class Interrupted:
    """The source was given up through no fault of its own."""

    shortage: str | None = None
    """What this machine ran out of, if that was why."""


@dataclass(slots=True)
class Probed:
    peer: Peer
    failure: PeerFailed | None


Event = Steered | Observed | Opened | Received | PeerFailed | OriginFailed | Interrupted | Probed


@dataclass(slots=True)
class Wait:
    seconds: float


@dataclass(slots=True)
class Open:
    source: SourceId
    timeout_s: float


@dataclass(slots=True)
class Read:
    """Asks the source for the `new` pieces, and then waits for the oldest outstanding ones to be stored."""

    new: Sequence[Piece]
    asked: Sequence[Piece]
    """Every outstanding piece, oldest first. It includes `new`."""
    window_bytes: float
    asked_bytes: int


@dataclass(slots=True)
class Pace:
    """Holds the source to this share of the link."""

    bytes_per_s: float
    is_nominal: bool = False
    """It is a share of a configured rate, of which headers and other traffic take some."""


@dataclass(slots=True)
class Widen:
    """Reads the peer over so many connections."""

    connections: int


@dataclass(slots=True)
class Close:
    problem: str | None = None


@dataclass(slots=True)
class Probe:
    """Finds out in the background whether a peer answers."""

    peer: Peer
    timeout_s: float


@dataclass(slots=True)
class Complain:
    peer: Peer
    piece: Piece
    timeout_s: float


@dataclass(slots=True)
class Fail:
    reason: Reason


Action = Wait | Open | Read | Pace | Widen | Close | Probe | Complain | Fail

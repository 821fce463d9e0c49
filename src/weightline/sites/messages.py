"""What passes between the leaders of two sites, and between a leader and its followers about other sites."""

from msgspec import msgpack

from weightline.policy.sites.membership import Rank
from weightline.records.base import Data
from weightline.records.consents import Consent
from weightline.records.reasons import Reason
from weightline.records.sites import Site


class Hello(Data, tag="hello"):
    """The caller's first message, and the answer of a leader that takes the call."""

    site: Site
    term: tuple[int, int]
    """The catalog's generation and the leader's epoch."""


class Dismissed(Data, tag="dismissed"):
    """The answer to a site that has been removed."""

    site: Site


class Follower(Data, tag="standby"):
    """The answer of a controller that does not lead."""


class Join(Data, tag="join"):
    """The first message of a caller that has only an invitation."""

    site: Site


class Reminder(Data, tag="reminder"):
    """The only message of a caller that brings a guest a list of sites which the guest has signed."""

    receipt: bytes


class Verdict(Data, tag="verdict"):
    sites: tuple[Site, ...] = ()
    refusal: Reason | None = None
    consents: tuple[Consent, ...] = ()


class Beat(Data, tag="beat"):
    roll: int
    """A checksum of the sender's `Roll`."""
    at: float
    echo: float | None = None
    """The last `at` that the sender heard, plus the time since."""
    urgent: bool = False
    """The sender wants one in return."""


class Roll(Data, tag="roll"):
    """What the sender knows of each site. The receiver answers with the records that it knows better."""

    ranks: dict[str, Rank]


class Members(Data, tag="members"):
    sites: tuple[Site, ...]


class Question(Data, tag="site-question"):
    id: int
    site: str
    call: str
    body: bytes
    timeout_s: float


class Reply(Data, tag="site-reply"):
    id: int
    body: bytes = b""
    refusal: Reason | None = None


class Summary(Data, tag="site-summary"):
    """Each part replaces the last of its name."""

    site: str
    parts: dict[str, bytes]


class Carry(Data, tag="carry"):
    """For a tunnel to a third site. No `frames` open it, and empty ones close it."""

    to: str
    id: int
    frames: bytes | None


class Carried(Data, tag="carried"):
    sender: str
    tenure: int
    id: int
    frames: bytes | None


class Reach(Data, tag="site-reach"):
    """From a leader to its followers: the round trip to each site that it hears."""

    round_trips_s: dict[str, float]
    in_step: frozenset[str] = frozenset()


class Following(Data, tag="site-following"):
    """From a follower that has learnt who leads, and has ignored that one's summaries until now."""


BetweenSites = (
    Join
    | Reminder
    | Verdict
    | Carry
    | Carried
    | Hello
    | Dismissed
    | Follower
    | Beat
    | Roll
    | Members
    | Question
    | Reply
    | Summary
)
AboutSites = Question | Reply | Summary | Reach | Following
DECODER: "msgpack.Decoder[BetweenSites]" = msgpack.Decoder(BetweenSites)

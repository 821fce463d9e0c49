"""What agents and controllers say to each other."""

import zlib
from collections.abc import Iterable
from typing import Literal

from weightline.records.base import Data
from weightline.records.crossings import Passage, Visit
from weightline.records.deadlines import Deadline
from weightline.records.guidance import Guidance
from weightline.records.machines import Inventory, MachineSpec
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.mirrors import Mirror
from weightline.records.orders import Orders
from weightline.records.plans import Peer
from weightline.records.proofs import Turn
from weightline.records.reasons import Reason
from weightline.records.reports import Report
from weightline.records.shared_caches import Span
from weightline.records.starts import Owner, StartSpec

HEARTBEAT_S = 0.5


class Hello(Data, tag="hello"):
    """Makes this connection the agent's active one; sent again when `spec` changes.

    The machine's name comes from the certificate. A connection that has sent no Hello is a spare.
    """

    process_id: str
    incarnation: int
    generation: int
    spec: MachineSpec
    revoked_digest: int = 0
    """That of the last Revoked message."""


class Heartbeat(Data, tag="beat"):
    """The controller echoes it, also before its Welcome, unless another controller would serve better."""

    move_to: str | None = None
    """In an echo: the address of a controller with fewer agents. The agent goes once it has reached it."""
    crowded: bool = False
    """In an echo: many agents are arriving, so a spare connection should wait."""
    stale: bool = False
    """In an echo: no leader has committed lately, so marks that should be withdrawn may not have been."""
    hush: bool = False
    """In an echo: reports of mere progress should wait for `new_round`, since a crowd is fetching."""
    new_round: bool = False


class Welcome(Data, tag="welcome"):
    """Answers Hello, and is sent again when it changes. The agent then sends its Inventory and Report."""

    generation: int
    incarnation: int
    controllers: tuple[str, ...]
    barred: tuple[str, ...] = ()
    """The names of controllers that have been replaced, and must not be obeyed."""
    api: tuple[str, ...] = ()
    """The controllers' URLs, where the agent renews its certificate."""
    mirrors: tuple[Mirror, ...] = ()
    first_mirror: str = ""
    """The one to try before the origin."""


INCOMPLETE = 1
"""The digest of a restored catalog's list, until the origin has said who was forgotten since the backup."""


class Revoked(Data, tag="revoked"):
    """A change to the credentials that may no longer read weights, or the whole list."""

    digest: int
    """Of the list afterwards."""
    added: tuple[str, ...] = ()
    expired: tuple[str, ...] = ()
    whole: bool = False
    proof: bytes = b""
    """`added`, as a controller has signed it."""
    packed: bool = False
    """`added` is left out, since `proof` has it as `PackedKeys`."""


class PackedKeys(Data, tag="packed_keys"):
    """Machines' names and credentials, in under a quarter of the bytes that a list and its proof take."""

    names: bytes
    credentials: bytes

    @classmethod
    def of(cls, names: dict[str, str]) -> "PackedKeys":
        """From each credential's name. Raises ValueError unless all are hexadecimal, and of one length."""
        order = sorted(names, key=names.__getitem__)
        packed = cls(
            zlib.compress(" ".join(map(names.__getitem__, order)).encode(), 1), bytes.fromhex("".join(order))
        )
        if packed.listed != order:
            raise ValueError("not credentials")
        return packed

    @property
    def listed(self) -> list[str]:
        count = len(zlib.decompress(self.names).split())
        return self.credentials.hex(" ", len(self.credentials) // (count or 1)).split()

    @property
    def keys(self) -> Iterable[tuple[str, str]]:
        return zip(zlib.decompress(self.names).decode().split(), self.listed, strict=True)


class StillRevoked(Data, tag="still_revoked"):
    """Answers a whole list that lacks what earlier ones had, as after a restore, with their proofs."""

    proofs: tuple[bytes, ...]


class Rejection(Data, tag="rejection"):
    """Answers Hello. The controller closes the connection next."""

    reason: Reason


class Manifests(Data, tag="manifests"):
    """Precedes any Orders or Guidance that name a version which the previous ones did not."""

    manifests: tuple[Manifest, ...]


class ReadLogs(Data, tag=True):
    start_id: str
    max_bytes: int


class ReadMetrics(Data, tag=True):
    """The agent's metrics, as Prometheus text."""


class VerifyCopies(Data, tag=True):
    """Re-read every copy, or one version's, and repair what is damaged."""

    version: str | None = None
    vouch_for: str | None = None
    """The identity of the saved files, if another copy will be given up on the strength of the answer."""
    asker: str = ""
    """The machine that wants to evict that other copy."""


class CallGateway(Data, tag=True):
    """Dial another site's gateway and send it this version. Only an agent of level 3 may be asked."""

    gateway: Peer
    version: str


class IdentifyCopies(Data, tag=True):
    """Which files its copies of a version or of its parts have. Only an agent of level 4 may be asked."""

    version: str


class ReadFile(Data, tag=True):
    """Bytes of a copy's file, to mend a store with. Only an agent of level 5 may be asked."""

    version: str
    path: str
    offset: int
    length: int


class ReadCache(Data, tag=True):
    """Those bytes of a server's cache, or else its `CacheListing`. Only an agent of level 5 may be asked."""

    start_id: str
    spans: tuple[Span, ...]


Query = ReadCache | ReadFile | ReadLogs | ReadMetrics | VerifyCopies | CallGateway | IdentifyCopies


class Question(Data, tag="question"):
    id: int
    ask: Query


class Answer(Data, tag="answer"):
    id: int
    text: str = ""
    checked: tuple[str, ...] = ()
    damaged: tuple[str, ...] = ()
    refusal: Reason | None = None
    identities: dict[str, str] = {}
    data: bytes = b""


class Claim(Data, tag="claim"):
    """A Pod waits on this machine for all of these versions.

    The agent repeats it until its Orders hold a claimed start of that Pod, or it is refused.
    """

    owner: Owner
    spec: StartSpec


class ClaimRefused(Data, tag="claim_refused"):
    """`catalog_unavailable`, `overloaded` and `machine_dead` pass, so the claim should be repeated."""

    uid: str
    reason: Reason


class Leave(Data, tag="leave"):
    """The machine is going away. The agent repeats it until its Orders have this id as their `notice`."""

    deadline: Deadline


class GivingUp(Data, tag="giving_up"):
    """The agent wants to delete its files of a version. Answered by Needed, and later by Vouched.

    A holder is looked for only if the agent is of level 2.
    """

    id: int
    version: str
    hashes: tuple[str, ...] | None
    """Their SHA-256s, if it knows them."""


Provers = Literal["agent", "any_site", "trusted_site"]
"""Only a controller of 0.8.0 names the second, which is taken for the first."""


class Needed(Data, tag="needed"):
    """Those of the files that a saved version has. A controller that cannot tell sends only Vouched."""

    id: int
    files: tuple[FileEntry, ...]
    saved: Manifest | None = None
    """For an agent that did not know it."""
    holders: int = 0
    """How many may be asked to vouch."""
    proved_by: Provers = "agent"
    """Who asks the origin. A guest's agent goes on with Proving."""
    may_rely: bool = False
    """Other sites' custodians may vouch, since the files are just those of the version that was named."""
    has_seniors: bool = False
    """Some site that could vouch seems to hold the version."""


class Proving(Data, tag="proving"):
    """Asks other sites whether a version's files are safe. Answered by ProvingTurn."""

    id: int
    version: str
    only_look: bool = False
    by: Literal["origin", "reading"] = "origin"
    """A trusted site asks the origin for a guest, or another site's custodian reads its copy."""


class ProvingTurn(Data, tag="proving_turn"):
    id: int
    turn: Turn = Turn()
    problem: str = ""
    """Why no trusted site has proved a guest's files."""


class HoldersReading(Data, tag="holders_reading"):
    """Comes between Needed and Vouched, whenever a holder that was asked has got further with a read."""

    id: int
    read_bytes: int


class Vouched(Data, tag="vouched"):
    id: int
    holder: str | None
    """A machine that stays, and has found its own copy sound since it was asked."""


class Visited(Data, tag="visited"):
    """A gateway asks whether to serve a machine of another site. Answered by Admitted, unless in doubt."""

    id: int
    visit: Visit
    credential: str
    again: bool
    """It is serving that machine already, so it needs no files or source."""


class Admitted(Data, tag="admitted"):
    id: int
    passage: Passage


FromAgent = (
    Hello
    | Heartbeat
    | Report
    | Inventory
    | Answer
    | Claim
    | GivingUp
    | Proving
    | Visited
    | Leave
    | StillRevoked
)
ToAgent = (
    Welcome
    | Revoked
    | Rejection
    | Heartbeat
    | Manifests
    | Orders
    | Guidance
    | Question
    | ClaimRefused
    | Needed
    | HoldersReading
    | Vouched
    | ProvingTurn
    | Admitted
)

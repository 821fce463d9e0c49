"""What the replicas' supervisors tell each other, several times a second."""

from enum import StrEnum

from msgspec import field
from msgspec.structs import replace

from weightline.common.config import MemberConfig
from weightline.records.base import Data


class ReplicaPhase(StrEnum):
    STOPPED = "stopped"
    FOUNDING = "founding"
    """Starting a one-member cluster, from the freshest disk or from a backup."""
    LEARNING = "learning"
    """Copying the catalog as a new member, or starting its old member again."""
    CAUGHT_UP = "caught_up"
    """A learner whose new copy has replaced its old one."""
    VOTING = "voting"


class Membership(Data):
    """Which controllers keep the catalog."""

    version: int
    """0 is the configuration file's list."""
    members: tuple[MemberConfig, ...]
    leaving: tuple[MemberConfig, ...] = ()
    """Replaced, but still holding a vote or standing in for a successor."""
    replaced: dict[str, str] = {}
    """Every controller that has been, and the serial number of its etcd certificate, if that was known."""
    successors: dict[str, str] = {}
    """For those of `leaving` that still stand in for a successor with no vote, the name of that successor."""
    generation: int = 0
    """The latest whose catalog is known to have had this list, or 0."""

    @property
    def recency(self) -> tuple[int, int]:
        """The configuration file's list stays the operator's to edit, so no copy of it outranks it."""
        return self.version, self.generation if self.version else 0

    @property
    def everyone(self) -> tuple[MemberConfig, ...]:
        return self.members + self.leaving

    @property
    def barred(self) -> dict[str, str]:
        """Those of `replaced` that have left. Their certificates are refused."""
        leaving = {member.name for member in self.leaving}
        return {name: serial for name, serial in self.replaced.items() if name not in leaving}


class LogPosition(Data, order=True):
    """How far a disk's log goes. The greatest of all holds every committed write."""

    era: int = 0
    """Rises each time that the replicas found a new etcd cluster from one disk."""
    term: int = 0
    index: int = 0
    latest_term: int = 0
    """The last term that it took part in, perhaps without storing an entry."""


EMPTY = LogPosition()


class StoppedMember(Data):
    """The etcd member on a stopped replica's disk, if it was a voter in an open catalog."""

    id: int
    quorum: int
    """It cannot be elected with fewer votes."""
    committed: int
    """The last index that it knows to be committed."""
    last_entries: tuple[bytes, ...] = ()
    """The end of its log, from after `committed` if that is short enough, for members that lack it."""


class Override(Data):
    """An operator's order to begin a new generation."""

    generation: int
    absent: tuple[str, ...] = ()
    """Not waited for."""
    restorer: str | None = None
    """The controller that holds the backup to start from. None starts from the freshest disk."""


class Ballot(Data):
    """The stopped replicas that a supervisor sees. It is acted on once all see the same."""

    run_ids: dict[str, str] = field(name="spells")
    era: int
    """Of the cluster that the freshest will found. 0 if there are `resumers`."""
    override: Override | None = None
    resumers: tuple[str, ...] = ()
    """These start their old members again, and nobody founds a cluster."""


class Invitation(Data):
    """A place as a learner. It names one run of one replica, so no member id is ever started twice."""

    run_id: str = field(name="spell")
    member_id: int
    peers: dict[int, str]
    """Every member's peer URL, by id."""
    checked: bool = False
    """The leader has checked every value since that run stopped, so the learner need not."""


class Lead(Data):
    """Sent by the supervisor of the Raft leader, which alone changes etcd's membership."""

    member_ids: tuple[int, ...]
    invitation: Invitation | None = None


class Room(Data):
    """What a replica's disk could take, in bytes."""

    spare: int
    """The largest new copy that fits beside its log. It is negative if not even the log does."""
    held: int
    """The size of the present copy."""
    read_only: bool = False


class ReplicaNews(Data, tag="replica"):
    phase: ReplicaPhase
    run_id: str = field(name="spell")
    """Random, and new each time that it stops. Its disk does not change while it stays stopped."""
    membership: Membership
    generation: int = 0
    era: int = 0
    """Of the copy on its disk, as is `generation`."""
    floor: int = 0
    """It will back no era up to this number, since it has promised those to earlier ballots."""
    member_id: int = 0
    """The etcd member that it runs now."""
    position: LogPosition | None = None
    """None until it is needed, since reading the log takes time."""
    member: StoppedMember | None = None
    """Known along with `position`."""
    copy_hash: tuple[int, ...] = ()
    """A resumed member's revision when it first answered, and etcd's hash of its keys and values then."""
    may_bootstrap: bool = False
    ballot: Ballot | None = None
    override: Override | None = None
    lead: Lead | None = None
    serial: str = ""
    """Of its etcd certificate."""
    level: int = 1
    etcd_series: tuple[int, ...] = ()
    """The newest that it can run, as (3, 5)."""
    etcd_used: tuple[int, ...] = ()
    """The series that it last ran, or that wrote its disk."""
    cluster: str = ""
    """The id that its controller last saw, which outlasts the disk."""
    lag_s: float = 0.0
    """How long a write through it takes, while that is slow."""
    reading: int = 0
    """The oldest revision that it is reading page by page."""
    problem: str = ""
    """Why it last failed to start or stopped, until it votes again."""
    checks_copy: bool = False
    """Always set, since 0.8.0 refuses a controller that leaves it out."""
    got_damage: bool = False
    """The last copy that it was sent was damaged."""
    unusable: bool = False
    """Its log can be read, but no member could run on its disk just now. Known along with `position`."""
    last_entries: tuple[bytes, ...] = ()
    """The end of an unusable disk's log, for the replica that founds in its place."""
    led: bool = False
    """Its member knows of a leader, whose own news may not reach everyone."""
    sidelined: bool = False
    """Its disk hangs or cannot be read. Nobody knows what it holds, so the replica counts as absent."""
    room: Room | None = None
    """None until its disk has been measured."""
    stored_membership: int = 0
    """The version of the list of controllers in the copy on its disk."""

    @property
    def gist(self) -> "ReplicaNews":
        """The news without its measurements. They change most when a controller has the least time."""
        return replace(self, lag_s=float(self.lag_s > 0), reading=0, room=None)

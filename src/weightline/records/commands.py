"""Every change that can be asked of the catalog. The scheduler applies each once for each key."""

from typing import Literal

from msgspec import UNSET, UnsetType

from weightline.records.anywhere import Dealings, Offer, Split
from weightline.records.attachments import Target
from weightline.records.backups import OwnBackups
from weightline.records.base import Data, Stamp
from weightline.records.consents import Consent
from weightline.records.deadlines import Deadline
from weightline.records.deltas import Delta
from weightline.records.deployments import Deployment, DeploymentChanges, RollLimits, Wish
from weightline.records.machines import Duty, MachineSpec, Node
from weightline.records.manifests import Manifest
from weightline.records.mirrors import Bid, Mirror, ScrubPlace, Stored
from weightline.records.pods import PodAccess, PodGroup, PodNeeds, PodRequest
from weightline.records.reasons import Reason
from weightline.records.reports import Holding
from weightline.records.retention import Retention
from weightline.records.rulings import Fact, Ruling
from weightline.records.shared_caches import SharedCache
from weightline.records.sites import Bench, Invitation, Site
from weightline.records.starts import RefusedCall, Start, StartSpec
from weightline.records.teams import NamedToken
from weightline.records.versions import Claimant, Damage, Terms
from weightline.records.views import StartView


class CreateStarts(Data, tag=True):
    key: str
    spec: StartSpec
    replicas: int


class StopStarts(Data, tag=True):
    """Stops the listed starts, and the newest of `version`, up to a slice. It passes over ended ones."""

    ids: tuple[str, ...] = ()
    version: str | None = None
    team: str = ""
    """Of the version's starts, only this team's."""
    lost: dict[str, tuple[str, ...]] = {}
    """Lost replicas, whose servers may run on: the machines of each, by its `server_id`."""
    spent_on: RefusedCall | None = None
    """It stops nothing, and only uses up the key of that call."""


class SaveVersion(Data, tag=True):
    manifest: Manifest
    gpus: int
    warm: int | None = None
    purged: bool = False
    """A restored catalog lacks it, and the origin has only its manifest."""
    retired: bool = False
    """A restored catalog lacks it, and it had been retired."""
    terms: Terms = Terms()
    """Any but the default need format 3."""
    claimant: Claimant = Claimant()
    delta: Delta | None = None
    """Needs format 3."""
    is_new: bool = False
    """This very call has claimed the name, so no machine can have it yet."""
    republished_at: float = 0.0
    taken_in_at: float = 0.0
    published_from: str = ""
    published_by: str = ""
    """These four are as in `Version`."""
    epoch: int | None = None
    """That of the origin at which it was claimed. A promotion that has begun since refuses a new version."""


class WarmVersion(Data, tag=True):
    version: str
    copies: int
    keep: bool
    was_accepted: bool = False
    """A restore has lost it, and perhaps the machines that it fits too."""
    labels: dict[str, str] = {}
    """Needs format 3."""


class RetireVersion(Data, tag=True):
    version: str
    force: bool = False
    """Even if a deployment needs it."""
    everywhere: bool = False
    """It is a ruling for all sites, which have consented unless it is forced."""
    rule: Retention | None = None
    """It is refused if that rule spares the version, or has been replaced."""


class PurgeVersion(Data, tag=True):
    """Marks a retired version with no live starts as purged. The caller then deletes its bytes."""

    version: str
    everywhere: bool = False
    force: bool = False
    """As for `RetireVersion`, but it overrules only other sites."""
    unattended: bool = False
    """No caller will try again, so the version is `uncleared` until `NoteCleared`."""


class Propose(Data, tag=True):
    """Opens a `Proposal`, unless one stands. It is refused if the version is needed here."""

    version: str
    purge: bool = False
    rule: Retention | None = None


class Tally(Data, tag=True):
    """Notes what sites have said to a proposal, and carries it once all have consented."""

    version: str
    number: Stamp
    agreed: frozenset[str] = frozenset()
    briefly: frozenset[str] = frozenset()
    """Those whose consents lapse, and so count only now."""
    refusal: Reason | None = None


class LetStand(Data, tag=True):
    """Changes nothing. It uses up the key of a call whose proposal no site has refused, and logs the call."""

    version: str
    purge: bool = False


class GiveConsent(Data, tag=True):
    """To retiring a version, or with `purge` to purging it. It is refused if the version is needed here."""

    version: str
    motion: str
    """Names the try for which a brief consent is given."""
    purge: bool = False
    rule: Retention | None = None
    standing: Consent | None = None


class HearRulings(Data, tag=True):
    rulings: tuple[Ruling, ...]
    motion: str = ""
    """The try that has ended, with these rulings or without any."""
    facts: tuple[Fact, ...] = ()
    consents: tuple[Consent, ...] = ()
    """Those that have ended, that a restore has lost, or that a new site inherits."""


class SetRetention(Data, tag=True):
    """Needs format 3."""

    name: str
    last: int
    used_within_s: float = 0.0
    cluster: str = ""


class SetTeam(Data, tag=True):
    """This and the next two need format 3."""

    name: str
    gpus: int | UnsetType | None = UNSET
    cluster: str = ""


class MakeToken(Data, tag=True):
    token: NamedToken
    """Without its times."""
    valid_s: float | None = None


class RevokeToken(Data, tag=True):
    principal: str
    """`EVERY_TOKEN` also voids the invitations, and needs format 4."""
    scope: str = ""
    cluster: str = ""


class NoteCleared(Data, tag=True):
    """The files of these purged versions have been dealt with at the origin. Needs format 3."""

    versions: tuple[str, ...]


class MarkImport(Data, tag=True):
    """A leader of release 0.9.0 lets the site use the version, unless another round has begun."""

    version: str
    round: int
    borrower: str = ""
    is_withdrawn: bool = False
    """No store shows the round as whole any more, so a leader of this release ends it."""


class EndMarks(Data, tag=True):
    """This and the next two come only from a controller of 0.9.0 that has just lost the lead."""


class BeginRound(Data, tag=True):
    pass


class NotePulse(Data, tag=True):
    pass


AboutImports = MarkImport | EndMarks | BeginRound | NotePulse


class RecordDamage(Data, tag=True):
    """What an examination of the origin found, and what was on record when it began."""

    version: str
    before: tuple[Damage, ...]
    found: tuple[Damage, ...]


class RecordStores(Data, tag=True):
    """A mirror's record is merged with the known one, and the others replace theirs."""

    records: tuple[Mirror | Stored | ScrubPlace | OwnBackups, ...]


class Vote(Data, tag=True):
    bid: Bid
    step: Literal["cast", "win", "withdraw"]


class Asker(Data):
    """The team whose token has made a call."""

    team: str
    others: tuple[str, ...] = ()
    """The teams that only the site which forwarded the call knows of."""


class SetDeployment(Data, tag=True):
    name: str
    spec: StartSpec
    replicas: int
    limits: RollLimits
    if_match: tuple[str, ...] | None = None
    """Refuses the command unless the deployment's etag is among these, or "*" is."""
    canary: int | UnsetType | None = UNSET
    reload: bool | UnsetType = UNSET
    """If they are unset, these two stay as long as the release does."""
    asker: Asker | None = None
    standby: int | UnsetType = UNSET
    """If it is unset, it stays. It needs format 5."""


class ChangeDeployment(Data, tag=True):
    """A partial update."""

    name: str
    changes: DeploymentChanges
    create: bool = False
    if_match: tuple[str, ...] | None = None
    move: Literal["rollback", "promote"] | None = None
    """In place of `changes`, since only the leader knows the latest record. It needs format 3."""
    asker: Asker | None = None
    restart: bool = False
    """Also replaces every present replica. It needs format 5."""


class DeleteDeployment(Data, tag=True):
    name: str
    if_match: tuple[str, ...] | None = None


class ShareCache(Data, tag=True):
    """It needs format 5."""

    name: str
    cache: SharedCache


class RecallDeployments(Data, tag=True):
    """When lost writes gave these another release, or deleted them. It needs format 4."""

    changed: dict[str, Stamp]
    deleted: dict[str, Stamp]
    is_last: bool = False
    """The catalog now has every lasting fact."""
    detached: dict[str, Stamp] = {}
    """By attachment, the latest revision that is void."""


class Attach(Data, tag=True):
    """This and the next need format 3."""

    target: Target
    alias: str
    version: str
    replicas: int | None = None


class Detach(Data, tag=True):
    target: Target
    alias: str


class SetDuty(Data, tag=True):
    machines: tuple[str, ...]
    duty: Duty
    was_lost: bool = False
    """A restore repeats it, also for a machine that has yet to report."""
    gpus: tuple[int, ...] = ()
    """Only these, by their device numbers. It needs GPU_CORDONS_LEVEL."""


class DrainBy(Data, tag=True):
    """A drain with a deadline. An earlier one that a machine already has stays. Needs format 3."""

    machines: tuple[str, ...]
    deadline: Deadline
    announced: bool = False
    """The machine itself has asked."""


class DeclareDead(Data, tag=True):
    machines: tuple[str, ...]
    only_credential: str = ""
    """If it is set, nothing happens unless the machine still has that one."""


class ForgetMachines(Data, tag=True):
    """Removes machines that have no live starts, and revokes their credentials."""

    machines: tuple[str, ...]
    relying_on: tuple[str, ...] = ()
    """Holders that have vouched for these machines' versions, and must still be staying."""
    only_credential: str = ""
    """As for `DeclareDead`."""


class EndCustody(Data, tag=True):
    """These draining machines' copies of these versions have just been found elsewhere. Needs format 3."""

    machines: tuple[str, ...]
    versions: tuple[str, ...]


class EnrolMachine(Data, tag=True):
    machine: str
    credential: str
    for_pods: bool = False
    revoking: str = ""
    """An earlier key of that name, whose revocation the catalog has lost."""
    was_lost: bool = False
    """It repeats an enrolment that the catalog has lost, so the machine may have copies."""
    is_released: bool = False
    """With `was_lost`: the key is a lost cluster's, and admits nobody. Needs format 3."""


class RegisterAgent(Data, tag=True):
    machine: str
    credential: str
    process_id: str
    incarnation: int
    """0 until this process has been given one."""
    generation: int
    spec: MachineSpec


class AdoptServers(Data, tag=True):
    """Takes on servers that the catalog has no record of, as after a restore from backup."""

    machine: str
    holdings: tuple[Holding, ...]
    exited: tuple[Holding, ...] = ()
    """From the same report. A restored catalog may still have these on the same GPUs."""
    ended: tuple[str, ...] = ()
    """Starts whose servers run although their end is on record. They are to be stopped."""
    wishes: tuple[Wish, ...] = ()
    """From the same report."""


class SteerPods(Data, tag=True):
    """Gives one start for each Pod, in order."""

    pods: tuple[PodRequest, ...]
    released: tuple[str, ...] = ()
    """The UIDs of Pods whose starts are to be cancelled, unless a node has claimed them."""


class ClaimPod(Data, tag=True):
    """The Pod has reached this machine, and waits there for its volumes."""

    machine: str
    pod: PodRequest


class DescribeNodes(Data, tag=True):
    nodes: dict[str, Node]
    """By machine."""
    groups: tuple[PodGroup, ...] = ()
    dropped: tuple[str, ...] = ()
    """The names of groups to delete."""
    needs: PodNeeds | None = None
    question: str = ""
    """A controller's, for `PodNeeds`. These two need format 4."""


class AllowVersions(Data, tag=True):
    access: PodAccess


class MergeSites(Data, tag=True):
    """Takes in the records that are newer than the catalog's. Needs format 3."""

    sites: tuple[Site, ...]
    told_by: tuple[str, int] | None = None
    """The name and tenure of the site whose word they are. Without it they are this cluster's own."""
    void: tuple[str, ...] = ()
    """The versions whose rulings stay behind, in the fleet from which this cluster thereby moves."""


class DescribeSite(Data, tag=True):
    """Changes this site's own record, where a field is given. This and the next three need format 3."""

    blank: Site
    """What to begin from, if the cluster has no name yet."""
    name: str | None
    region: str | None
    addresses: tuple[str, ...] | None
    stated: bool


class Invite(Data, tag=True):
    invitation: Invitation


class AdmitSite(Data, tag=True):
    """Its name has been claimed at the origin, for its tenure."""

    invitation: str
    site: Site


class RemoveSite(Data, tag=True):
    name: str


class NoteBench(Data, tag=True):
    """Adds to this site's `Standing`, unless the bench or the generation has changed. Needs format 4."""

    bench: Bench
    generation: int
    is_caught_up: bool = False


AboutMembership = MergeSites | DescribeSite | Invite | AdmitSite | RemoveSite | NoteBench


class SplitStarts(CreateStarts, tag=True):
    """`anywhere`. Only the fields up to `regions` are the caller's, and count for its key."""

    regions: tuple[str, ...] = ()
    site: str = ""
    """This site's name."""
    generation: int = 0
    offers: tuple[Offer, ...] = ()
    """This site's own is made anew, if it is among them."""
    unrecalled: tuple[str, ...] = ()
    """The sites that may hold a share of this key which a restore has lost."""
    recalled: tuple[str, ...] = ()
    """The ids that the key had before a restore. Nothing is started."""


class TakeShare(CreateStarts, tag=True):
    """Replicas that another site was asked for. Of all copies of it, the first decides."""

    ids: tuple[str, ...] = ()
    stopped: tuple[str, ...] = ()
    """These are recorded as ended, and never begin."""
    held: bytes = b""
    """Kept with the key, for the asker."""
    generation: int = 0
    askers_generation: int = 0
    request: str = ""


class MoveStarts(Data, tag=True):
    """Gives a split's declined replicas to other sites, or ends them."""

    split: str
    site: str
    generation: int
    offers: tuple[Offer, ...]


class HearOfStarts(Data, tag=True):
    """How another site shows starts that it was given, at that point of its catalog."""

    site: str
    generation: int
    revision: int
    starts: tuple[StartView, ...]


class NoteSilence(Data, tag=True):
    """Gives a reason to all the starts at that site, or to those of `ids` that it has yet to take."""

    site: str
    reason: Reason
    ids: tuple[str, ...] = ()


class RestoreSplits(Data, tag=True):
    site: str
    """This site's name."""
    splits: tuple[Split, ...]
    ended: tuple[str, ...]
    """Those of their starts whose end is on record."""


class BuryStarts(Data, tag=True):
    """Records the end of starts that a restore has lost. A server that turns up later is stopped."""

    starts: tuple[Start, ...]


class NoteDealings(Data, tag=True):
    """Generations only rise, and the first secret stays."""

    dealings: Dealings


AnywhereCommand = (
    SplitStarts
    | TakeShare
    | MoveStarts
    | HearOfStarts
    | NoteSilence
    | RestoreSplits
    | BuryStarts
    | NoteDealings
)
Command = (
    CreateStarts
    | StopStarts
    | SaveVersion
    | WarmVersion
    | RetireVersion
    | PurgeVersion
    | Propose
    | Tally
    | LetStand
    | GiveConsent
    | HearRulings
    | SetRetention
    | SetTeam
    | MakeToken
    | RevokeToken
    | NoteCleared
    | AboutImports
    | RecordDamage
    | RecordStores
    | Vote
    | SetDeployment
    | ChangeDeployment
    | DeleteDeployment
    | ShareCache
    | RecallDeployments
    | Attach
    | Detach
    | SetDuty
    | DrainBy
    | DeclareDead
    | ForgetMachines
    | EndCustody
    | EnrolMachine
    | RegisterAgent
    | AdoptServers
    | SteerPods
    | ClaimPod
    | DescribeNodes
    | AllowVersions
    | AboutMembership
    | AnywhereCommand
)


class Outcome(Data):
    starts: tuple[Start, ...] = ()
    """Those created or stopped."""
    repeated: tuple[str, ...] = ()
    """If the key had been used: the ids of the starts that its first use gave."""
    refusal: Reason | None = None
    """If set, nothing that was asked for was done."""
    deployment: Deployment | None = None
    """As the command left it."""

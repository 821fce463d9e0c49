"""Everything that the catalog stores. A record's key is its tag and its name."""

from weightline.records.anywhere import Dealings, RemoteStart, Split
from weightline.records.attachments import Attachment, Binding
from weightline.records.backups import OwnBackups
from weightline.records.base import Data
from weightline.records.changes import LoggedChange
from weightline.records.consents import Consent, Proposal
from weightline.records.custody import Custody
from weightline.records.demand import Demand
from weightline.records.deployments import DeletedDeployments, Deployment
from weightline.records.imports import ImportMark, ImportRound, ImportTrace
from weightline.records.leases import Lease
from weightline.records.levels import LEVEL
from weightline.records.machines import Enrolment, Errands, Inventory, Machine
from weightline.records.mirrors import Bid, Mirror, ScrubPlace, Stored
from weightline.records.pods import PodAccess, PodGroup, PodNeeds
from weightline.records.reasons import Code, Reason
from weightline.records.retention import LastUse, Retention
from weightline.records.rulings import Ruling, Taken
from weightline.records.sites import Invitation, Site, Standing
from weightline.records.starts import EndedStart, Request, Start
from weightline.records.teams import NamedToken, Team
from weightline.records.versions import PurgedManifest, Version

CATALOG_FORMAT = LEVEL
"""The newest that this release reads. A catalog keeps an older one while any controller is older."""
STILL_RECOVERING = Reason(
    Code.CATALOG_UNAVAILABLE,
    "the catalog was restored, and has yet to save again the versions that only the origin remembers",
    "recovering_versions",
)
AWAITING_FACTS = Reason(
    Code.OVERLOADED,
    "the catalog was restored, and starts nothing until it has learned what was retired or deleted since the "
    "backup; bring back the origin and its mirrors, or in a guest a trusted site",
    "recovering_retirements",
)


class Fence(Data):
    """Names the leader and its last commit. Every transaction of the scheduler compares and replaces it."""

    leader: str
    epoch: int
    sequence: int


class Expiry(Data, tag="expiry"):
    """Lists history records written together, so that they can be deleted oldest first without a scan."""

    name: str
    at: float
    names: tuple[str, ...]
    total: int
    """How many names this and all earlier expiries of its series list."""
    total_bytes: int = 0
    """How large their records are."""


LiveRecord = (
    Version
    | Machine
    | Inventory
    | Errands
    | Enrolment
    | Start
    | Deployment
    | DeletedDeployments
    | Demand
    | PodAccess
    | PodGroup
    | PodNeeds
    | Lease
    | Attachment
    | Binding
    | Custody
    | Ruling
    | Taken
    | Retention
    | LastUse
    | Consent
    | Proposal
    | Site
    | Invitation
    | Standing
    | ImportRound
    | ImportMark
    | ImportTrace
    | RemoteStart
    | Split
    | Dealings
    | Team
    | NamedToken
    | LoggedChange
    | Mirror
    | Bid
    | Stored
    | ScrubPlace
    | OwnBackups
)
Record = LiveRecord | EndedStart | Request | Expiry | PurgedManifest


class Deletion(Data):
    kind: type[Record]
    name: str


Change = Record | Deletion

"""What the catalog knows of Kubernetes, beyond the starts that Pods own, and the API's form of it."""

from fnmatch import fnmatchcase
from typing import Annotated

from msgspec import Meta

from weightline.records.base import Data
from weightline.records.machines import Node
from weightline.records.names import version_of
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Owner, StartSpec
from weightline.records.views import Body, Names, StartView, View

MAX_PODS_A_CALL = 500
MAX_NODES_A_CALL = 1_000
MAX_NEEDED_VERSIONS = 5_000
POD_RUNTIME = "(pod)"
"""The runtime in a Pod's start. Only Kubernetes nodes have it, and they have no other."""
NOT_ALLOWED = "namespace_not_allowed"
"""The cause when a Pod names a version that its namespace may not mount."""
COPY_DAMAGED = "copy_damaged"
"""The cause in a running start's reason once its pinned copy has been found damaged."""
AWAITS_REPAIR = "awaits_repair"
"""The cause when a machine turns a start down because others still use its damaged copy."""
RANK_CHANGED = Reason(Code.CONFLICT, "the Pod's rank has changed, so its volumes are asked for again")


class PodRequest(Data):
    """A Pod and the versions that it mounts. `spec.gpus` is a count, since Kubernetes picks the devices."""

    owner: Owner
    spec: StartSpec


class PodGroup(Data, tag="pod_group"):
    """Pods with the same selectors and tolerations, and the machines that suited them when they first came.

    A later change to a Node goes into its machine's `exceptions`. So a new group writes one record, however
    many Nodes there are, and a new Node writes one record, however many groups there are.
    """

    name: str
    machines: tuple[str, ...]
    digest: str
    """Of `machines`, so that the gate controller can compare its list with this one without reading it."""


class PodAccess(Data, tag="pod_access"):
    """Which versions the Pods of each namespace may mount. There is one, and without it none may."""

    allowed: dict[str, tuple[str, ...]] = {}
    """Patterns of versions, by pattern of namespaces. In both, `*` stands for any text."""
    name: str = "pods"
    generation: int = 0
    """Of the catalog when the gate controller wrote it."""

    def is_confirmed(self, generation: int) -> bool:
        """A restore brings back the backup's allowances, which may have been withdrawn since."""
        return not self.allowed or self.generation == generation

    def objection(self, generation: int, owner: Owner, spec: StartSpec) -> Reason | None:
        """Why this Pod may not mount its versions now, in a catalog of this generation."""
        if not self.is_confirmed(generation):
            message = "the gate controller has not confirmed `allowedVersions` since a restore or an upgrade"
            return Reason(Code.CATALOG_UNAVAILABLE, message, "allowances_unconfirmed")
        return self.refusal(owner.namespace, spec.versions)

    def admits(self, version: str) -> bool:
        """Whether the Pods of any namespace may mount it."""
        return any(fnmatchcase(version, pattern) for some in self.allowed.values() for pattern in some)

    def refusal(self, namespace: str, versions: tuple[str, ...]) -> Reason | None:
        patterns = [
            each for key, some in self.allowed.items() if fnmatchcase(namespace, key) for each in some
        ]
        for version in map(version_of, versions):
            if not any(fnmatchcase(version, pattern) for pattern in patterns):
                message = (
                    f"namespace {namespace} may not mount {version}; "
                    f"add it to `allowedVersions.{namespace}` in the Weightline chart's values"
                )
                return Reason(Code.FORBIDDEN, message, NOT_ALLOWED)
        return None


class PodNeeds(Data, tag="pod_needs"):
    """The versions that Pods name, with or without a start, as the gate controller says. There is one."""

    named: tuple[str, ...] = ()
    lately: tuple[str, ...] = ()
    """Their last Pod has only just gone, and its workload may be about to make the next."""
    question: str = ""
    """Random for each time that the gate controller is asked to show that this list is up to date."""
    asked_at: float = 0.0
    answered: str = ""
    """The question that it had read before it made the list."""
    name: str = "pods"


class AccessBody(Body):
    allowed: dict[str, tuple[str, ...]]


class KeyBody(Body):
    signing_request: str
    """In PEM, for the machine's name, and signed by its key."""


class NodesBody(Body):
    """`dropped` names the groups that are no longer needed."""

    nodes: Annotated[dict[str, Node], Meta(max_length=MAX_NODES_A_CALL)] = {}
    groups: Annotated[tuple[PodGroup, ...], Meta(max_length=MAX_NODES_A_CALL)] = ()
    dropped: Names = ()
    needs: PodNeeds | None = None


class Described(View):
    """Those of the machines that are Kubernetes nodes. The others were passed over."""

    machines: tuple[str, ...]


class SteerBody(Body):
    """`released` lists the UIDs of Pods that will not reach a node, or that Kubernetes has removed."""

    pods: Annotated[tuple[PodRequest, ...], Meta(max_length=MAX_PODS_A_CALL)] = ()
    released: Names = ()


class PodLookupBody(Body):
    ids: Names = ()
    uids: Names = ()


class PodStarts(View):
    """Starts by the UID of their Pod, and for each one's version or part a sample of its holders.

    `lacking` has, by UID, the copies that a start's machine has yet to get. `undecided` has the reason for
    each Pod that got no start because this site cannot tell whether its versions exist.
    """

    starts: dict[str, StartView]
    holders: dict[str, tuple[str, ...]]
    lacking: dict[str, tuple[str, ...]] = {}
    undecided: dict[str, Reason] = {}


class KubernetesView(View):
    """`nodes` has every machine that is a Kubernetes node, with null until it has been described.

    `unclaimed` lists the UIDs of Pods whose starts wait for them, and `damaged` the Pods on a damaged copy.
    `groups` has the digest of each group of Pods. `unregistered` lists the nodes that have a key but no
    machine. After a restore `confirmed` is false, and nothing is allowed until the allowances are set again.
    `unsound` has, by the UID of each damaged Pod, those of its versions of which its node has no sound copy.
    `damaged_on` has the machine that reports each of them, `roomless` that of each Pod that waits for disk
    room, and `awaiting_repair` that of each Pod that waits for them to leave, all by UID.
    `with_gpus` lists the UIDs of the Pods on nodes whose starts count GPUs. `wrong_bytes` has, by machine,
    the versions whose copies are known to be wrong, and not merely missing from its store. `needs` has the
    versions that Pods name, or null until every controller has been upgraded. `cordoned` lists the nodes that
    take no new Pods, and `failed_stores` those of them whose store gives only errors. `awaited_at` has the
    host of each silent node that is not yet dead.
    """

    allowed: dict[str, tuple[str, ...]]
    nodes: dict[str, Node | None]
    silent: tuple[str, ...]
    unclaimed: tuple[str, ...]
    damaged: tuple[Owner, ...]
    groups: dict[str, str]
    unregistered: tuple[str, ...] = ()
    confirmed: bool = True
    unsound: dict[str, tuple[str, ...]] = {}
    roomless: dict[str, str] = {}
    damaged_on: dict[str, str | None] = {}
    awaiting_repair: dict[str, str] = {}
    with_gpus: tuple[str, ...] = ()
    wrong_bytes: dict[str, tuple[str, ...]] = {}
    needs: PodNeeds | None = None
    cordoned: tuple[str, ...] = ()
    awaited_at: dict[str, str] = {}
    failed_stores: tuple[str, ...] = ()

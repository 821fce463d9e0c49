"""The fields of Pods, volumes, Nodes and disruption budgets that Weightline reads.

The client library's models have every field, and refuse some values that the API server accepts. With these,
whatever else a tenant writes in a Pod is skipped.
"""

from lightkube.core.resource import GlobalResource, NamespacedResourceG, api_info
from lightkube.models.core_v1 import CSIVolumeSource, NodeAffinity, PodSchedulingGate, Toleration
from lightkube.models.meta_v1 import LabelSelector
from lightkube.resources import core_v1, policy_v1
from msgspec import Struct


class OwnerReference(Struct):
    kind: str = ""
    name: str = ""


class Metadata(Struct):
    name: str | None = None
    namespace: str | None = None
    uid: str | None = None
    resourceVersion: str | None = None
    deletionTimestamp: str | None = None
    labels: dict[str, str] | None = None
    ownerReferences: list[OwnerReference] | None = None


class Resources(Struct):
    limits: dict[str, str] | None = None


class VolumeMount(Struct):
    name: str = ""
    readOnly: bool = False


class Container(Struct):
    resources: Resources | None = None
    restartPolicy: str | None = None
    volumeMounts: list[VolumeMount] | None = None


class ClaimSource(Struct):
    claimName: str = ""
    readOnly: bool = False


class Volume(Struct):
    name: str
    csi: CSIVolumeSource | None = None
    persistentVolumeClaim: ClaimSource | None = None


class Affinity(Struct):
    nodeAffinity: NodeAffinity | None = None


class ClaimReference(Struct):
    resourceClaimName: str | None = None


class PodSpec(Struct):
    containers: list[Container]
    initContainers: list[Container] | None = None
    ephemeralContainers: list[Container] | None = None
    volumes: list[Volume] | None = None
    nodeName: str | None = None
    nodeSelector: dict[str, str] | None = None
    affinity: Affinity | None = None
    tolerations: list[Toleration] | None = None
    schedulingGates: list[PodSchedulingGate] | None = None
    resourceClaims: list[ClaimReference] | None = None


class Condition(Struct):
    type: str = ""
    status: str = ""
    reason: str | None = None


class ContainerState(Struct):
    waiting: Condition | None = None


class ContainerStatus(Struct):
    state: ContainerState | None = None


class PodStatus(Struct):
    phase: str | None = None
    conditions: list[Condition] | None = None
    containerStatuses: list[ContainerStatus] | None = None
    initContainerStatuses: list[ContainerStatus] | None = None
    resourceClaimStatuses: list[ClaimReference] | None = None


class Pod(NamespacedResourceG, Struct):
    _api_info = api_info(core_v1.Pod)

    metadata: Metadata
    spec: PodSpec
    status: PodStatus | None = None


class VolumeSpec(Struct):
    """Of a PersistentVolume or of a claim."""

    csi: CSIVolumeSource | None = None
    claimRef: Metadata | None = None
    volumeName: str | None = None


class VolumeStatus(Struct, frozen=True):
    phase: str | None = None


class PersistentVolume(GlobalResource, Struct):
    _api_info = api_info(core_v1.PersistentVolume)

    metadata: Metadata
    spec: VolumeSpec
    status: VolumeStatus = VolumeStatus()


class VolumeClaim(NamespacedResourceG, Struct):
    _api_info = api_info(core_v1.PersistentVolumeClaim)

    spec: VolumeSpec


class Taint(Struct):
    effect: str
    key: str
    value: str | None = None


class NodeSpec(Struct):
    taints: list[Taint] | None = None
    unschedulable: bool | None = None


class NodeStatus(Struct):
    allocatable: dict[str, str] | None = None


class Node(GlobalResource, Struct):
    _api_info = api_info(core_v1.Node)

    metadata: Metadata
    spec: NodeSpec
    status: NodeStatus | None = None


class BudgetSpec(Struct):
    selector: LabelSelector | None = None
    minAvailable: int | str | None = None
    maxUnavailable: int | str | None = None


class BudgetStatus(Struct):
    expectedPods: int = 0
    desiredHealthy: int = 0
    currentHealthy: int = 0


class Budget(NamespacedResourceG, Struct):
    _api_info = api_info(policy_v1.PodDisruptionBudget)

    spec: BudgetSpec | None = None
    status: BudgetStatus | None = None

"""The GPUs that a Pod gets through Dynamic Resource Allocation, which its own limits do not show."""

from typing import Any

from lightkube import ApiError, AsyncClient
from lightkube.generic_resource import create_namespaced_resource

from weightline.kubernetes.objects import Pod
from weightline.kubernetes.pods import owner_of

GPU_DRIVERS = "gpu."
"""How their names begin, as in `gpu.nvidia.com`."""

_CLAIM_KINDS = tuple(
    create_namespaced_resource("resource.k8s.io", version, "ResourceClaim", "resourceclaims")
    for version in ("v1", "v1beta2", "v1beta1")
)
"""Releases of Kubernetes before 1.34 serve only some of them."""


async def count_claimed_gpus(client: AsyncClient, pod: Pod) -> int:
    """For a Pod that is bound, and whose claims are therefore allocated. It raises the client's errors."""
    made = pod.status.resourceClaimStatuses if pod.status else None
    names = {each.resourceClaimName for each in (*(pod.spec.resourceClaims or ()), *(made or ()))}
    gpus = 0
    for name in filter(None, names):
        devices = await _devices_of(client, name, owner_of(pod).namespace)
        gpus += sum(
            each["driver"].startswith(GPU_DRIVERS) and not each.get("adminAccess") for each in devices
        )
    return gpus


async def _devices_of(client: AsyncClient, claim: str, namespace: str) -> list[dict[str, Any]]:
    for kind in _CLAIM_KINDS:
        try:
            found = await client.get(kind, claim, namespace=namespace)
        except ApiError as error:
            if error.status.code != 404:
                raise
        else:
            return list(found.get("status", {}).get("allocation", {}).get("devices", {}).get("results", ()))
    return []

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


async def count_claimed_gpus(client: AsyncClient, pod: Pod) -> dict[str, int]:
    """By each claim's UID, for a bound Pod, whose claims are allocated. It raises the client's errors."""
    made = pod.status.resourceClaimStatuses if pod.status else None
    names = {each.resourceClaimName for each in (*(pod.spec.resourceClaims or ()), *(made or ()))}
    gpus: dict[str, int] = {}
    for name in sorted(filter(None, names)):
        claim = await _read_claim(client, name, owner_of(pod).namespace)
        devices = claim.get("status", {}).get("allocation", {}).get("devices", {}).get("results", ())
        if count := sum(e["driver"].startswith(GPU_DRIVERS) and not e.get("adminAccess") for e in devices):
            gpus[claim["metadata"]["uid"]] = count
    return gpus


async def _read_claim(client: AsyncClient, claim: str, namespace: str) -> dict[str, Any]:
    for kind in _CLAIM_KINDS:
        try:
            return dict(await client.get(kind, claim, namespace=namespace))
        except ApiError as error:
            if error.status.code != 404:
                raise
    return {}

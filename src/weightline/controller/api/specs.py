"""Checks what a start or a deployment asks for."""

from weightline.records.starts import StartSpec
from weightline.records.views import DeploymentBody, StartsBody


def spec_of(body: StartsBody | DeploymentBody) -> StartSpec:
    # Sorted, so that the same request in another order is the same request under its key.
    params = {name: str(value) for name, value in sorted((body.params or {}).items())}
    labels = dict(sorted((body.labels or {}).items()))
    spec = StartSpec(body.version, body.gpus, body.runtime, params, labels)
    spec.check()
    return spec

"""Checks what a start or a deployment asks for."""

from weightline.controller.api.context import check_could_exist
from weightline.records.starts import StartSpec
from weightline.records.views import DeploymentBody, StartsBody


def spec_of(body: StartsBody | DeploymentBody) -> StartSpec:
    # Sorted, so that the same request in another order is the same request under its key.
    params = {name: str(value) for name, value in sorted((body.params or {}).items())}
    labels = dict(sorted((body.labels or {}).items()))
    further = dict(sorted((body.with_versions or {}).items()))
    machine = body.machine if isinstance(body, StartsBody) else None
    spec = StartSpec(
        body.version,
        body.gpus,
        body.runtime,
        params,
        labels,
        further,
        machine,
        body.machines,
        body.same,
        body.priority,
        body.preemptible,
    )
    spec.check()
    for version in further.values():
        check_could_exist(version)
    return spec

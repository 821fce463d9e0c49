"""Checks what a start or a deployment asks for."""

from weightline.controller.api.context import Api, check_could_exist
from weightline.controller.api.refusals import final_under
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import StartSpec
from weightline.records.views import DeploymentBody, StartsBody


async def check_digest(api: Api, body: StartsBody, key: str | None = None) -> None:
    """The caller remembers a name's bytes even if the origin and every catalog have been set back."""
    if body.digest:
        await api.catch_up()
        # Only an unknown name could pass later, since a saved one keeps its bytes.
        async with final_under(api, key, "start", body):
            await api.core.names.make_known([body.version])
            api.version(body.version)
        if (digest := api.version(body.version).digest) != body.digest:
            message = f"{body.version} has the digest {digest}, and not {body.digest}"
            raise WeightlineError(Code.VERSION_CONFLICT, message, "other_digest")


def spec_of(body: StartsBody | DeploymentBody, team: str = "") -> StartSpec:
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
        team=team,
        keep_if_damaged=isinstance(body, StartsBody) and body.keep_if_damaged,
    )
    spec.check()
    if isinstance(body, StartsBody) and body.regions and not body.anywhere:
        raise WeightlineError(Code.BAD_REQUEST, "`regions` limits `anywhere`, so it needs that too")
    if isinstance(body, StartsBody) and body.machine and body.anywhere:
        raise WeightlineError(Code.BAD_REQUEST, "a `machine` is in one site; name that site, not `anywhere`")
    for version in further.values():
        check_could_exist(version)
    return spec

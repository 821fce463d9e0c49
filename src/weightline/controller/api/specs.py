"""Checks what a start or a deployment asks for."""

import msgspec

from weightline.records.limits import MAX_SPEC_BYTES
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import StartSpec
from weightline.records.views import DeploymentBody, StartsBody


def spec_of(body: StartsBody | DeploymentBody) -> StartSpec:
    # Sorted, so that the same request in another order is the same request under its key.
    params = {name: str(value) for name, value in sorted((body.params or {}).items())}
    labels = dict(sorted((body.labels or {}).items()))
    size = len(msgspec.json.encode([params, labels]))
    if size > MAX_SPEC_BYTES:
        raise WeightlineError(
            Code.TOO_LARGE, f"`params` and `labels` take {size} bytes; the limit is {MAX_SPEC_BYTES}"
        )
    if any("\0" in value for value in params.values()):
        raise WeightlineError(Code.BAD_REQUEST, "`params` become a server's arguments, so cannot hold a NUL")
    return StartSpec(body.version, body.gpus, body.runtime, params, labels)

"""Which fields of a deployment its writes have named. One entry of a table is named as `params.KEY`."""

from collections.abc import Iterable, Iterator
from typing import Any

from msgspec import UNSET
from msgspec.structs import asdict, replace

from weightline.records.deployments import Deployment, DeploymentChanges, RollLimits
from weightline.records.starts import StartSpec

RELEASE = "release"
"""It stands among the names once a write has changed the release or its canary, by whichever field."""
OF_COUNT = ("replicas", *RollLimits.__struct_fields__)
OF_SPEC = tuple(name for name in DeploymentChanges.__struct_fields__ if name in StartSpec.__struct_fields__)
MOST_CHARACTERS = 4_096
"""If the names take more, tables count as named whole."""


def named_by(changes: DeploymentChanges) -> Iterator[str]:
    for field, value in asdict(changes).items():
        if isinstance(value, dict):
            yield from (f"{field}.{key}" for key in value)
        elif value is not UNSET:
            yield field


def noted(deployment: Deployment, named: tuple[str, ...], stops_none: bool) -> Deployment:
    """`stops_none` says that the write was conditional, and did not lower the count that it had read.

    That may have been the backup's. An autoscaler that raises it asks for more replicas, and must lose none.
    """
    if "replicas" in named:
        was_open = deployment.count_is_floor or "replicas" not in deployment.named
        deployment = replace(deployment, count_is_floor=was_open and stops_none and "version" not in named)
    return replace(deployment, named=_together(deployment.named, named))


def _together(earlier: Iterable[str], later: Iterable[str]) -> tuple[str, ...]:
    names = {*earlier, *later}
    if sum(map(len, names)) > MOST_CHARACTERS:
        names = {name.partition(".")[0] for name in names}
    return tuple(sorted(names))


def repeated(deployment: Deployment, onto: StartSpec) -> DeploymentChanges:
    """The one change that gives every named field the value that it has now."""
    values = asdict(deployment.desired) | asdict(deployment.spec) | asdict(deployment.limits)
    given: dict[str, Any] = {}
    for name in deployment.named:
        field, is_entry, key = name.partition(".")
        if is_entry:
            given.setdefault(field, {})[key] = values[field].get(key)
        elif isinstance(values.get(field), dict):
            given[field] = dict.fromkeys(getattr(onto, field)) | values[field]
        elif field != RELEASE:
            given[field] = values[field]
    return DeploymentChanges(**given)

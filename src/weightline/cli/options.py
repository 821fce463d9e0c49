"""Options that many commands share."""

import re
from collections.abc import Iterable
from typing import Annotated

from cyclopts import Parameter

from weightline.cli.usage import UsageError
from weightline.common.destination import Destination
from weightline.records.deadlines import MAX_WITHIN_S
from weightline.records.reasons import WeightlineError
from weightline.records.units import parse_seconds, parse_setting


def _not_empty(_: object, value: Destination | str | None) -> None:
    """An unset shell variable must not send the command to the default cluster or site."""
    for name, given in vars(value).items() if isinstance(value, Destination) else [("cluster", value)]:
        if given == "":
            raise ValueError(f"--{name} was given, but it is empty; leave the option out for the default")


OwnClusterOption = Annotated[
    str | None,
    Parameter(
        name="--cluster", validator=_not_empty, help="The cluster.json file. Default: $WEIGHTLINE_CLUSTER."
    ),
]
ClusterOption = Annotated[Destination | None, Parameter(name="*", validator=_not_empty, converter=None)]
"""`--cluster` and `--site`."""
JsonOption = Annotated[bool, Parameter(name="--json", negative=(), help="Print JSON.")]
ParamOption = Annotated[
    list[str] | None, Parameter(name="--param", help="NAME=VALUE for one of the runtime's params. Repeats.")
]
LabelOption = Annotated[
    list[str] | None, Parameter(name="--label", help="NAME=VALUE that a machine must carry. Repeats.")
]
WithOption = Annotated[
    list[str] | None,
    Parameter(name="--with", help="NAME=VERSION: a further version to pin, such as an adapter. Repeats."),
]
Flag = Annotated[bool, Parameter(negative=())]

_FEWEST_BYTES = 100_000


def parse_pairs(option: str, words: Iterable[str] | None) -> dict[str, str]:
    pairs = {}
    for word in words or ():
        name, equals, value = word.partition("=")
        if not name or not equals:
            raise UsageError(f"{option} takes NAME=VALUE, not {word!r}")
        pairs[name] = value
    return pairs


def split_commas(words: Iterable[str] | None) -> list[str]:
    """`a=1,b=2` or `a=1,b-` as two words, as kubectl takes labels. Any other comma is part of a value."""
    return [part for word in words or () for part in re.split(r",\s*(?=[\w./-]+=|[\w./-]+-(?:,|$))", word)]


def own_file(destination: Destination | None) -> str | None:
    """For a command that works on a site's own folders or controllers."""
    if destination and destination.site:
        raise UsageError("this cannot be forwarded; use that site's own cluster file")
    return destination.cluster if destination else None


def parse_duration(option: str, text: str) -> float:
    try:
        return parse_seconds(text)
    except WeightlineError as error:
        raise UsageError(f"{option} {error}") from None


def parse_within(text: str) -> float:
    seconds = parse_duration("--within", text)
    if seconds > MAX_WITHIN_S:
        raise UsageError(f"--within can be at most {MAX_WITHIN_S / 86_400:.0f}d")
    return seconds


def parse_quantity(option: str, setting: str, text: str, *, real: bool = False) -> int:
    """Reads an option that gives that setting. For `real` hardware, a small bare number lacks its unit."""
    try:
        count = parse_setting(setting, text)
    except WeightlineError as error:
        raise UsageError(f"{option} {error}") from None
    if real and count <= _FEWEST_BYTES and text.strip()[-1].isdigit():
        raise UsageError(f"{option} {text} is in bytes; add a unit")
    return count

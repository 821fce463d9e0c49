"""Options that many commands share."""

import re
from collections.abc import Iterable
from typing import Annotated

from cyclopts import Parameter

from weightline.records.reasons import Code, WeightlineError
from weightline.records.units import parse_bytes

ClusterOption = Annotated[
    str | None, Parameter(name="--cluster", help="The cluster.json file. Default: $WEIGHTLINE_CLUSTER.")
]
JsonOption = Annotated[bool, Parameter(name="--json", negative=(), help="Print JSON.")]
ParamOption = Annotated[
    list[str] | None, Parameter(name="--param", help="NAME=VALUE for one of the runtime's params. Repeats.")
]
LabelOption = Annotated[
    list[str] | None, Parameter(name="--label", help="NAME=VALUE that a machine must carry. Repeats.")
]
Flag = Annotated[bool, Parameter(negative=())]

_FEWEST_BYTES = 100_000


def parse_pairs(option: str, words: Iterable[str] | None) -> dict[str, str]:
    pairs = {}
    for word in words or ():
        name, equals, value = word.partition("=")
        if not name or not equals:
            raise WeightlineError(Code.BAD_REQUEST, f"{option} takes NAME=VALUE, not {word!r}")
        pairs[name] = value
    return pairs


def split_commas(words: Iterable[str] | None) -> list[str]:
    """`a=1,b=2` as two words, as kubectl takes labels. Any other comma is part of a value."""
    return [part for word in words or () for part in re.split(r",\s*(?=[\w./-]+=)", word)]


def parse_size(option: str, text: str, example: str = "3.5TB") -> int:
    """For a real disk or network. One of a few bytes was meant in some other unit."""
    if (count := parse_bytes(text)) <= _FEWEST_BYTES and text.strip()[-1].isdigit():
        raise WeightlineError(Code.BAD_REQUEST, f"{option} {text} is in bytes; add a unit, as in {example}")
    return count


def parse_rate(option: str, text: str) -> int:
    """Networks are sold as `100G` in bits, and disks in bytes."""
    if bare := re.fullmatch(r"([\d.]+ ?[kmgt])(/s)?", text.strip(), re.IGNORECASE):
        raise WeightlineError(
            Code.BAD_REQUEST, f"{option} {text} is ambiguous; write {bare[1]}bit/s or {bare[1]}B/s"
        )
    return parse_size(option, text, "100Gbit/s")

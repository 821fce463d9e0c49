"""Options that many commands share."""

from collections.abc import Iterable
from typing import Annotated

from cyclopts import Parameter

from weightline.records.reasons import Code, WeightlineError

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


def parse_pairs(option: str, words: Iterable[str] | None) -> dict[str, str]:
    pairs = {}
    for word in words or ():
        name, equals, value = word.partition("=")
        if not name or not equals:
            raise WeightlineError(Code.BAD_REQUEST, f"{option} takes NAME=VALUE, not {word!r}")
        pairs[name] = value
    return pairs

"""How the values in a runtimes file are written: names in braces, and durations."""

import re
from collections.abc import Mapping

from weightline.records.reasons import WeightlineError
from weightline.records.units import parse_seconds

PLACEHOLDER = re.compile(r"(?<!\$)\{([A-Za-z_][\w.-]*)\}")
PLAIN_WORD = re.compile(r"[\w./:@,+-]*")
"""What cannot be code, even inside a script."""


def fill(template: object, values: Mapping[str, object]) -> str:
    """Fills in placeholders.

    It makes one pass, so a value is never searched for placeholders. Other braces, as in JSON or code, stay.
    """
    return PLACEHOLDER.sub(lambda match: str(values.get(match[1], match[0])), str(template))


def seconds(key: str, value: float | str) -> float:
    try:
        return parse_seconds(value)
    except WeightlineError as error:
        raise ValueError(f"`{key}`: {error}") from None

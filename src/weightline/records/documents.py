"""JSON files that people write by hand."""

import json
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from weightline.records.reasons import Code, WeightlineError
from weightline.records.units import parse_bytes

T = TypeVar("T")

_QUANTITY_ENDINGS = ("bytes", "bytes_per_s")


def read_json(path: Path | str, kind: type[T], what: str, within: str | None = None) -> T:
    """Sizes and rates may have units, and whole numbers may be written like 4e9.

    If the file has the key `within`, only that part of it is read.
    """
    try:
        document = json.loads(Path(path).read_bytes(), object_hook=_with_units, parse_constant=_refuse)
        if isinstance(document, dict) and within in document:
            document = document[within]
        return msgspec.convert(document, kind, strict=False)
    except OSError as error:
        raise WeightlineError(Code.BAD_REQUEST, f"cannot read the {what} {path}: {error.strerror}") from None
    except (ValueError, RecursionError) as error:
        raise WeightlineError(Code.BAD_REQUEST, f"{path} is not a valid {what}: {error}") from None


def _with_units(table: dict[str, Any]) -> dict[str, Any]:
    for key, value in table.items():
        if key.endswith(_QUANTITY_ENDINGS) and isinstance(value, str):
            try:
                table[key] = parse_bytes(value)
            except WeightlineError as error:
                raise ValueError(f"`{key}`: {error}") from None
    return table


def _refuse(constant: str) -> None:
    raise ValueError(f"{constant} is not a number")

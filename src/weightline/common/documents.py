"""JSON files that people write by hand."""

import json
import sys
from collections.abc import Iterator
from difflib import get_close_matches
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from weightline.common.syntax import slip_at
from weightline.records.reasons import Code, WeightlineError
from weightline.records.units import parse_setting

T = TypeVar("T")

_QUANTITY_ENDINGS = ("bytes", "bytes_per_s")
_MISSPELLING_LIKENESS = 0.7


def read_json(
    path: Path | str, kind: type[T], what: str, within: str | None = None, *, warn: bool = True
) -> T:
    """Sizes and rates may have units, and whole numbers may be written like 4e9.

    A key that looks like a misspelling is an error. Other unknown keys are ignored, with a warning.
    If the file has the key `within`, only that part of it is read.
    """
    try:
        document = json.loads(Path(path).read_bytes(), object_pairs_hook=_with_units, parse_constant=_refuse)
        if isinstance(document, dict) and within in document:
            document = document[within]
        value = msgspec.convert(document, kind, strict=False)
        ignored = dict.fromkeys(_unknown_keys(document, value))
    except OSError as error:
        raise WeightlineError(Code.BAD_REQUEST, f"cannot read the {what} {path}: {error.strerror}") from None
    except json.JSONDecodeError as error:
        message = f"{path} is not a valid {what}: {error}{slip_at(error.doc, error.pos)}"
        raise WeightlineError(Code.BAD_REQUEST, message) from None
    except (ValueError, RecursionError) as error:
        raise WeightlineError(Code.BAD_REQUEST, f"{path} is not a valid {what}: {error}") from None
    if ignored and warn:
        print(f"warning: ignoring unknown keys in {path}: {', '.join(ignored)}", file=sys.stderr)
    return value


def _unknown_keys(document: Any, value: object) -> Iterator[str]:
    if isinstance(value, tuple):
        for part, item in zip(document, value, strict=True):
            yield from _unknown_keys(part, item)
    elif isinstance(value, msgspec.Struct):
        fields = value.__struct_fields__
        for key, part in document.items():
            if key in fields:
                yield from _unknown_keys(part, getattr(value, key))
            elif key != value.__struct_config__.tag_field:
                absent = [field for field in fields if field not in document]
                if meant := get_close_matches(key.lower(), absent, 1, _MISSPELLING_LIKENESS):
                    raise ValueError(f"unknown key `{key}`; did you mean `{meant[0]}`?")
                yield key


def _with_units(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    table: dict[str, Any] = {}
    for key, value in pairs:
        if table.setdefault(key, value) != value:
            raise ValueError(f"`{key}` is given twice")
    for key, value in table.items():
        if key.endswith(_QUANTITY_ENDINGS) and isinstance(value, str | int | float):
            try:
                table[key] = parse_setting(key, value)
            except WeightlineError as error:
                raise ValueError(f"`{key}`: {error}") from None
    return table


def _refuse(constant: str) -> None:
    raise ValueError(f"{constant} is not a number")

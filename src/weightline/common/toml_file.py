"""TOML files that people write by hand, whose mistakes are named by line."""

import json
import re
import tomllib
from collections.abc import Iterator, Sequence
from functools import cached_property
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from weightline.common.syntax import slip_in_toml
from weightline.records.reasons import Code, WeightlineError

T = TypeVar("T")
Keys = tuple[str, ...]

_KEY_IN_ERROR = re.compile(r"at `\$\.(\w+)|unknown field `([^`]*)`$")


class TomlFile:
    def __init__(self, path: Path | str, what: str, content: bytes | None = None) -> None:
        self._path = path
        try:
            content = Path(path).read_bytes() if content is None else content
            self.text = content.decode(json.detect_encoding(content))
            self.document = tomllib.loads(self.text)
        except OSError as error:
            message = f"cannot read the {what} {path}: {error.strerror}"
            raise WeightlineError(Code.BAD_REQUEST, message) from None
        except UnicodeDecodeError as error:
            line = error.object.count(b"\n", 0, error.start) + 1
            raise WeightlineError(Code.BAD_REQUEST, f"{path}, line {line}: this is not UTF-8 text") from None
        except (ValueError, RecursionError) as error:
            cause = str(error).replace("end of document", f"line {len(self.text.splitlines())}, the last")
            message = f"{path} is not a valid {what}: {cause}{slip_in_toml(self.text, error)}"
            raise WeightlineError(Code.BAD_REQUEST, message) from None

    def convert(self, keys: Sequence[str], kind: type[T]) -> T:
        """Checks the table that the keys lead to."""
        try:
            return msgspec.convert(_under(self.document, keys), kind)
        except msgspec.ValidationError as error:
            if found := _KEY_IN_ERROR.search(str(error)):
                keys = [*keys, found[1] or found[2]]
            raise self.mistake(keys, str(error).partition(" - at `$")[0]) from None

    def mistake(self, keys: Sequence[str], problem: str) -> WeightlineError:
        line = self.lines.get(tuple(keys), len(self.text.splitlines()))
        return WeightlineError(Code.BAD_REQUEST, f"{self._path}, line {line}: {'.'.join(keys)}: {problem}")

    @cached_property
    def lines(self) -> dict[Keys, int]:
        """Where each key is. tomllib keeps no positions, so it is given one statement at a time."""
        found: dict[Keys, int] = {}
        table: Keys = ()
        statement = ""
        for number, line in enumerate(self.text.split("\n"), 1):
            statement += f"{line}\n"
            try:
                parsed = tomllib.loads(statement)
            except ValueError:
                continue
            is_heading = statement.lstrip().startswith("[")
            for place in _places(parsed, () if is_heading else table):
                found.setdefault(place, number + 1 - statement.count("\n"))
                table = place if is_heading else table
            statement = ""
        return found


def _places(table: dict[str, Any], parent: Keys) -> Iterator[Keys]:
    for key, value in table.items():
        yield (*parent, key)
        yield from _places(value, (*parent, key)) if isinstance(value, dict) else ()


def _under(table: Any, keys: Sequence[str]) -> Any:
    for key in keys:
        table = table.get(key) if isinstance(table, dict) else None
    return table

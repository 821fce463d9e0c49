"""Reads and writes the TOML file of `apply` and `export`. Its fields are those of the API's requests."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from difflib import get_close_matches
from typing import Any

import msgspec
import tomli_w
from msgspec import UNSET
from msgspec.structs import FieldInfo, fields

from weightline.common.toml_file import TomlFile
from weightline.records import names
from weightline.records.attachment_views import AttachmentBody
from weightline.records.reasons import PASSING, Code, WeightlineError
from weightline.records.retention import RetentionBody
from weightline.records.teams import TeamBody
from weightline.records.views import DeploymentBody, DeploymentView, WarmBody

Place = tuple[str, ...]
"""The keys that lead to a table or a value, such as `("deployments", "chat", "attachments", "sql")`."""
Fields = dict[str, Any]

FIRST_LINE = "# Written by `weightline export`. Without the line that marks its end, it counts as cut short."
LAST_LINE = "# End of the export."
_MOST_MISTAKES = 10


def _fields_of(body: type[msgspec.Struct], *of_the_call: str) -> dict[str, FieldInfo]:
    return {each.encode_name: each for each in fields(body) if each.name not in of_the_call}


FIELDS = {
    "teams": _fields_of(TeamBody),
    "deployments": _fields_of(DeploymentBody, "key"),
    "attachments": _fields_of(AttachmentBody),
    "keep": _fields_of(WarmBody, "keep"),
    "retain": _fields_of(RetentionBody, "dry_run"),
}
_SHOWN = _fields_of(DeploymentView)
SECTIONS = [kind for kind in FIELDS if kind != "attachments"]
_NAME_CHECKS: dict[str, Callable[[str], None]] = {
    "teams": lambda name: names.check_name("team", name),
    "deployments": names.check_deployment,
    "attachments": names.check_attachment,
    "keep": names.check_version,
    "retain": names.check_model,
}


def without_defaults(kind: str, values: Mapping[str, Any]) -> Fields:
    """In the one form in which a file's entry and a reply can be compared."""
    found = {}
    for name, field in FIELDS[kind].items():
        value = values.get(name)
        if isinstance(value, dict):
            value = {key: str(each) for key, each in sorted(value.items())} or None
        is_no_time = value == 0 and isinstance(value, float) and field.default is None
        is_shown_as_unset = kind == "deployments" and field.default is UNSET and value == _SHOWN[name].default
        if value not in (None, field.default) and not (is_no_time or is_shown_as_unset):
            found[name] = value
    return found


class FleetFile:
    """`entries` has each table's fields, without those that are at their defaults."""

    def __init__(self, name: str, content: bytes | None = None) -> None:
        self.name = name
        self.entries: dict[Place, Fields] = {}
        self._mistakes: list[tuple[Place, WeightlineError]] = []
        self._toml = TomlFile(name, "TOML file", content)
        text, tables = self._toml.text, self._toml.document
        if not tables:
            raise _bad(f"{name} is empty; it needs a table such as [deployments.NAME]")
        if FIRST_LINE in text and LAST_LINE not in text:
            raise _bad(f"{name} was cut short at line {len(text.splitlines())}: it lacks {LAST_LINE!r}")
        self.sections = set(tables)
        for kind, table in tables.items():
            with self.checking(kind):
                _require_known(kind, SECTIONS, None)
                self._read_entries((kind,), table)
        self.raise_mistakes()

    def _read_entries(self, parent: Place, table: object) -> None:
        kind = parent[-1]
        for name, given in _table(table).items():
            with self.checking(*parent, name):
                self._read_entry(kind, (*parent, name), dict(_table(given)))

    def _read_entry(self, kind: str, place: Place, given: Fields) -> None:
        known, mistakes, values = FIELDS[kind], len(self._mistakes), {}
        nested = ["attachments"] * (kind == "deployments")
        for name, value in given.items():
            with self.checking(*place, name):
                _require_known(name, [*known, *nested], value)
                if name in nested:
                    self._read_entries((*place, name), value)
                else:
                    values[name] = msgspec.convert(value, known[name].type)
        _NAME_CHECKS[kind](place[-1])
        lacking = [name for name, field in known.items() if field.required and name not in given]
        if (lacking := [name for name in lacking if name != "replicas"]) and len(self._mistakes) == mistakes:
            raise _bad(f"it needs `{lacking[0]}`")
        self.entries[place] = without_defaults(kind, values)

    @contextmanager
    def checking(self, *place: str) -> Iterator[None]:
        """Notes a refusal as a mistake at that place, and goes on after the block."""
        try:
            yield
        except msgspec.ValidationError as error:
            self._mistakes.append((place, _bad(str(error).replace(" | null", "").replace("object", "table"))))
        except WeightlineError as error:
            if error.reason.code in PASSING:
                raise
            self._mistakes.append((place, error))

    @contextmanager
    def naming(self, place: Place) -> Iterator[None]:
        try:
            yield
        except WeightlineError as error:
            message = f"{self.where(place)}: {error}"
            raise WeightlineError(error.reason.code, message, error.reason.cause) from None

    def raise_mistakes(self) -> None:
        if self._mistakes:
            shown = [f"{self.where(place)}: {error}" for place, error in self._mistakes[:_MOST_MISTAKES]]
            more = [f"{left} more"] if (left := len(self._mistakes) - len(shown)) else []
            reason = self._mistakes[0][1].reason
            raise WeightlineError(
                reason.code, "; ".join([*shown, *more, "nothing was changed"]), reason.cause
            )

    def where(self, place: Place) -> str:
        line = self._toml.lines.get(place)
        return f"{self.name}, line {line}, {dotted(place)}" if line else dotted(place)


def as_text(entries: Mapping[Place, Fields]) -> str:
    """Each section has its heading even if it is empty, so that `--prune` covers it."""
    lines = [FIRST_LINE]
    for section in SECTIONS:
        lines += ["", f"[{section}]"]
        for place in sorted(place for place in entries if place[0] == section):
            lines += ["", f"[{dotted(place)}]", *map(_pair, entries[place].items())]
    return "\n".join([*lines, "", LAST_LINE, ""])


def dotted(place: Place) -> str:
    return ".".join(tomli_w.dumps({key: 0}).removesuffix(" = 0\n") for key in place)


def written(value: object) -> str:
    """As TOML. tomli_w would give a table a heading of its own."""
    if isinstance(value, dict):
        return f"{{ {', '.join(map(_pair, value.items()))} }}"
    return tomli_w.dumps({"v": value})[len("v = ") : -1]


def _pair(item: tuple[str, object]) -> str:
    return f"{dotted(item[:1])} = {written(item[1])}"


def _table(value: object) -> Fields:
    if not isinstance(value, dict):
        raise _bad("this must be a table, such as [deployments.NAME]")
    return value


def _require_known(name: str, known: Iterable[str], value: object) -> None:
    if name not in (known := list(known)):
        near = get_close_matches(name, known, n=1)
        quotes = "put a name that has a dot in quotes, or " * isinstance(value, dict)
        advice = f"did you mean `{near[0]}`?" if near else f"{quotes}use one of {', '.join(known)}"
        raise _bad(f"this is unknown; {advice}")


def _bad(message: str) -> WeightlineError:
    return WeightlineError(Code.BAD_REQUEST, message)

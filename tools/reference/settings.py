"""The configuration files, from the classes into which they are read. The page begins with settings.md.in."""

import json
from collections.abc import Iterator
from pathlib import Path

from msgspec import NODEFAULT, inspect

from tools.reference.text import anchor, code, field_docs, prose, size, table
from weightline.client import ClusterFile
from weightline.common import config

_HEADINGS: dict[type, str] = {
    config.ControllerConfig: "Controller",
    config.AgentConfig: "Agent",
    config.OriginConfig: "Origin",
    config.MemberConfig: "Member",
    config.OriginAccess: "Origin access",
    config.Tokens: "Tokens",
    ClusterFile: "The cluster file",
}
_PLAIN = {inspect.StrType: "text", inspect.IntType: "integer", inspect.BoolType: "boolean"}


def blocks() -> Iterator[str]:
    yield Path(__file__).with_name("settings.md.in").read_text(encoding="utf-8").strip()
    for kind, heading in _HEADINGS.items():
        described, docs = inspect.type_info(kind), field_docs(kind)
        assert isinstance(described, inspect.StructType)
        rows = [
            (f"`{each.name}`", _kind(each.name, each.type), _default(each), docs.get(each.name, ""))
            for each in described.fields
        ]
        yield from (f"## {heading}", prose(kind.__doc__), table(("Key", "Kind", "Default", "Meaning"), rows))


def _kind(key: str, kind: inspect.Type) -> str:
    match kind:
        case inspect.Metadata(extra={"kind": name}):
            return "rate" if key.endswith("_per_s") else str(name)
        case inspect.UnionType(types=choices):
            return " or ".join(_kind(key, each) for each in choices if not isinstance(each, inspect.NoneType))
        case inspect.VarTupleType(item_type=item):
            return f"list of {_kind(key, item)}"
        case inspect.DictType():
            return "table"
        case inspect.StructType(cls=nested):
            return f"[{_HEADINGS[nested].lower()}]({anchor(_HEADINGS[nested])})"
        case inspect.LiteralType(values=values):
            return code(values)
    return _PLAIN.get(type(kind), "number")


def _default(field: inspect.Field) -> str:
    if field.required:
        return "Required"
    if field.default in (None, (), NODEFAULT):
        return ""
    if _kind(field.name, field.type) == "size":
        return size(field.default)
    return json.dumps(field.default).removesuffix(".0")

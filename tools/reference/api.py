"""The HTTP API, from the OpenAPI document that controllers serve, and the docstrings of its fields."""

import json
from collections.abc import Iterator
from typing import Any, get_args, get_origin

from msgspec import Struct, structs

from tools.reference.text import anchor, code, field_docs, prose, table
from weightline.controller.api.openapi import Schema, describe
from weightline.controller.api.server import ROUTES

_INTRODUCTION = """\
# HTTP API

These are all the calls, and the objects that they take and give. Read the [conventions](api-conventions.md)
first, for tokens, retries, paging and streams. Every call also takes `site`, and every call that gives a page
also takes `limit` and `cursor`. `GET /v1/openapi.json` gives the same as an OpenAPI document."""
_EVERYWHERE = ("site", "limit", "cursor")
_SUBJECTS = {
    "stops": "starts",
    "estimates": "starts",
    "events": "starts",
    "joining": "fleet",
    "tokens": "teams",
    "changes": "teams",
    "server": "this document",
}
"""By module. Any other module's calls stand under its own name."""


def blocks() -> Iterator[str]:
    document = describe(ROUTES)
    objects = _Objects(document["components"]["schemas"])
    subjects: dict[str, list[str]] = {}
    for route in ROUTES:
        # The console's calls may change in any release.
        if not route.path.startswith("/v1/console"):
            module = route.handler.__module__.rpartition(".")[2]
            operation = document["paths"][route.path][route.method.lower()]
            subjects.setdefault(_SUBJECTS.get(module, module).capitalize(), []).extend(
                [f"### {route.method} {route.path}", *_call(operation, route.takes.get("query"), objects)]
            )
    objects.type_of(document["components"]["responses"]["400"]["content"]["application/json"]["schema"])
    subjects["Objects"] = list(objects.blocks())
    yield _INTRODUCTION
    yield ", ".join(f"[{subject}]({anchor(subject)})" for subject in subjects)
    for subject, its_blocks in subjects.items():
        yield from (f"## {subject}", *its_blocks)


def _call(operation: Schema, query: type | None, objects: "_Objects") -> Iterator[str]:
    about, _, roles = operation["description"].rpartition("\n\nTokens: ")
    yield prose(about)
    facts = [f"Roles: {code(roles.rstrip('.').split(', '))}."]
    if body := operation.get("requestBody"):
        facts.append(f"Body: {objects.type_of(body['content']['application/json']['schema'])}.")
    ((media, reply),) = operation["responses"]["200"]["content"].items()
    facts.append(f"Reply: {objects.type_of(reply['schema']) if media.endswith('/json') else code([media])}.")
    parameters = operation["parameters"]
    facts += [f"It takes the header `{each['name']}`." for each in parameters if each["in"] == "header"]
    yield " ".join(facts)
    asked = {
        p["name"]: p["schema"] for p in parameters if p["in"] == "query" and p["name"] not in _EVERYWHERE
    }
    if query:
        yield objects.fields("Parameter", {"properties": asked}, query)


class _Objects:
    """Puts schemas into words, and then describes each object that it has had to name."""

    def __init__(self, schemas: dict[str, Schema]) -> None:
        self._schemas = schemas
        self._named: dict[str, Schema] = {}
        self._classes: dict[str, type] = {}
        for route in ROUTES:
            self._find_classes(route.gives, route.takes.get("body"))

    def _find_classes(self, *hints: Any) -> None:
        for hint in hints:
            kind = get_origin(hint) or hint
            if isinstance(kind, type) and issubclass(kind, Struct) and kind not in self._classes.values():
                self._classes[kind.__name__] = kind
                self._find_classes(*(field.type for field in structs.fields(kind)))
            self._find_classes(*get_args(hint))

    def type_of(self, schema: Schema) -> str:
        match schema:
            case {"$ref": reference}:
                return self._link(reference.rpartition("/")[2])
            case {"anyOf": choices}:
                # The order of a union's members depends on which equal union Python made first.
                return " or ".join(
                    sorted(map(self.type_of, choices), key=lambda each: (each == "null", each))
                )
            case {"enum": values}:
                return code(values)
            case {"items": item}:
                return f"list of {self.type_of(item)}"
            case {"additionalProperties": dict(value)}:
                return ("map of ({})" if "anyOf" in value else "map of {}").format(self.type_of(value))
            case {"type": kind, "minimum": least, "maximum": most} if most < 10**9:
                return f"{kind} from {least:,.0f} to {most:,.0f}"
        return str(schema.get("type", "anything"))

    def _link(self, name: str) -> str:
        schema = self._schemas[name]
        if "enum" in schema:
            return self.type_of(schema)
        if name.startswith("Page_"):
            lists = {field: {"type": "list"} for field in ("items", "unconfirmed")}
            self._named["Page"] = schema | {"properties": schema["properties"] | lists}
            return f"[Page](#page) of {self.type_of(schema['properties']['items']['items'])}"
        self._named[name] = schema
        return f"[{name}]({anchor(name)})"

    def fields(self, heading: str, schema: Schema, kind: type | None) -> str:
        docs = field_docs(kind) if kind else {}
        names = {field.encode_name: field.name for field in structs.fields(kind)} if kind else {}
        is_request = heading == "Parameter" or schema.get("additionalProperties") is False
        rows = []
        for name, field in schema["properties"].items():
            if field.get("readOnly"):
                continue
            meaning = docs.get(names.get(name, name)) or field.get("description", "")
            if is_request and name in schema.get("required", ()):
                meaning += " Required."
            elif is_request and field.get("default"):
                meaning += f" Default: {json.dumps(field['default'])}."
            rows.append((f"`{name}`", self.type_of(field), meaning))
        return table((heading, "Type", "Meaning"), rows)

    def blocks(self) -> Iterator[str]:
        tables: dict[str, str] = {}
        while waiting := self._named.keys() - tables.keys():
            tables |= {n: self.fields("Field", self._named[n], self._classes.get(n)) for n in sorted(waiting)}
        for name in sorted(tables):
            yield from (f"### {name}", prose(self._named[name].get("description")), tables[name])

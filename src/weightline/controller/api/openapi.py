"""The OpenAPI document, made from the same declarations that serve the calls."""

import re
from collections.abc import Sequence
from importlib.metadata import version
from typing import Any

import msgspec

from weightline.controller.api.across.merging import can_merge
from weightline.controller.api.errors import STATUSES
from weightline.controller.api.inputs import MAX_KEY_LENGTH, SITE
from weightline.controller.api.routes import Route
from weightline.records.views import Failure

Schema = dict[str, Any]


def describe(routes: Sequence[Route]) -> Schema:
    kinds = dict.fromkeys(
        [
            Failure,
            *(route.gives for route in routes if route.content_type == "application/json"),
            *(route.takes[part] for route in routes for part in ("body", "query") if part in route.takes),
        ]
    )
    schemas, components = msgspec.json.schema_components(kinds, ref_template="#/components/schemas/{name}")
    schema_of = dict(zip(kinds, schemas, strict=True))
    paths: dict[str, Schema] = {}
    for route in routes:
        paths.setdefault(route.path, {})[route.method.lower()] = _operation(route, schema_of, components)
    return {
        "openapi": "3.1.0",
        "info": {"title": "Weightline", "version": version("weightline")},
        "paths": paths,
        "security": [{"token": []}],
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
            "responses": {
                str(status): {"description": ", ".join(codes), "content": _json(schema_of[Failure])}
                for status, codes in STATUSES.items()
            },
        },
    }


def _operation(route: Route, schema_of: dict[Any, Schema], components: Schema) -> Schema:
    parameters = [
        {"name": name, "in": "path", "required": True, "schema": {"type": "string", "minLength": 1}}
        for name in re.findall(r"\{(\w+)\}", route.path)
    ]
    if query := route.takes.get("query"):
        for name, schema in components[query.__name__]["properties"].items():
            # A parameter is left out rather than null.
            schema = schema.get("anyOf", [schema])[0]
            parameters.append({"name": name, "in": "query", "allowEmptyValue": True, "schema": schema})
    about_site = "The site that is to answer" + (", or `all`." if can_merge(route) else ".")
    parameters.append(
        {
            "name": SITE,
            "in": "query",
            "allowEmptyValue": True,
            "description": about_site,
            "schema": {"type": "string"},
        }
    )
    if "key" in route.takes:
        schema = {"type": "string", "maxLength": MAX_KEY_LENGTH}
        parameters.append({"name": "Idempotency-Key", "in": "header", "schema": schema})
    reply = {route.content_type: {"schema": schema_of.get(route.gives, {"type": "string"})}}
    operation = {
        "operationId": route.handler.__name__,
        "summary": route.description.partition("\n")[0],
        "description": f"{route.description}\n\nTokens: {', '.join(route.accepted)}.",
        "parameters": parameters,
        "responses": {
            "200": {"description": "Done.", "content": reply},
            **{str(status): {"$ref": f"#/components/responses/{status}"} for status in STATUSES},
        },
    }
    if body := route.takes.get("body"):
        operation["requestBody"] = {"required": True, "content": _json(schema_of[body])}
    return operation


def _json(schema: Schema) -> Schema:
    return {"application/json": {"schema": schema}}

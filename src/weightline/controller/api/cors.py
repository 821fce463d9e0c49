"""Lets a console that one controller served read from the others, for when its own is away."""

from aiohttp import web

from weightline.controller.core import Core


def controller_origins(core: Core) -> list[str]:
    """The controllers' URLs in the form of a browser's `Origin` header."""
    return [member.api.lower().rstrip("/").removesuffix(":443") for member in core.catalog.members]


def is_from_console(core: Core, request: web.Request) -> bool:
    origin = request.headers.get("Origin")
    return origin is not None and origin in controller_origins(core)


async def add_headers(core: Core, request: web.Request, response: web.StreamResponse) -> None:
    if request.method in ("GET", "OPTIONS") and is_from_console(core, request):
        response.headers["Access-Control-Allow-Origin"] = request.headers["Origin"]
        response.headers["Access-Control-Allow-Headers"] = "Authorization"
        response.headers["Access-Control-Max-Age"] = "600"

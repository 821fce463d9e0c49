"""The read-only web console: static files, which draw what `GET /v1/console` returns."""

from importlib.resources import files
from pathlib import PurePath
from typing import TYPE_CHECKING

from aiohttp import web
from aiohttp.typedefs import Handler

if TYPE_CHECKING:
    from weightline.controller.core import Core

_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}
_HEADERS = {
    # With Trusted Types and no policy, the browser refuses to parse any string as markup.
    "Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
    "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


def routes(core: "Core") -> list[web.RouteDef]:
    """Read once, so that a running controller's pages match its API while an upgrade is being installed."""
    pages = {
        file.name: _page(file.read_bytes(), _TYPES[suffix])
        for file in (files(__name__) / "static").iterdir()
        if (suffix := PurePath(file.name).suffix) in _TYPES
    }
    return [web.get(path, pages["index.html"]) for path in ("/", "/console", "/console/")] + [
        web.get(f"/console/{name}", page) for name, page in pages.items()
    ]


def _page(body: bytes, content_type: str) -> Handler:
    async def answer(request: web.Request) -> web.Response:
        return web.Response(body=body, content_type=content_type, charset="utf-8", headers=_HEADERS)

    return answer

"""The read-only web console: static files, which draw what `GET /v1/console` returns."""

from importlib.resources import files
from pathlib import PurePath

from aiohttp import web
from aiohttp.typedefs import Handler

from weightline.controller.api.cors import controller_origins
from weightline.controller.core import Core

_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}
# With Trusted Types and no policy, the browser refuses to parse any string as markup.
_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'; "
    "connect-src 'self'"
)
_HEADERS = {
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


def routes(core: Core) -> list[web.RouteDef]:
    """Read once, so that a running controller's pages match its API while an upgrade is being installed."""
    pages = {
        file.name: _page(core, file.read_bytes(), _TYPES[suffix])
        for file in (files(__name__) / "static").iterdir()
        if (suffix := PurePath(file.name).suffix) in _TYPES
    }
    # Its links are relative, so that a proxy may serve it under any path.
    index = (files(__name__) / "static/index.html").read_bytes()
    from_above = _page(core, index.replace(b'"./', b'"console/'), _TYPES[".html"])
    return [
        web.get("/", from_above),
        web.get("/console", from_above),
        web.get("/console/", pages["index.html"]),
    ] + [web.get(f"/console/{name}", page) for name, page in pages.items()]


def _page(core: Core, body: bytes, content_type: str) -> Handler:
    async def answer(request: web.Request) -> web.Response:
        headers = _HEADERS | {"Content-Security-Policy": " ".join([_POLICY, *controller_origins(core)])}
        return web.Response(body=body, content_type=content_type, charset="utf-8", headers=headers)

    return answer

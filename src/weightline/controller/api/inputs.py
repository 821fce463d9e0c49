"""Reads a handler's arguments from a request, or says what is wrong with it."""

import re
import zlib
from difflib import get_close_matches
from typing import Any, TypeVar

import msgspec
from aiohttp import web
from aiohttp.http_exceptions import HttpProcessingError

from weightline.controller.api.routes import Route
from weightline.records.base import OpenEnum
from weightline.records.limits import MAX_REQUEST_BYTES
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError

B = TypeVar("B", bound=msgspec.Struct)

_BOUNDS = {">=": "at least", ">": "above", "<=": "at most", "<": "below"}
MAX_KEY_LENGTH = 256
SITE, ALL_SITES = "site", "all"
_EITHER_HEADER = 32 + zlib.MAX_WBITS
_CONDITIONS = ("If-Match", "If-None-Match", "If-Unmodified-Since")
_NO_FIELDS = re.compile(rb"\s*+(\{\s*+\}|null)?\s*+")


def check_conditions(route: Route, request: web.Request) -> None:
    """A write must not go ahead under a condition that it would not test."""
    for header in _CONDITIONS if route.method != "GET" else ():
        if header in request.headers and not (header == "If-Match" and "if_match" in route.takes):
            raise WeightlineError(Code.BAD_REQUEST, f"{route.method} {route.path} does not honour {header}")


async def read_arguments(route: Route, request: web.Request) -> dict[str, Any]:
    arguments: dict[str, Any] = dict(request.match_info)
    if not all(value.isprintable() for value in (*arguments.values(), *request.query.values())):
        raise WeightlineError(Code.BAD_REQUEST, "the URL holds characters that no name has")
    if "query" in route.takes:
        arguments["query"] = read_query(request, route.takes["query"])
    elif request.query.keys() - {SITE}:
        raise WeightlineError(Code.BAD_REQUEST, f"{route.method} {route.path} takes no query parameters")
    if "body" in route.takes:
        arguments["body"] = await read_body(request, route.takes["body"])
    elif "upload" in route.takes:
        arguments["upload"] = request.content
    elif request.body_exists and not _NO_FIELDS.fullmatch(await _text_of(request, MAX_REQUEST_BYTES)):
        raise _takes_no_body(route)
    if "if_match" in route.takes:
        arguments["if_match"] = _if_match(request)
    if "key" in route.takes:
        arguments["key"] = key = request.headers.get("Idempotency-Key") or None
        if key and not (len(key) <= MAX_KEY_LENGTH and key.isprintable()):
            message = f"Idempotency-Key must be at most {MAX_KEY_LENGTH} printable characters"
            raise WeightlineError(Code.BAD_REQUEST, message)
    if "request" in route.takes:
        arguments["request"] = request
    return arguments


def read_site(request: web.Request) -> str | None:
    """The parameter that every call takes."""
    if len(sites := request.query.getall(SITE, ())) > 1:
        raise WeightlineError(Code.BAD_REQUEST, "`site` is given twice")
    return sites[0] or None if sites else None


def read_query(request: web.Request, kind: type[msgspec.Struct]) -> Any:
    given = {
        name: value for name, value in request.query.items() if value or name not in kind.__struct_fields__
    }
    given.pop(SITE, None)
    if len(set(request.query)) < len(request.query):
        raise WeightlineError(Code.BAD_REQUEST, "a query parameter is given twice")
    try:
        query = msgspec.convert(given, kind, strict=False)
    except msgspec.ValidationError as error:
        raise _invalid("query", error, kind) from None
    if nulls := [name for name in given if getattr(query, name) is None]:
        raise WeightlineError(Code.BAD_REQUEST, f"`{nulls[0]}` cannot be null; leave it out instead")
    for name in given:
        if isinstance(value := getattr(query, name), OpenEnum) and value not in (known := list(type(value))):
            message = f"bad query: `{name}` cannot be {shown(value)}; use {', '.join(known)}"
            raise WeightlineError(Code.BAD_REQUEST, message)
    return _if_sendable(query)


def _if_sendable(given: B) -> B:
    """JSON has numbers of any size, but the messages between nodes do not."""
    try:
        msgspec.msgpack.encode(given)
    except OverflowError:
        raise WeightlineError(Code.BAD_REQUEST, "a number in this call does not fit in 64 bits") from None
    return given


def _if_match(request: web.Request) -> tuple[str, ...] | None:
    """The header's tags, whether or not they are quoted. A proxy that compresses marks them as weak."""
    if "If-Match" not in request.headers:
        return None
    tags = ",".join(request.headers.getall("If-Match")).split(",")
    return tuple(tag.strip().removeprefix("W/").strip('"') for tag in tags if tag.isascii())


def _takes_no_body(route: Route) -> WeightlineError:
    parts = [f"{route.method} {route.path} takes no body"]
    if query := route.takes.get("query"):
        parts.append(f"its query takes {', '.join(query.__struct_encode_fields__)}")
    if "key" in route.takes:
        parts.append("a key goes in the header Idempotency-Key")
    return WeightlineError(Code.BAD_REQUEST, "; ".join(parts))


async def read_body(request: web.Request, kind: type[B], most_bytes: int = MAX_REQUEST_BYTES) -> B:
    try:
        return _if_sendable(msgspec.json.decode(await _text_of(request, most_bytes), type=kind))
    except msgspec.ValidationError as error:
        raise _invalid("body", error, kind) from None
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise WeightlineError(Code.BAD_REQUEST, f"the body is not valid JSON: {error}") from None


async def _text_of(request: web.Request, most_bytes: int) -> bytes | bytearray:
    try:
        return await unpacked(request, most_bytes)
    except (zlib.error, web.RequestPayloadError) as error:
        raise WeightlineError(Code.BAD_REQUEST, f"the body is not valid JSON: {error}") from None
    except HttpProcessingError:
        raise WeightlineError(Code.BAD_REQUEST, "the body's chunks are not valid HTTP") from None


async def unpacked(request: web.Request, most_bytes: int) -> bytes | bytearray:
    def check_size(size: int) -> None:
        if size > most_bytes:
            raise WeightlineError(Code.TOO_LARGE, f"the body is over {most_bytes:,} bytes")

    check_size(request.content_length or 0)
    body = bytearray()
    async for block in request.content.iter_any():
        body += block
        check_size(len(body))
    if request.headers.get("Content-Encoding", "").lower() not in ("gzip", "deflate"):
        return body
    unpacked = zlib.decompressobj(_EITHER_HEADER).decompress(body, most_bytes + 1)
    check_size(len(unpacked))
    return unpacked


def _invalid(part: str, error: msgspec.ValidationError, kind: type[msgspec.Struct]) -> WeightlineError:
    message = str(error)[:500].replace("`$.", "`")
    if unknown := re.fullmatch(r"Object contains unknown field `(.*)`", message, re.S):
        known = kind.__struct_encode_fields__
        near = get_close_matches(unknown[1], known, n=1)
        fix = f"did you mean `{near[0]}`?" if near else f"it takes {', '.join(known)}"
        return WeightlineError(
            Code.BAD_REQUEST, f"the {part} has the unknown field {shown(unknown[1])}; {fix}"
        )
    if bound := re.fullmatch(r"Expected `\w+` ([<>]=?) (\S+?)(?:\.0)? - at (`.*`)", message):
        return WeightlineError(Code.BAD_REQUEST, f"{bound[3]} must be {_BOUNDS[bound[1]]} {bound[2]}")
    return WeightlineError(Code.BAD_REQUEST, f"bad {part}: {message}")

"""Files behind HTTP: one URL, or the files of a hub or a registry."""

import asyncio
import re
import ssl
import time
from collections.abc import AsyncGenerator, Mapping
from contextlib import aclosing, suppress
from email.message import Message
from email.utils import collapse_rfc2231_value, parsedate_to_datetime
from functools import partial
from urllib.parse import unquote, urlsplit

import aiohttp
from yarl import URL

from weightline.common.chunks import Buffer
from weightline.origin.proxies import is_local
from weightline.publish.sources import streaming
from weightline.publish.sources.base import Source, SourceFile, bad_file, changed, check_encoding
from weightline.publish.sources.streaming import ATTEMPTS, BrokeOff, Streams

_PASSING_STATUSES = {408, 425, 429, 500, 502, 503, 504, 520, 521, 522, 523, 524}
_CONNECTION_ERRORS = (aiohttp.ClientConnectionError, aiohttp.ClientPayloadError, TimeoutError)
_CONNECT_S = 20.0
"""Includes the look-up of the name, which takes up to 10 s while a name server is down."""
_ANSWER_S = 30.0
_MOST_TIMEOUTS = 3
_MAX_DOCUMENT_BYTES = 16 * 1024 * 1024
_ERROR_BYTES = 1024


class Web(Source):
    """A source behind HTTP. It reads each file in one stream, and resumes that where it broke."""

    most_bytes_a_request = 10**10
    """CloudFront, and so the hub, sends no reply of over 50 GB."""

    def __init__(
        self,
        headers: Mapping[str, str],
        as_stored: bool = False,
        *,
        method: str = "GET",
        form: Mapping[str, str] | None = None,
        ca_file: str | None = None,
        proxy: str | None = None,
    ) -> None:
        """With `as_stored`, bytes that come with a Content-Encoding are taken as they come."""
        self._headers = {**headers, "accept-encoding": "identity"}
        self.authorization = self._headers.pop("authorization", None)
        self._as_stored = as_stored
        self._method, self._form = method, form
        self._streams = Streams()
        if tls := ca_file is not None and ssl.create_default_context():
            tls.load_verify_locations(ca_file)
        self._session = aiohttp.ClientSession(
            timeout=aiohttp.ClientTimeout(sock_connect=_CONNECT_S),
            connector=aiohttp.TCPConnector(limit=0, ssl=tls or True),
            proxy=proxy,
            auto_decompress=False,
            requote_redirect_url=False,
            trust_env=True,
            read_bufsize=1024 * 1024,
        )

    async def files(self) -> list[SourceFile]:
        raise NotImplementedError

    def url_of(self, file: SourceFile) -> str:
        raise NotImplementedError

    def check_reply(self, file: SourceFile, reply: aiohttp.ClientResponse, resumed: bool) -> None:
        """Raises unless the reply is of the file as it was listed."""

    def pause_asked_s(self, headers: Mapping[str, str]) -> float:
        asked = headers.get("retry-after", "")
        with suppress(ValueError):
            return (
                float(asked) if asked.isdecimal() else parsedate_to_datetime(asked).timestamp() - time.time()
            )
        return 0.0

    def explain(self, status: int, headers: Mapping[str, str], body: str) -> str:
        """Why a request was refused."""
        if status == 429:
            return "the server's rate limit was reached (429); try again later"
        proxy = status == 407 or any(name in headers for name in ("x-squid-error", "proxy-status"))
        return f"{'a proxy' if proxy else 'the server'} answered {status}"

    async def log_in(self, reply: aiohttp.ClientResponse) -> bool:
        """Called on a 401. Returns whether there is a new `authorization` to try."""
        return False

    async def read(self, file: SourceFile, start: int, end: int) -> Buffer:
        return b"".join([piece async for piece in self._stream(file, start, end)])

    async def parts(self, file: SourceFile, part_bytes: int, ahead: int) -> AsyncGenerator[Buffer]:
        part = bytearray()
        async with aclosing(self._stream(file, 0, file.bytes)) as pieces:
            async for piece in pieces:
                part += piece
                while len(part) >= part_bytes:
                    yield memoryview(part)[:part_bytes]
                    part = part[part_bytes:]
        if part:
            yield part

    def _stream(self, file: SourceFile, start: int, end: int) -> AsyncGenerator[Buffer]:
        return self._streams.read(file.path, partial(self._open, file, start, end), start, end)

    async def _open(self, file: SourceFile, start: int, end: int, at: int) -> AsyncGenerator[Buffer | None]:
        stop = min(end, at + self.most_bytes_a_request)
        async with await self.request(file.path, self.url_of(file), f"bytes={at}-{stop - 1}") as reply:
            self.check_encoding(file.path, reply)
            self.check_reply(file, reply, resumed=(at - start) % self.most_bytes_a_request > 0)
            # A server may ignore the range and send the whole file.
            position, size = extent_of(reply)
            if position > at or size not in (None, file.bytes):
                raise changed(file.path)
            try:
                while position < at:
                    async with asyncio.timeout(_ANSWER_S):
                        position += len(await reply.content.readexactly(min(at - position, 1024 * 1024)))
                yield None
                while position < end and (piece := await reply.content.readany()):
                    beyond = position + len(piece) - file.bytes
                    if beyond > 0 or (beyond == 0 and await reply.content.read(1)):
                        raise bad_file(file.path, f"came with more than its {file.bytes} bytes; try again")
                    yield piece[: end - position]
                    position += len(piece)
            except (*_CONNECTION_ERRORS, asyncio.IncompleteReadError):
                raise BrokeOff from None

    def check_encoding(self, path: str, reply: aiohttp.ClientResponse) -> None:
        if not self._as_stored:
            check_encoding(path, reply.headers.get("content-encoding"))

    async def document(self, name: str, url: str) -> tuple[bytes, Mapping[str, str]]:
        """A short reply's body and headers."""
        for failures in range(1, _MOST_TIMEOUTS + 1):
            async with await self.request(name, url, None) as reply:
                with suppress(*_CONNECTION_ERRORS):
                    if len(body := await _beginning(reply, _MAX_DOCUMENT_BYTES + 1)) > _MAX_DOCUMENT_BYTES:
                        raise bad_file(name, f"answers with over {_MAX_DOCUMENT_BYTES} bytes")
                    return body, reply.headers
            await streaming.pause(failures)
        raise bad_file(name, "cannot be fetched: the reply keeps breaking off, or is far too slow")

    async def request(
        self, name: str, url: str, span: str | None, also: tuple[int, ...] = ()
    ) -> aiohttp.ClientResponse:
        """A reply with data, never an error page. Messages leave the URL out, as it may be signed."""
        timeouts, logged_in = 0, False
        for failures in range(1, ATTEMPTS + 1):
            asked_s = 0.0
            try:
                async with asyncio.timeout(_ANSWER_S):
                    reply = await self._send(url, span)
            except aiohttp.ClientHttpProxyError as error:
                problem = f"the proxy answered {error.status}; check HTTPS_PROXY and NO_PROXY"
                if error.status not in _PASSING_STATUSES:
                    break
            except aiohttp.ClientSSLError as error:
                raise bad_file(name, f"cannot be fetched: {error}") from None
            except _CONNECTION_ERRORS as error:
                connecting = isinstance(error, aiohttp.ClientConnectorError)
                problem = str(error) if connecting else "the server does not answer"
                if (timeouts := timeouts + isinstance(error, TimeoutError)) == _MOST_TIMEOUTS:
                    break
            except (aiohttp.ClientError, ValueError) as error:
                raise bad_file(name, f"cannot be fetched ({type(error).__name__}); check the URL") from None
            else:
                if reply.status in (200, 206, *also) or (
                    self._method == "DELETE" and reply.status in (204, 404)
                ):
                    return reply
                body = ""
                async with reply:
                    with suppress(*_CONNECTION_ERRORS):
                        body = (await _beginning(reply, _ERROR_BYTES)).decode(errors="replace")
                problem = self.explain(reply.status, reply.headers, body)
                if reply.status == 401 and not logged_in and (logged_in := await self.log_in(reply)):
                    continue
                if reply.status not in _PASSING_STATUSES and "<Code>RequestTimeout<" not in body:
                    break
                asked_s = self.pause_asked_s(reply.headers) if reply.status in (429, 503) else 0.0
            if failures < ATTEMPTS:
                await streaming.pause(failures, max(0.0, asked_s))
        raise bad_file(name, f"cannot be fetched: {problem}")

    async def _send(self, url: str, span: str | None) -> aiohttp.ClientResponse:
        async def authorise(
            request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
        ) -> aiohttp.ClientResponse:
            # Among the other headers it would clash with an entry in ~/.netrc. No other host gets it.
            if self.authorization and request.url.origin() == URL(url).origin():
                request.headers["authorization"] = self.authorization
            if is_local(request.url.host or ""):
                request.update_proxy(None, None, None)
            return await send(request)

        return await self._session.request(
            self._method,
            URL(url.replace(" ", "%20"), encoded=url.isascii()),
            headers={**self._headers, "range": span} if span else self._headers,
            data=self._form,
            middlewares=(authorise,),
        )

    async def close(self) -> None:
        await self._session.close()


class OneUrl(Web):
    """A source that is a single file at a URL."""

    def __init__(self, url: str, saved_as: str | None = None) -> None:
        """`saved_as` is the file's name in a version that is being published again."""
        super().__init__({}, as_stored=saved_as is not None)
        self._url = url
        self._saved_as = saved_as
        self._is_strong = False

    async def files(self) -> list[SourceFile]:
        typed = _last_segment(self._url)
        called = typed or self._url.partition("?")[0].rpartition("@")[2]
        # Not HEAD: a signed URL is good for one method only.
        reply = await self.request(called, self._url, f"bytes=0-{self.most_bytes_a_request - 1}", also=(416,))
        if reply.status == 416 or extent_of(reply)[1] is None:
            # An empty file has no range, and a reply with a range need not state the file's size.
            reply.close()
            reply = await self.request(called, self._url, None)
        async with reply:
            name = typed if typed == self._saved_as else _name_of(reply, typed)
            if not name:
                raise bad_file(called, "names no file, and HTTP has no listings")
            if reply.content_type in ("text/html", "application/xhtml+xml"):
                raise bad_file(name, "is a web page; give the URL that downloads the file")
            self.check_encoding(name, reply)
            if (size := extent_of(reply)[1]) is None or size < 0:
                raise bad_file(name, "comes with no size; download it and publish the file")
            self._is_strong = not reply.headers.get("etag", "W/").startswith("W/")
            return [SourceFile(name, size, _validator(reply))]

    def vouches_for(self, file: SourceFile) -> bool:
        """Only a strong ETag does. A date has whole seconds, and a copy can keep it."""
        return self._is_strong

    def stream(self, file: SourceFile, start: int, end: int) -> AsyncGenerator[Buffer]:
        """A server that ignores ranges sends everything before each one."""
        return self._stream(file, start, end)

    def url_of(self, file: SourceFile) -> str:
        return self._url

    def check_reply(self, file: SourceFile, reply: aiohttp.ClientResponse, resumed: bool) -> None:
        if _validator(reply) != file.token:
            raise changed(file.path)
        if resumed and not file.token:
            raise bad_file(
                file.path,
                "broke off or was too slow, and with no ETag or date it cannot be resumed; publish again",
            )


def extent_of(reply: aiohttp.ClientResponse) -> tuple[int, int | None]:
    """Where in the file the body begins, and the file's size if the reply tells."""
    stated = re.fullmatch(r"(?:bytes )?(\d+)-(\d+)/(?:(\d+)|\*)", reply.headers.get("content-range", ""))
    if stated is None:
        return 0, reply.content_length if reply.status == 200 else -1
    first, last = int(stated[1]), int(stated[2])
    # Some servers send a slice with the status 200, and some repeat the range but send the whole file.
    if reply.status == 200 and reply.content_length not in (None, last + 1 - first):
        return 0, reply.content_length
    return first, int(stated[3]) if stated[3] else None


def _name_of(reply: aiohttp.ClientResponse, typed: str) -> str:
    """The name that the server states, or else the URL's, or that of a redirect if only it has a suffix."""
    stated = Message()
    stated["content-disposition"] = (
        reply.headers.get("content-disposition", "").encode(errors="replace").decode()
    )
    # The encoded form, `filename*`, comes as a tuple, and takes precedence.
    names = [value for key, value in stated.get_params([], "content-disposition") if key == "filename"]
    best = max(names, key=lambda value: isinstance(value, tuple), default="")
    name = collapse_rfc2231_value(best).replace("\\", "/").rpartition("/")[2].strip()
    redirected = _last_segment(str(reply.url))
    return name if name.strip(".") else redirected if "." in redirected and "." not in typed else typed


def _last_segment(url: str) -> str:
    return unquote(urlsplit(url).path.rpartition("/")[2])


async def _beginning(reply: aiohttp.ClientResponse, most_bytes: int) -> bytes:
    try:
        async with asyncio.timeout(_ANSWER_S):
            return await reply.content.readexactly(most_bytes)
    except asyncio.IncompleteReadError as short:
        return short.partial


def _validator(reply: aiohttp.ClientResponse) -> str:
    """What identifies this content.

    `W/` is dropped, since some servers call an ETag weak in one reply and not in another.
    """
    return (reply.headers.get("etag") or reply.headers.get("last-modified", "")).removeprefix("W/")

"""Files behind HTTP: one URL, or the files of a hub."""

import asyncio
import random
import sys
from collections.abc import AsyncGenerator, Mapping
from contextlib import aclosing
from urllib.parse import unquote, urlsplit

import aiohttp
from yarl import URL

from weightline.chunks import Buffer
from weightline.publish.sources.base import Source, SourceFile, bad_file, changed

_ATTEMPTS = 8
"""In a row without a new byte."""
_FIRST_PAUSE_S = 0.1
_LONGEST_PAUSE_S = 330.0
"""The hub counts requests in windows of five minutes."""
_PASSING_STATUSES = {408, 425, 429, 500, 502, 503, 504}
_CONNECTION_ERRORS = (aiohttp.ClientConnectionError, aiohttp.ClientPayloadError, TimeoutError)


class Web(Source):
    """Reads in one stream for each file, and resumes it where it broke."""

    most_bytes_a_request = sys.maxsize

    def __init__(self, headers: Mapping[str, str]) -> None:
        self._headers = {**headers, "accept-encoding": "identity"}
        self._authorization = self._headers.pop("authorization", None)
        self._session = aiohttp.ClientSession(
            timeout=aiohttp.ClientTimeout(sock_connect=10, sock_read=60),
            auto_decompress=False,
            requote_redirect_url=False,
            trust_env=True,
            read_bufsize=1024 * 1024,
        )

    def url_of(self, file: SourceFile) -> str:
        raise NotImplementedError

    def check_reply(self, file: SourceFile, reply: aiohttp.ClientResponse, resumed: bool) -> None:
        """Raises unless the reply is of the file as it was listed."""

    def pause_asked_s(self, reply: aiohttp.ClientResponse) -> float:
        asked = reply.headers.get("retry-after", "")
        return float(asked) if asked.isdecimal() else 0.0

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

    async def _stream(self, file: SourceFile, start: int, end: int) -> AsyncGenerator[bytes]:
        at, failures = start, 0
        while at < end:
            stop = min(end, at + self.most_bytes_a_request)
            async with await self.request(file.path, self.url_of(file), f"bytes={at}-{stop - 1}") as reply:
                self.check_reply(file, reply, resumed=at > start)
                # A server may ignore the range and send the whole file.
                position, size = extent_of(reply)
                if position > at or size not in (None, file.bytes):
                    raise changed(file.path)
                try:
                    while at < end and (piece := await reply.content.readany()):
                        wanted = piece[max(0, at - position) : end - position]
                        position += len(piece)
                        if wanted:
                            at, failures = at + len(wanted), 0
                            yield wanted
                except _CONNECTION_ERRORS:
                    pass
            if at < stop:
                failures += 1
                if failures == _ATTEMPTS:
                    raise bad_file(file.path, f"keeps breaking off after {at} of {file.bytes} bytes")
                await _pause(failures)

    async def request(self, name: str, url: str, span: str | None) -> aiohttp.ClientResponse:
        """A reply with data, never an error page. Messages leave the URL out, as it may be signed."""
        headers = {**self._headers, "range": span} if span else self._headers

        async def authorise(
            request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
        ) -> aiohttp.ClientResponse:
            # Among the other headers it would clash with an entry in ~/.netrc. No other host gets it.
            if self._authorization and request.url.origin() == URL(url).origin():
                request.headers["authorization"] = self._authorization
            return await send(request)

        for failures in range(1, _ATTEMPTS + 1):
            asked_s = 0.0
            try:
                reply = await self._session.get(
                    URL(url.replace(" ", "%20"), encoded=url.isascii()),
                    headers=headers,
                    middlewares=(authorise,),
                )
            except aiohttp.ClientSSLError as error:
                raise bad_file(name, f"cannot be fetched: {error}") from None
            except _CONNECTION_ERRORS as error:
                connecting = isinstance(error, aiohttp.ClientConnectorError)
                problem = str(error) if connecting else "the server does not answer"
            except (aiohttp.ClientError, ValueError) as error:
                raise bad_file(name, f"cannot be fetched ({type(error).__name__}); check the URL") from None
            else:
                if reply.status in (200, 206):
                    return reply
                reply.release()
                problem, asked_s = f"the server answered {reply.status}", self.pause_asked_s(reply)
                if reply.status not in _PASSING_STATUSES:
                    break
            if failures < _ATTEMPTS:
                await _pause(failures, asked_s)
        raise bad_file(name, f"cannot be fetched: {problem}")

    async def close(self) -> None:
        await self._session.close()


class OneUrl(Web):
    def __init__(self, url: str) -> None:
        self._url = url
        self._name = unquote(urlsplit(url).path.rpartition("/")[2])
        if not self._name:
            raise bad_file(
                url.partition("?")[0].rpartition("@")[2], "names no file, and HTTP has no listings"
            )
        super().__init__({})
        self._file: SourceFile | None = None

    async def files(self) -> list[SourceFile]:
        if self._file is None:
            # Not HEAD: a signed URL is good for one method only.
            async with await self.request(self._name, self._url, None) as reply:
                if reply.content_type == "text/html":
                    raise bad_file(self._name, "is a web page; give the URL that downloads the file")
                if reply.content_length is None:
                    raise bad_file(self._name, "comes with no size; download it and publish the file")
                self._file = SourceFile(self._name, reply.content_length, _validator(reply))
        return [self._file]

    def url_of(self, file: SourceFile) -> str:
        return self._url

    def check_reply(self, file: SourceFile, reply: aiohttp.ClientResponse, resumed: bool) -> None:
        if _validator(reply) != file.token:
            raise changed(file.path)
        if resumed and not file.token:
            raise bad_file(
                file.path, "broke off, and with no ETag or date it cannot be resumed; publish again"
            )


def extent_of(reply: aiohttp.ClientResponse) -> tuple[int, int | None]:
    """Where in the file the body begins, and the file's size if the reply tells."""
    if reply.status == 200:
        return 0, reply.content_length
    span, _, size = reply.headers.get("content-range", "").removeprefix("bytes ").partition("/")
    first = span.partition("-")[0]
    return (int(first), int(size) if size.isdecimal() else None) if first.isdecimal() else (0, -1)


def _validator(reply: aiohttp.ClientResponse) -> str:
    return reply.headers.get("etag") or reply.headers.get("last-modified", "")


async def _pause(failures: int, at_least_s: float = 0.0) -> None:
    await asyncio.sleep(
        min(_LONGEST_PAUSE_S, at_least_s + random.uniform(0.5, 1) * _FIRST_PAUSE_S * 2**failures)
    )

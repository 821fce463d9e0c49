"""Sends lightkube's requests with aiohttp.

lightkube's own transport is pure Python, and at 200 Pods a second it took most of a core.
journal/steering-pods.md has the measurements.
"""

from collections.abc import AsyncIterator, Iterator
from contextlib import contextmanager
from ssl import SSLContext

import aiohttp
import httpx2
from lightkube import AsyncClient, KubeConfig
from lightkube.config.client_adapter import verify_cluster
from yarl import URL


def fast_client(config: KubeConfig) -> AsyncClient:
    """Its user must close it."""
    chosen = config.get()
    assert chosen and chosen.user
    tls = verify_cluster(chosen.cluster, chosen.user, chosen.abs_file)
    return AsyncClient(chosen, transport=_Transport(tls))


class _Transport(httpx2.AsyncBaseTransport):
    def __init__(self, tls: SSLContext) -> None:
        self._tls = tls
        self._session: aiohttp.ClientSession | None = None

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        if self._session is None:
            self._session = aiohttp.ClientSession(auto_decompress=False)
        limits = request.extensions["timeout"]
        with _as_httpx_errors():
            reply = await self._session.request(
                request.method,
                URL(str(request.url), encoded=True),
                headers=request.headers.multi_items(),
                data=await request.aread() or None,
                ssl=self._tls,
                timeout=aiohttp.ClientTimeout(connect=limits["connect"], sock_read=limits["read"]),
                allow_redirects=False,
            )
        return httpx2.Response(reply.status, headers=reply.raw_headers, stream=_Body(reply))

    async def aclose(self) -> None:
        if self._session:
            await self._session.close()


class _Body(httpx2.AsyncByteStream):
    def __init__(self, reply: aiohttp.ClientResponse) -> None:
        self._reply = reply

    async def __aiter__(self) -> AsyncIterator[bytes]:
        with _as_httpx_errors():
            async for chunk in self._reply.content.iter_any():
                yield chunk

    async def aclose(self) -> None:
        self._reply.release()


@contextmanager
def _as_httpx_errors() -> Iterator[None]:
    try:
        yield
    except (aiohttp.ClientError, TimeoutError) as error:
        raise httpx2.TransportError(str(error) or type(error).__name__) from error

"""The gate controller's connection to the API server: lightkube, with aiohttp beneath it.

lightkube's own transport is pure Python, and at 200 Pods a second it would take most of a core.
journal/steering-pods.md has the measurements.
"""

from collections.abc import AsyncIterator, Iterator
from contextlib import contextmanager
from functools import cached_property

import aiohttp
import httpx2
from lightkube import AsyncClient, KubeConfig
from lightkube.config.client_adapter import verify_cluster
from lightkube.types import PatchType
from msgspec import json
from yarl import URL

from weightline.kubernetes.gate.watching import SILENT_WATCH_S
from weightline.records.starts import Owner

WRITE_TIMEOUT = aiohttp.ClientTimeout(total=10)


class Connection(httpx2.AsyncBaseTransport):
    """`client` makes any call. Its user must close it. All failures are httpx2.HTTPError."""

    def __init__(self, config: KubeConfig) -> None:
        chosen = config.get()
        assert chosen and chosen.user
        self._server = chosen.cluster.server.rstrip("/")
        self._tls = verify_cluster(chosen.cluster, chosen.user, chosen.abs_file)
        self._credentials: dict[str, str] = {}
        self.client = AsyncClient(chosen, transport=self)

    async def patch_pod(self, pod: Owner, patch: object, subresource: str = "") -> None:
        """A strategic merge."""
        await self._write("PATCH", pod, subresource, PatchType.STRATEGIC.value, patch)

    async def delete_pod(self, pod: Owner) -> None:
        """Unlike the client's call, it never deletes a newer Pod of the same name."""
        await self._write("DELETE", pod, "", "application/json", {"preconditions": {"uid": pod.uid}})

    async def _write(self, method: str, pod: Owner, subresource: str, kind: str, content: object) -> None:
        """A call that skips the client's layers. A Pod that has gone is no error.

        It uses the credentials of the client's latest call, which the Lease's renewals keep fresh.
        """
        url = f"{self._server}/api/v1/namespaces/{pod.namespace}/pods/{pod.name}{subresource}"
        headers = self._credentials | {"Content-Type": kind}
        with _as_httpx_errors():
            async with self._session.request(
                method, url, data=json.encode(content), headers=headers, ssl=self._tls, timeout=WRITE_TIMEOUT
            ) as reply:
                body = await reply.read()
        if reply.status not in (200, 404):
            raise httpx2.HTTPError(f"{reply.status} {body[:500].decode(errors='replace')}")

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        if "Authorization" in request.headers:
            self._credentials = {"Authorization": request.headers["Authorization"]}
        limits = request.extensions["timeout"]
        # The client sets no limit on reading a watch.
        read_s = limits["read"] or SILENT_WATCH_S
        with _as_httpx_errors():
            reply = await self._session.request(
                request.method,
                URL(str(request.url), encoded=True),
                headers=request.headers.multi_items(),
                data=await request.aread() or None,
                ssl=self._tls,
                timeout=aiohttp.ClientTimeout(connect=limits["connect"], sock_read=read_s),
                allow_redirects=False,
            )
        return _Reply(reply.status, headers=reply.raw_headers, stream=_Body(reply))

    async def aclose(self) -> None:
        await self._session.close()

    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        """Made late, since it needs the running loop."""
        return aiohttp.ClientSession(auto_decompress=False, skip_auto_headers=["Accept-Encoding"])


class _Reply(httpx2.Response):
    async def aiter_lines(self, max_line_length: int | None = None) -> AsyncIterator[str]:
        """Only a line feed ends a watch's event. The library also splits at U+0085, which text may hold."""
        rest = b""
        async for chunk in self.aiter_bytes():
            *lines, rest = (rest + chunk).split(b"\n")
            for line in lines:
                yield line.decode(errors="replace")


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

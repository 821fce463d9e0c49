"""Stands in for deployments that have no replica: it holds their requests, wakes them and passes those on.

Each has a port of its own, so a router need not say which deployment it means.
"""

import asyncio
import logging
import random
import time
from collections import Counter
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress

import aiohttp
from aiohttp import web
from yarl import URL

from weightline.bridge.directory import Directory, Replica
from weightline.bridge.rules import Scaling
from weightline.bridge.scaler import set_count
from weightline.client import Client
from weightline.common.threads import in_thread
from weightline.common.waiting import within
from weightline.install.addresses import Endpoint
from weightline.net.channel import split_address
from weightline.net.listening import listening_socket
from weightline.records.reasons import PASSING, WeightlineError

CONNECT_S = 1.0
RETRY_S = 0.5
LINE_BYTES = 1 << 20
"""The longest URL or header. No stock router passes on a longer one."""
_OF_ONE_HOP = ("connection", "keep-alive", "transfer-encoding", "expect", "te", "upgrade")

log = logging.getLogger(__name__)


class Waker:
    def __init__(self, client: Client, directory: Directory, scaling: Scaling) -> None:
        self._client, self._directory, self._scaling = client, directory, scaling
        self._names: dict[int, str] = {}
        self._open: Counter[str] = Counter()
        self._wakings: dict[str, asyncio.Task[WeightlineError | None]] = {}

    def is_in_use(self, name: str) -> bool:
        return name in self._open

    @asynccontextmanager
    async def listening(
        self, host: str, advertised: str, earlier: Mapping[str, Replica]
    ) -> AsyncIterator[None]:
        """On leaving, it frees its ports for the next bridge, and then finishes the requests that it has."""
        app = web.Application()
        app.router.add_route("*", "/{path:.*}", self._handle)
        runner = web.AppRunner(
            app,
            handler_cancellation=True,
            auto_decompress=False,
            access_log=None,
            max_line_size=LINE_BYTES,
            max_field_size=LINE_BYTES,
        )
        await runner.setup()
        names = [name for name, rule in self._scaling.deployments.items() if rule.min == 0]
        listeners = {}
        # Routers may still have the earlier ports, so those must not go to other deployments.
        for name in earlier.keys() & names:
            with suppress(WeightlineError):
                listeners[name] = listening_socket(host, split_address(earlier[name].endpoint)[1])
        for name in names:
            listener = listeners.get(name) or listening_socket(host, 0)
            self._names[port := listener.getsockname()[1]] = name
            self._directory.stand_ins[name] = Replica("bridge", "", "", Endpoint(advertised, port).address())
            await web.SockSite(runner, listener).start()
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, force_close=True),
            timeout=aiohttp.ClientTimeout(connect=CONNECT_S),
            auto_decompress=False,
            max_line_size=LINE_BYTES,
            max_field_size=LINE_BYTES,
            cookie_jar=aiohttp.DummyCookieJar(),
            skip_auto_headers=("Accept", "Accept-Encoding", "Content-Type", "User-Agent"),
        ) as self._http:
            try:
                yield
            finally:
                for site in runner.sites:
                    await site.stop()
                await asyncio.sleep(0.1)  # A request may be on its way over a connection that was just taken.
                while self._open:
                    await asyncio.sleep(0.1)
                await runner.cleanup()

    async def _handle(self, request: web.Request) -> web.StreamResponse:
        name = self._names[(request.get_extra_info("sockname") or ("", 0))[1]]
        if self._is_probe(request):
            return _own_reply(200, "")
        self._open[name] += 1
        try:
            return await self._hold(request, name)
        finally:
            self._open[name] -= 1
            if not self._open[name]:
                del self._open[name]

    def _is_probe(self, request: web.Request) -> bool:
        if request.method == "OPTIONS":
            return "Origin" not in request.headers  # A browser asks so before its real request.
        return request.method == "HEAD" or (request.method == "GET" and request.path in self._scaling.probes)

    async def _hold(self, request: web.Request, name: str) -> web.StreamResponse:
        began, hold_s = time.monotonic(), self._scaling.deployments[name].hold_s
        waking = None
        while time.monotonic() - began < hold_s:
            changed, replicas = self._directory.changed, self._directory.serving(name)
            for replica in random.sample(replicas, len(replicas)):
                if (response := await self._pass_on(request, replica)) is not None:
                    return response
            if waking and waking.done() and (refusal := waking.result()):
                return _own_reply(503, f"{name} cannot be woken [{refusal.reason.code}]\n")
            if not (waking := self._wakings.get(name)) or waking.done():
                waking = self._wakings[name] = asyncio.create_task(self._wake(name))
            with suppress(TimeoutError):
                await within(changed.wait(), RETRY_S)
        return _own_reply(504, f"{name} had no replica within {hold_s:g} s\n")

    async def _wake(self, name: str) -> WeightlineError | None:
        """One try, which all of a deployment's requests share. Returns a refusal that will not pass."""
        try:
            if not (deployment := await in_thread("wake", self._client.get_deployment, name)).replicas:
                await set_count(self._client, deployment, 1)
        except WeightlineError as error:
            log.warning("cannot wake %s: %s", name, error)
            if error.reason.code not in PASSING:
                return error
        await asyncio.sleep(RETRY_S)
        return None

    async def _pass_on(self, request: web.Request, to: Replica) -> web.StreamResponse | None:
        """None if nothing was sent, so that another replica can be tried."""
        url = URL(f"http://{to.endpoint}{request.rel_url.raw_path_qs}", encoded=True)
        headers, body = _end_to_end(request.headers), request.content if request.body_exists else None
        response = web.StreamResponse()
        response.force_close()
        try:
            async with self._http.request(
                request.method, url, headers=headers, data=body, allow_redirects=False
            ) as answer:
                response.set_status(answer.status)
                response.headers.extend(_end_to_end(answer.headers))
                await response.prepare(request)
                async for piece in answer.content.iter_any():
                    await response.write(piece)
                await response.write_eof()
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError):
            return None
        except (aiohttp.ClientError, OSError) as error:
            log.warning("a request to %s was broken off: %r", to.id, error)
            if not response.prepared:
                return _own_reply(502, "the replica did not answer\n")
            if request.transport:
                request.transport.abort()  # Half an answer must not pass for a whole one.
        return response


def _end_to_end(headers: Mapping[str, str]) -> list[tuple[str, str]]:
    return [(name, text) for name, text in headers.items() if name.lower() not in _OF_ONE_HOP]


def _own_reply(status: int, text: str) -> web.Response:
    response = web.Response(status=status, text=text)
    response.force_close()
    return response

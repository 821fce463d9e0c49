"""A small router: it passes /DEPLOYMENT/PATH to the least busy replica of that deployment.

    WEIGHTLINE_CLUSTER=lab/cluster.json python examples/router.py --port 8000

The header `X-Adapter: NAME` asks for a replica that has that attachment. `GET /` gives the autoscaler each
deployment's demand. docs/guides/autoscaler.md explains the rules that it follows.
"""

import argparse
import logging
import random
import socket
import threading
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterable
from contextlib import suppress
from itertools import chain

import aiohttp
from aiohttp import web
from yarl import URL

from weightline.client import Client, WeightlineError
from weightline.records.views import StartView

CONNECT_S = 1.0
SHUN_S = 5.0
"""A replica that has failed a request is tried last for so long."""
DEMAND_S = 4
"""A peak is reported for so long, so that every autoscaler sees it."""
_OWN_HEADERS = ("host", "connection", "keep-alive", "content-length", "transfer-encoding", "expect")

log = logging.getLogger("router")


class Router:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._replicas: dict[str, list[StartView]] = {}
        self._lost: dict[str, StartView] = {}
        """By endpoint, those whose machines were declared dead, and that have always answered since."""
        self._busy: Counter[str] = Counter()
        self._shunned_until: dict[str, float] = {}
        self._open: Counter[str] = Counter()
        self._peaks: dict[int, Counter[str]] = {}
        """By second, the most requests that each deployment had at once."""

    def follow(self) -> None:
        """Keeps the last list for as long as there is no newer one, since servers outlive the catalog."""
        while True:
            try:
                with self._client.follow_endpoints() as stream:
                    for endpoints in stream:
                        self._take([*endpoints, *endpoints.unconfirmed])
            except WeightlineError as error:
                log.warning("keeping the last list: %s", error)
                time.sleep(random.uniform(0.2, 1))

    def watch_lost(self) -> None:
        """A machine gets no new server while it is dead. Afterwards its ports may go to other models."""
        while True:
            time.sleep(1)
            with suppress(WeightlineError):
                lost = self._lost.copy()
                for endpoint in lost.keys() - self._on_dead_machines(list(lost.values())).keys():
                    self._lost.pop(endpoint, None)

    def _take(self, listed: list[StartView]) -> None:
        replicas: dict[str, list[StartView]] = {}
        for start in listed:
            replicas.setdefault(start.deployment or "", []).append(start)
        ids, before = {start.id for start in listed}, chain(*self._replicas.values())
        gone = [each for each in before if each.id not in ids]
        with suppress(WeightlineError):
            self._lost |= self._on_dead_machines(gone)
        self._replicas = replicas

    def _on_dead_machines(self, starts: list[StartView]) -> dict[str, StartView]:
        dead = {machine.name for machine in self._client.machines(state="dead")} if starts else ()
        return {each.endpoint: each for each in starts if each.endpoint and each.machine in dead}

    async def connections(self, _: web.Application) -> AsyncIterator[None]:
        timeout = aiohttp.ClientTimeout(sock_connect=CONNECT_S, sock_read=300)
        # A kept connection to a machine that has vanished would hang, where a new one fails in CONNECT_S.
        connector = aiohttp.TCPConnector(limit=0, force_close=True)
        async with aiohttp.ClientSession(
            connector=connector,
            timeout=timeout,
            auto_decompress=False,
            cookie_jar=aiohttp.DummyCookieJar(),
            skip_auto_headers=("Accept", "Accept-Encoding", "Content-Type", "User-Agent"),
        ) as http:
            self._http = http
            yield

    async def demand(self, _: web.Request) -> web.Response:
        """The most requests that each deployment has had at once of late. Reading it changes nothing."""
        peak = +self._open
        for each in self._recent_peaks().values():
            peak |= each
        return web.json_response(peak)

    def _recent_peaks(self) -> dict[int, Counter[str]]:
        self._peaks = {at: peak for at, peak in self._peaks.items() if at > time.monotonic() - DEMAND_S}
        return self._peaks

    async def route(self, request: web.Request) -> web.StreamResponse:
        name, body = request.match_info["deployment"], await request.read()
        self._open[name] += 1
        peak = self._recent_peaks().setdefault(int(time.monotonic()), Counter())
        peak[name] = max(peak[name], self._open[name])
        try:
            tried: set[str] = set()
            while replica := self._choose(name, request.headers.get("X-Adapter"), tried):
                tried.add(replica.id)
                if (response := await self._pass_on(request, body, replica)) is not None:
                    return response
                now = time.monotonic()
                self._shunned_until = {id: at for id, at in self._shunned_until.items() if at > now}
                self._shunned_until[replica.id] = now + SHUN_S
            return web.Response(
                status=503, text=f"no replica of {name} answers\n", headers={"Retry-After": "1"}
            )
        finally:
            self._open -= Counter([name])

    def _choose(self, name: str, adapter: str | None, tried: set[str]) -> StartView | None:
        """One that is unconfirmed gets its share, since it may be cut off only from the controllers.

        A lost one is the last resort, since it may have missed a roll.
        """

        def has_adapter(start: StartView) -> bool:
            return not adapter or (
                adapter in start.attachments and start.attachments[adapter].state == "attached"
            )

        def cost(start: StartView) -> tuple[bool, int, bool, float]:
            is_shunned = self._shunned_until.get(start.id, 0) > time.monotonic()
            return is_shunned, self._busy[start.id], start.reason is not None, random.random()

        def best(replicas: Iterable[StartView]) -> StartView | None:
            untried = (each for each in replicas if each.id not in tried and each.endpoint)
            return min(filter(has_adapter, untried), key=cost, default=None)

        lost = (each for each in self._lost.copy().values() if each.deployment == name)
        return best(self._replicas.get(name, ())) or best(lost)

    async def _pass_on(self, request: web.Request, body: bytes, to: StartView) -> web.StreamResponse | None:
        """None if nothing of an answer has been sent, so that another replica can be tried."""
        url = f"http://{to.endpoint}/{request.raw_path.split('/', 2)[2]}"
        headers = [(name, text) for name, text in request.headers.items() if name.lower() not in _OWN_HEADERS]
        response = None
        self._busy[to.id] += 1
        try:
            async with self._http.request(
                request.method, URL(url, encoded=True), data=body, headers=headers, allow_redirects=False
            ) as answer:
                if answer.status == 503:
                    return None
                kept = [
                    (name, text) for name, text in answer.headers.items() if name.lower() not in _OWN_HEADERS
                ]
                first = await answer.content.readany()
                response = web.StreamResponse(status=answer.status, headers=kept)
                await response.prepare(request)
                await response.write(first)
                async for piece in answer.content.iter_any():
                    await response.write(piece)
        except (aiohttp.ClientError, TimeoutError):
            if response is None:
                self._lost.pop(to.endpoint or "", None)
            if response is not None and request.transport:
                request.transport.abort()  # Half an answer must not pass for a whole one.
        finally:
            self._busy -= Counter([to.id])
        return response


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--host", default="127.0.0.1")
    parser.add_argument("--port", type=int, default=8000, help="0 takes any free one")
    options = parser.parse_args()
    router = Router(Client.from_file())
    for task in (router.follow, router.watch_lost):
        threading.Thread(target=task, daemon=True).start()
    app = web.Application(client_max_size=64 << 20, handler_args={"auto_decompress": False})
    app.cleanup_ctx.append(router.connections)
    app.add_routes([web.get("/", router.demand), web.route("*", "/{deployment}/{path:.*}", router.route)])
    listener = socket.create_server((options.host, options.port))
    print(f"routing on http://{options.host}:{listener.getsockname()[1]}", flush=True)
    web.run_app(app, sock=listener, print=None, handler_cancellation=True, shutdown_timeout=5)


if __name__ == "__main__":
    main()

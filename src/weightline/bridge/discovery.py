"""The directory in the forms that Prometheus, Traefik and llm-d read."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec
from aiohttp import web

from weightline.bridge.directory import Directory, Replica, with_addresses
from weightline.common.threads import in_thread

RETRY_S = 1.0
_FILE_START = b'{"endpoints":['
_AMBIGUOUS = "a-deployment-has-this-teams-name"
_RETRY = {
    # Traefik repeats a request that it could not send. The tries outlast a restart of the bridge.
    "attempts": 40,
    "initialInterval": "200ms",
    # These make it read a request whole. Otherwise it cuts a few of the streams that begin at once.
    "status": ["421"],
    "retryNonIdempotentMethod": True,
    "maxRequestBodyBytes": 64 << 20,
}

log = logging.getLogger(__name__)


def application(directory: Directory) -> web.Application:
    def serving(form: Callable[[Directory], object]) -> Callable[[web.Request], Awaitable[web.Response]]:
        async def answer(_: web.Request) -> web.Response:
            if not directory.is_known:
                raise web.HTTPServiceUnavailable(text="the bridge has no list to show; see its log\n")
            return web.Response(body=msgspec.json.encode(form(directory)), content_type="application/json")

        return answer

    app = web.Application()
    app.add_routes([web.get("/prometheus", serving(prometheus)), web.get("/traefik", serving(traefik))])
    return app


def prometheus(directory: Directory) -> object:
    def target(of: Replica) -> str:
        return f"{of.endpoint.rpartition(':')[0]}:{of.metrics_port}" if of.metrics_port else of.endpoint

    return [
        {"targets": [target(replica)], "labels": _labels(name, replica)}
        for name, replicas in (directory.replicas or {}).items()
        for replica in replicas
    ]


def traefik(directory: Directory) -> object:
    routers, services = {}, {}
    middlewares: dict[str, object] = {"weightline-retry": {"retry": _RETRY}}
    for name, replicas in (listed := directory.routes()).items():
        middlewares[strip := f"{name}-strip"] = {"stripPrefix": {"prefixes": [f"/{name}"]}}
        rule = f"PathPrefix(`/{name}/`)"
        routers[name] = {"rule": rule, "service": name, "middlewares": [strip, "weightline-retry"]}
        servers = [{"url": f"http://{replica.endpoint}"} for replica in replicas]
        services[name] = {"loadBalancer": {"servers": servers, "serversTransport": "weightline"}}
        if "/" in name and name.partition("/")[0] in listed:
            # Its path is also one of the deployment that has the team's name, whose requests it must not see.
            routers[name]["service"] = _AMBIGUOUS
            services[_AMBIGUOUS] = {"loadBalancer": {"servers": [], "serversTransport": "weightline"}}
    # A kept connection to a machine that has vanished would hang, where a new one fails in a second.
    transports = {"weightline": {"maxIdleConnsPerHost": -1, "forwardingTimeouts": {"dialTimeout": "1s"}}}
    # Traefik refuses an empty table, and would keep the routes that it had.
    routes = {"routers": routers, "services": services} if routers else {}
    return {"http": routes | {"middlewares": middlewares, "serversTransports": transports}}


async def write_files(directory: Directory, folder: Path) -> None:
    """Keeps NAME.yaml for each deployment. A deleted one's is emptied, since llm-d ignores a removal."""
    written: dict[str, list[Replica] | None] = {
        str(file.relative_to(folder).with_suffix("")): None
        for file in folder.rglob("*.yaml")
        if file.read_bytes().startswith(_FILE_START)
    }
    while True:
        changed = directory.changed
        routes = directory.routes()
        names = sorted({*written, *routes}) if directory.is_known else []
        is_whole = True
        for name in names:
            if (replicas := routes.get(name, [])) == written.get(name):
                continue
            endpoints = [
                {"name": replica.id, "address": address, "port": str(port), "labels": _labels(name, replica)}
                for replica, address, port in await with_addresses(replicas)
            ]
            try:
                await in_thread("endpoints", _replace, folder / f"{name}.yaml", {"endpoints": endpoints})
                written[name] = replicas if len(endpoints) == len(replicas) else None
            except OSError as error:
                log.warning("cannot write the endpoints of %s: %s", name, error)
            is_whole &= written.get(name) == replicas
        await (changed.wait() if is_whole else asyncio.sleep(RETRY_S))


def _replace(path: Path, content: object) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    (draft := path.with_name(f".{path.name}.new")).write_bytes(msgspec.json.encode(content))
    draft.replace(path)


def _labels(deployment: str, replica: Replica) -> dict[str, str]:
    return {"deployment": deployment, "version": replica.version, "machine": replica.machine}

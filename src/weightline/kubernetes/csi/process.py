"""The CSI driver's process: one gRPC server, with which it also registers itself with the kubelet."""

import asyncio
import logging
from importlib.metadata import version
from pathlib import Path
from typing import Any

import grpc
from lightkube import AsyncClient

from weightline.common.node import run_until_stopped
from weightline.kubernetes.api import kube_config
from weightline.kubernetes.csi import protocol, turnstile
from weightline.kubernetes.csi.driver import Driver, turnstile_folder
from weightline.kubernetes.csi.progress import Progress
from weightline.kubernetes.node import machine_name
from weightline.kubernetes.pods import DRIVER, MACHINE_LABEL
from weightline.records.reasons import Code, WeightlineError

log = logging.getLogger(__name__)


def socket_path(kubelet_dir: Path) -> Path:
    """The kubelet watches this folder, and calls whoever makes a socket in it."""
    return kubelet_dir / "plugins_registry" / f"{DRIVER}.sock"


def run(node: str, agent_socket: Path, kubelet_dir: Path) -> None:
    """Returns on SIGTERM or SIGINT, and leaves every mount in place."""
    run_until_stopped(node, lambda: _serve(node, agent_socket, kubelet_dir))


async def _serve(node: str, agent_socket: Path, kubelet_dir: Path) -> None:
    endpoint = socket_path(kubelet_dir)
    if not endpoint.parent.is_dir():
        message = f"there is no {endpoint.parent}; set `kubeletDir` to the kubelet's root folder"
        raise WeightlineError(Code.BAD_CONFIG, message)
    # Like the gate controller, it uses no proxy to reach its own cluster.
    client, server = AsyncClient(kube_config(), trust_env=False), grpc.aio.server()
    folder = turnstile_folder(kubelet_dir)
    async with asyncio.TaskGroup() as tasks:
        device = _mount_turnstile(folder)
        progress = Progress(client, node, tasks)
        driver = Driver(str(agent_socket), client, progress, tasks, kubelet_dir)
        tasks.create_task(turnstile.serve(device, driver.lead))
        service = _Service(driver, node, endpoint)
        protocol.serve(server, service.handlers())
        server.add_insecure_port(f"unix:{endpoint}")
        await server.start()
        tasks.create_task(driver.sweep())
        tasks.create_task(progress.keep_reminding())
        try:
            raise WeightlineError(Code.BAD_CONFIG, f"the kubelet refused the driver: {await service.refusal}")
        finally:
            await server.stop(None)
            if not driver.has_mounts:
                turnstile.unmount(folder)  # So that an uninstall or a rollback leaves nothing.


def _mount_turnstile(folder: Path) -> int:
    try:
        return turnstile.mount(folder)
    except OSError as error:
        message = f"cannot mount {folder} ({error}); the node needs the kernel module `fuse`"
        raise WeightlineError(Code.BAD_CONFIG, message) from None


class _Service:
    """Turns the kubelet's calls into the driver's, and the driver's refusals into gRPC statuses."""

    def __init__(self, driver: Driver, node: str, endpoint: Path) -> None:
        self.refusal: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        self._driver = driver
        self._node = node
        self._endpoint = endpoint

    def handlers(self) -> dict[str, protocol.Handler]:
        plugin = {"type": "CSIPlugin", "name": DRIVER, "endpoint": str(self._endpoint)}
        # The kubelet makes a label of the topology, by which the gate controller steers Pods.
        topology = {"segments": {MACHINE_LABEL: machine_name(self._node)}}
        return {
            "GetInfo": _constant(plugin | {"supported_versions": ["1.0.0"]}),
            "GetPluginInfo": _constant({"name": DRIVER, "vendor_version": version("weightline")}),
            "NodeGetInfo": _constant({"node_id": self._node, "accessible_topology": topology}),
            "NotifyRegistrationStatus": self._registered,
            "NodePublishVolume": self._publish,
            "NodeUnpublishVolume": self._unpublish,
        }

    async def _registered(self, status: Any, context: Any) -> dict[str, Any]:
        if status.plugin_registered:
            log.info("registered with the kubelet")
        elif not self.refusal.done():
            self.refusal.set_result(status.error)
        return {}

    async def _publish(self, request: Any, context: Any) -> dict[str, Any]:
        await _check_target(request, context)
        try:
            await self._driver.publish(request.target_path, dict(request.volume_context))
        except WeightlineError as error:
            # The kubelet uses the message as a format string.
            message = f"{error} [{error.reason.code}]".replace("%", " percent")
            # After a status that is final, a kubelet that has restarted can never unmount the volume.
            await context.abort(grpc.StatusCode.ABORTED, message)
        return {}

    async def _unpublish(self, request: Any, context: Any) -> dict[str, Any]:
        await _check_target(request, context)
        await self._driver.unpublish(request.target_path)
        return {}


async def _check_target(request: Any, context: Any) -> None:
    if not Path(request.target_path).is_absolute():
        await context.abort(grpc.StatusCode.INVALID_ARGUMENT, "`target_path` must be an absolute path")


def _constant(reply: dict[str, Any]) -> protocol.Handler:
    async def answer(request: Any, context: Any) -> dict[str, Any]:
        return reply

    return answer

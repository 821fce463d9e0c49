"""Publishes and unpublishes volumes: it asks the node's agent for the pin, and mounts the copy."""

import asyncio
import errno
import logging
import os
import socket
import struct
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from contextlib import asynccontextmanager, closing, suppress
from pathlib import Path
from typing import NoReturn, TypeVar
from weakref import WeakValueDictionary

from lightkube import ApiError, AsyncClient
from msgspec.structs import replace

from weightline.agent.launcher.hub_cache import COPIES
from weightline.agent.pods.mounts import identity
from weightline.kubernetes.claims import read_sources, resolved
from weightline.kubernetes.csi import binding, protocol
from weightline.kubernetes.csi.checks import Checks
from weightline.kubernetes.csi.notes import Notes, name_of
from weightline.kubernetes.csi.progress import Progress
from weightline.kubernetes.devices import count_claimed_gpus
from weightline.kubernetes.objects import Pod
from weightline.kubernetes.pods import (
    DIRECT_IO,
    DRIVER,
    HUB_CACHE,
    copy_in,
    mounts_of,
    owner_of,
    rank_label_of,
    sources_of,
    spec_of,
    takes_rank_from_label,
    unguarded_claims,
    version_in,
)
from weightline.protocol import volumes
from weightline.records.machines import copy_folder
from weightline.records.pods import COPY_DAMAGED, RANK_CHANGED
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import Owner

log = logging.getLogger(__name__)

T = TypeVar("T")

KUBELET_DIR = Path("/var/lib/kubelet")
RETRY_S = 0.2
API_RETRY_S = CHECK_AGAIN_S = 1.0
PATIENCE_S = 4.0
"""For the API server and for the agent, which speaks twice a second while it waits for a copy."""
LOOK_AT_POD_EVERY_S = 3.0
SWEEP_EVERY_S = 5.0


def turnstile_folder(kubelet_dir: Path) -> Path:
    return kubelet_dir / "plugins" / DRIVER / "turnstile"


class Driver:
    """Answers the kubelet's calls for volumes, and the runtime when it follows their links.

    It may restart at any moment, since the agent remembers the targets. Its own notes say which Pod each link
    belongs to, and stand in for a pin file that the agent has lost.
    """

    def __init__(
        self,
        agent_socket: str,
        client: AsyncClient,
        progress: Progress,
        tasks: asyncio.TaskGroup,
        kubelet_dir: Path = KUBELET_DIR,
    ) -> None:
        self._turnstile = turnstile_folder(kubelet_dir)
        self._agent_socket = agent_socket
        self._client = client
        self._progress = progress
        self._locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._notes = Notes(kubelet_dir)
        self._checks = Checks(self._check, tasks, kubelet_dir)

    @property
    def has_mounts(self) -> bool:
        return bool(self._notes.mounted)

    async def publish(self, target: str, context: dict[str, str]) -> None:
        """Waits for as long as waiting can help, since the kubelet doubles its pause after each failure.

        After a WeightlineError the target holds no pin.
        """
        owner = _read_context(context)
        async with self._lock(target):
            if binding.is_bound(Path(target)):
                # A restarted kubelet asks again for its running Pods, which must not depend on the agent.
                await self._try_to_call(volumes.Mounted(target))
                return
            self._progress.forget_refusal(target)
            self._progress.asked(owner)
            try:
                version_in(context)
                pod = await self._read_pod(owner)
                pod = resolved(pod, await self._read_for(pod, read_sources, "PersistentVolumes"))
                gpus = await self._read_for(pod, count_claimed_gpus, "ResourceClaims")
                call = _call_for(target, context, pod, gpus)
                await _first_of(self._mount(call, pod), self._fail_once_changed(pod))
            except WeightlineError as error:
                if error.reason.code is not Code.NOT_FOUND:
                    self._progress.refused(target, owner, error.reason)
                await self._try_to_call(volumes.Release(target))
                raise
        self._progress.pinned(owner, call.spec.versions)

    async def unpublish(self, target: str) -> None:
        """Without the agent it still succeeds, and `sweep` releases the pin later."""
        async with self._lock(target):
            self._progress.forget_refusal(target)
            await asyncio.to_thread(binding.unbind, Path(target))
            self._notes.remove(target)
            await self._try_to_call(volumes.Release(target))

    async def lead(self, name: str, reader: int) -> Path:
        """Where the link of this name leads, once its Pod's copies have been checked. Raises OSError."""
        if call := self._notes.named(name):
            await self._checks.admit(call.owner, reader)
            if point := binding.mount_of(Path(call.target)):
                return point
        raise OSError(errno.ENXIO, "the volume is not mounted")

    async def sweep(self) -> None:
        """Keeps the agent's list of targets right, also where no call from the kubelet will come."""
        while True:
            if isinstance(listed := await self._list_targets(), volumes.Done):
                noted = self._notes.mounted.items()
                for owner in {call.owner for target, call in noted if target not in listed.targets}:
                    await self._offer_for_adoption(owner)
                    await self._list_targets()
                for target in listed.targets:
                    if target not in self._locks and not Path(target).parent.exists():
                        await self.unpublish(target)
            await asyncio.sleep(SWEEP_EVERY_S)

    def _link_for(self, call: volumes.Acquire) -> Path:
        return self._turnstile / name_of(call.target)

    async def _list_targets(self) -> volumes.Reply | None:
        """It also lets the agent see whether each mount is of its own copy."""
        return await self._try_to_call(volumes.ListTargets(_shown_by(self._notes.mounted.values())))

    async def _offer_for_adoption(self, owner: Owner) -> None:
        """One mounted volume is enough, since the kubelet never asks for those that no container uses."""
        if calls := self._mounts_of(owner):
            await self._try_to_call(volumes.Adopt(owner, calls[0].spec, tuple(call.target for call in calls)))

    def _mounts_of(self, owner: Owner) -> list[volumes.Acquire]:
        noted = (call for call in self._notes.mounted.values() if call.owner == owner)
        return [call for call in noted if binding.is_bound(Path(call.target))]

    async def _check(self, owner: Owner, request: str) -> float | None:
        """It gives up for a deleted Pod, which the kubelet cannot end while it is held."""
        try:
            return await _first_of(self._await_check(owner, request), self._fail_once_deleted(owner))
        except WeightlineError:
            return None

    async def _await_check(self, owner: Owner, request: str) -> float:
        """Has the agent verify what the Pod has mounted. It waits for as long as waiting can help."""
        self._progress.asked(owner)
        while calls := self._mounts_of(owner):
            asked_at = time.monotonic()
            await self._refuse_writers(calls[0])
            try:
                reply = await self._ask_for_check(calls, request)
            except OSError as error:
                self._explain_absence(owner, error)
                await asyncio.sleep(RETRY_S)
                continue
            if isinstance(reply, volumes.Verified):
                self._progress.pinned(owner, calls[0].spec.versions)
                return max(asked_at, min(reply.at, time.monotonic()))
            refusal = reply.reason
            held = replace(refusal, message=f"no container may start on this copy: {refusal.message}")
            is_final = refusal.cause == COPY_DAMAGED
            self._progress.waiting(owner, volumes.Waiting(reason=held), at_once=is_final)
            if is_final:
                raise WeightlineError.of(refusal)
            await asyncio.sleep(CHECK_AGAIN_S)
        raise WeightlineError(Code.CONFLICT, "the Pod has no volume mounted")

    async def _refuse_writers(self, call: volumes.Acquire) -> None:
        """A debugging container can be added at any time, and runc gives it the mount that it asks for."""
        pod = await self._read_pod(call.owner) if call.unguarded else None
        if pod and not all(each.readOnly for name in call.unguarded for each in mounts_of(pod, name)):
            reason = Reason(Code.BAD_REQUEST, "no container may start, since one mounts a copy for writing")
            self._progress.waiting(call.owner, volumes.Waiting(reason=reason), at_once=True)
            raise WeightlineError.of(reason)

    async def _ask_for_check(
        self, calls: list[volumes.Acquire], request: str
    ) -> volumes.Verified | volumes.Refused:
        call = calls[0]
        async with self._connection() as (reader, writer):
            volumes.send(
                writer, volumes.Check(call.target, call.spec, _shown_by(calls), call.direct_io, request)
            )
            while isinstance(reply := await _reply(reader), volumes.Waiting):
                self._progress.waiting(call.owner, reply)
            assert isinstance(reply, volumes.Verified | volumes.Refused)
            return reply

    async def _read_pod(self, owner: Owner) -> Pod:
        while (pod := await self._try_to_read(owner)) is None:
            self._explain(owner, "this node cannot read the Pod from the API server", "api_server_away")
            await asyncio.sleep(API_RETRY_S)
        return pod

    async def _read_for(self, pod: Pod, read: Callable[[AsyncClient, Pod], Awaitable[T]], kind: str) -> T:
        owner = owner_of(pod)
        while True:
            try:
                async with asyncio.timeout(PATIENCE_S):
                    return await read(self._client, pod)
            except Exception as error:  # The client's errors share no base class.
                log.warning("cannot read the claims of Pod %s/%s: %r", owner.namespace, owner.name, error)
            self._explain(owner, f"this node cannot read the Pod's {kind}", "api_server_away")
            await asyncio.sleep(API_RETRY_S)
            await self._try_to_read(owner)

    async def _fail_once_deleted(self, owner: Owner) -> NoReturn:
        while True:
            await asyncio.sleep(LOOK_AT_POD_EVERY_S)
            await self._try_to_read(owner)

    async def _fail_once_changed(self, pod: Pod) -> NoReturn:
        """The kubelet lets the call of a deleted or relabelled Pod run on, which would fetch for nobody."""
        while True:
            await asyncio.sleep(LOOK_AT_POD_EVERY_S)
            if latest := await self._try_to_read(owner_of(pod)):
                _require_same_rank(pod, latest)

    async def _try_to_read(self, owner: Owner) -> Pod | None:
        """None if the API server does not answer. Raises WeightlineError if the Pod has been deleted."""
        try:
            async with asyncio.timeout(PATIENCE_S):
                pod = await self._client.get(Pod, owner.name, namespace=owner.namespace)
            if owner_of(pod) == owner and not pod.metadata.deletionTimestamp:
                return pod
        except Exception as error:  # The client's errors share no base class.
            if not (isinstance(error, ApiError) and error.status.code == 404):
                log.warning("cannot read Pod %s/%s: %r", owner.namespace, owner.name, error)
                return None
        raise WeightlineError(Code.NOT_FOUND, f"Pod {owner.namespace}/{owner.name} has been deleted")

    async def _mount(self, call: volumes.Acquire, pod: Pod) -> None:
        while not await self._try_to_mount(call, pod):
            await asyncio.sleep(RETRY_S)

    async def _try_to_mount(self, call: volumes.Acquire, pod: Pod) -> bool:
        """Returns False if the agent went away, and leaves no mount in that case."""
        target, confirmed = Path(call.target), False
        try:
            async with self._connection() as (reader, writer):
                volumes.send(writer, call)
                while isinstance(reply := await _reply(reader), volumes.Waiting):
                    self._progress.waiting(call.owner, reply)
                if isinstance(reply, volumes.Refused):
                    raise WeightlineError.of(reply.reason)
                if isinstance(reply, volumes.Granted):
                    if takes_rank_from_label(pod):
                        _require_same_rank(pod, await self._read_pod(call.owner))
                    self._bind(call, reply, _process_behind(writer))
                    volumes.send(writer, volumes.Mounted(call.target))
                    confirmed = isinstance(await _reply(reader), volumes.Done)
        except OSError as error:
            self._explain_absence(call.owner, error)
        finally:
            if not confirmed:
                # In this order, since no container could start on a mount that has no note.
                binding.unbind(target)
                self._notes.remove(call.target)
        return confirmed

    def _bind(self, call: volumes.Acquire, granted: volumes.Granted, agent: int) -> None:
        folder = granted.folder
        try:
            self._notes.add(call)
            binding.bind(folder, agent, Path(call.target), self._link_for(call), granted.hub)
        except OSError as error:
            if agent and not os.path.exists(f"/proc/{agent}/ns/mnt"):
                raise ConnectionResetError("it has just ended") from None
            raise WeightlineError(Code.DISK_ERROR, f"cannot mount {folder}: {error}") from None

    async def _try_to_call(self, call: volumes.Call) -> volumes.Reply | None:
        with suppress(OSError):
            async with self._connection() as (reader, writer):
                volumes.send(writer, call)
                return await _reply(reader)
        return None

    @asynccontextmanager
    async def _connection(self) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
        reader, writer = await asyncio.open_unix_connection(self._agent_socket, limit=volumes.MAX_LINE_BYTES)
        with closing(writer):
            yield reader, writer

    def _explain_absence(self, owner: Owner, error: OSError) -> None:
        cause = error.strerror or str(error) or "no answer"
        self._explain(owner, f"the Weightline agent of this node is away: {cause}", "agent_away")

    def _explain(self, owner: Owner, message: str, cause: str) -> None:
        self._progress.waiting(owner, volumes.Waiting(reason=Reason(Code.STALLED, message, cause)))

    def _lock(self, target: str) -> asyncio.Lock:
        return self._locks.setdefault(target, asyncio.Lock())


def _shown_by(calls: Iterable[volumes.Acquire]) -> volumes.Shown:
    shown = {}
    for call in calls:
        with suppress(OSError):
            if point := binding.mount_of(Path(target := call.target)):
                folder = identity(
                    str(point / COPIES / copy_folder(call.version) if call.is_hub_cache else point)
                )
                if binding.is_bound(Path(target)):  # Another thread may have unmounted it.
                    shown[target] = folder
    return shown


def _read_context(context: dict[str, str]) -> Owner:
    try:
        owner = Owner(context[protocol.POD_NAMESPACE], context[protocol.POD_NAME], context[protocol.POD_UID])
    except KeyError:
        message = f"the kubelet did not name the Pod; set `podInfoOnMount: true` in the CSIDriver {DRIVER}"
        raise WeightlineError(Code.BAD_REQUEST, message) from None
    return owner


def _call_for(target: str, context: dict[str, str], pod: Pod, claims: dict[str, int]) -> volumes.Acquire:
    """The kubelet names one volume in each call, and the pin must cover them all."""
    if not (spec := spec_of(pod)):
        raise WeightlineError(Code.BAD_REQUEST, "the Pod has no Weightline volume or claim on one")
    spec = replace(spec, gpu_shares=spec.gpu_shares + sum(claims.values()), claims=claims)
    kind = _reads_directly(pod), context.get(HUB_CACHE) == "true", unguarded_claims(pod)
    return volumes.Acquire(target, copy_in(context, pod), owner_of(pod), spec, *kind)


def _require_same_rank(pod: Pod, latest: Pod) -> None:
    if takes_rank_from_label(pod) and rank_label_of(latest) != rank_label_of(pod):
        raise WeightlineError.of(RANK_CHANGED)


def _reads_directly(pod: Pod) -> bool:
    return any((each.volumeAttributes or {}).get(DIRECT_IO) == "true" for each in sources_of(pod).values())


async def _first_of(*work: Coroutine[None, None, T]) -> T:
    """Ends as the first to end does, once the others have been cancelled."""
    tasks = [asyncio.create_task(each) for each in work]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    return next(task for task in tasks if task in done).result()


def _process_behind(writer: asyncio.StreamWriter) -> int:
    credentials = struct.Struct("3i")
    peer = writer.get_extra_info("socket").getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, credentials.size)
    return int(credentials.unpack(peer)[0])


async def _reply(reader: asyncio.StreamReader) -> volumes.Reply:
    """Raises OSError, of which TimeoutError is one."""
    async with asyncio.timeout(PATIENCE_S):
        reply: volumes.Reply = await volumes.receive(reader, volumes.Reply)
    return reply

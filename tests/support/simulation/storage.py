"""Object storage and an etcd member in memory, each beneath the product's real client."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from hashlib import md5
from types import SimpleNamespace
from typing import Any

from aetcd import rpc
from obstore.exceptions import AlreadyExistsError

from tests.support.simulation.clockwork import PROCESS, Process
from weightline.etcd.client import Etcd


class MemoryStore:
    """The calls of obstore that a `Bucket` makes."""

    def __init__(self, on_write: Callable[[Process | None, str], None]) -> None:
        self.objects: dict[str, bytes] = {}
        self.is_away = False
        self.delay_s: Callable[[], float] = lambda: 0.002
        self.is_cut_off: Callable[[], bool] = lambda: False
        self._on_write = on_write

    async def get_async(self, key: str, options: Mapping = {}) -> SimpleNamespace:
        await self._travel()
        if (data := self.objects.get(key)) is None:
            raise FileNotFoundError(key)
        meta, part = (
            {"size": len(data), "e_tag": md5(data).hexdigest(), "last_modified": 0},
            data[slice(*options.get("range", [None]))],
        )
        return SimpleNamespace(meta=meta, bytes_async=lambda: asyncio.sleep(0, part))

    async def put_async(self, key: str, data: bytes, mode: str = "", **_: object) -> dict[str, str]:
        self._on_write(PROCESS.get(), key)
        await self._travel()
        if mode == "create" and key in self.objects:
            raise AlreadyExistsError(key)
        self.objects[key] = bytes(data)
        return {"e_tag": md5(data).hexdigest()}

    async def delete_async(self, key: str) -> None:
        self._on_write(PROCESS.get(), key)
        await self._travel()
        self.objects.pop(key, None)

    async def list(self, folder: str, offset: str | None, chunk_size: int) -> AsyncIterator[list[dict]]:
        await self._travel()
        keys = sorted(key for key in self.objects if key.startswith(f"{folder}/") and key > (offset or ""))
        if keys:
            yield [{"path": key, "size": len(self.objects[key])} for key in keys]

    async def _travel(self) -> None:
        await asyncio.sleep(self.delay_s())
        if self.is_cut_off():
            await asyncio.sleep(3)
            raise ConnectionResetError("the origin does not answer")
        if self.is_away:
            raise ConnectionRefusedError("the origin is away")


class MemoryEtcd(Etcd):
    """One member with no history and no rival, as a founder's is."""

    def __init__(self, pairs: dict[bytes, bytes], revision: int) -> None:
        self.pairs = pairs
        self.revision = revision
        self.closed = self.damaged = False
        self.used_bytes = 0
        self.image_load = asyncio.Lock()
        self.kv = SimpleNamespace(Range=self._range, Txn=self._transact)

    async def call(self, method: Callable[..., Awaitable[Any]], request: Any, timeout_s: float = 1.0) -> Any:
        return method(request)

    async def status(self) -> Any:
        return rpc.StatusResponse()

    async def latest_revision(self, timeout_s: float) -> int:
        return self.revision

    async def pages(self, keys: tuple[bytes, bytes], revision: int) -> AsyncIterator[Any]:
        yield self._range(rpc.RangeRequest(key=keys[0], range_end=keys[1])).kvs

    def _range(self, request: Any) -> Any:
        reply, end = rpc.RangeResponse(), request.range_end or request.key + b"\0"
        reply.header.revision = self.revision
        for key in sorted(key for key in self.pairs if request.key <= key < end):
            reply.kvs.add(key=key, value=self.pairs[key])
        return reply

    def _transact(self, request: Any) -> Any:
        assert not request.compare
        reply = rpc.TxnResponse(succeeded=True)
        reply.header.revision = self.revision
        written = [each.request_put.key or each.request_delete_range.key for each in request.success]
        assert len([*filter(None, written)]) == len({*filter(None, written)}), "etcd refuses a repeated key"
        for each in request.success:
            response = reply.responses.add()
            if each.HasField("request_range"):
                response.response_range.CopyFrom(self._range(each.request_range))
            elif each.HasField("request_put"):
                self.pairs[each.request_put.key] = each.request_put.value
            else:
                self.pairs.pop(each.request_delete_range.key, None)
        return reply

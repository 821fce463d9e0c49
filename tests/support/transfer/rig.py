"""A few agents' transfer services and an origin, all real, in the test's own event loop."""

import asyncio
import socket
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from cryptography import x509

from tests.support.origin.stand_in import StandInOrigin, noise, origin_in_loop, save, write_folder
from weightline.common.chunks import hash_chunks
from weightline.common.config import AgentConfig
from weightline.lab.cuts.network import network_of
from weightline.lab.weights import weights
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Credentials, Role
from weightline.records.manifests import Manifest
from weightline.records.plans import FetchPlan, Peer, Route
from weightline.transfer.codec import FloatCodec
from weightline.transfer.service import Fetch, Transfers

CHUNK = 65536
SHARE = (1 + 0.68) / 2
"""What is left of `half_packing` on a link."""
NO_SOURCE = FetchPlan((Route(origin_after_s=600.0),))


def half_packing() -> bytes:
    """Every other chunk is BF16, and the rest does not pack at all."""
    return b"".join(noise(CHUNK, n) + weights("bf16", CHUNK, n) for n in range(60))


@dataclass
class Model:
    manifest: Manifest
    content: dict[str, bytes]
    """By digest."""

    def digest(self, path: str) -> str:
        return next(file.digest for file in self.manifest.files if file.path == path)


@dataclass
class Machine:
    peer: Peer
    config: AgentConfig
    transfers: Transfers
    damaged: list[str] = field(default_factory=list)

    def path(self, digest: str) -> Path:
        return Path(self.config.dir, digest)

    def hold(self, model: Model) -> None:
        for digest, file in model.manifest.distinct_files().items():
            self.path(digest).write_bytes(model.content[digest])
            chunk_list = hash_chunks(model.content[digest], file.chunk_bytes)
            self.transfers.offer(file, [str(self.path(digest))], lambda known=chunk_list: known)

    def fetch(self, model: Model, plan: FetchPlan | None, urgent: bool = True) -> Fetch:
        return self.transfers.fetch(model.manifest, {d: self.path(d) for d in model.content}, plan, urgent)

    async def finish(self, fetch: Fetch, model: Model) -> None:
        """Waits for the fetch, and checks every byte and chunk list."""
        chunk_lists = await asyncio.wait_for(fetch.wait(), 45)
        for digest, file in model.manifest.distinct_files().items():
            assert self.path(digest).read_bytes() == model.content[digest]
            assert chunk_lists[digest] == hash_chunks(model.content[digest], file.chunk_bytes)

    async def get(self, model: Model, plan: FetchPlan | None) -> None:
        await self.finish(self.fetch(model, plan), model)

    def set_switch(self, flags: int) -> None:
        with open(str(self.config.gate_file), "r+b") as file:
            file.write(bytes([flags]))


class Rig:
    def __init__(self, folder: Path, origin: StandInOrigin, exits: AsyncExitStack) -> None:
        self.folder = folder
        self.origin = origin
        self.authority = Authority.create(folder / "authority")
        self._exits = exits
        self._count = 0

    async def publish(self, files: Mapping[str, bytes], version: str = "model:1") -> Model:
        manifest = await save(self.origin.writer(), version, write_folder(self.folder / version, files))
        return Model(manifest, {file.digest: files[file.path] for file in manifest.files})

    async def origin_sent(self) -> float:
        return await asyncio.to_thread(self.origin.counter, "sent")

    async def machine(
        self,
        authority: Authority | None = None,
        role: Role = Role.AGENT,
        codec: FloatCodec | None = None,
        **settings: Any,
    ) -> Machine:
        name = f"m{self._count}"
        self._count += 1
        home = self.folder / name
        (authority or self.authority).issue(home / "credentials", role, name)
        (home / "disk").mkdir()
        (home / "gate").write_bytes(b"\0")
        # Bound but not listening, which keeps the port from other tests.
        claim = self._exits.enter_context(socket.socket())
        claim.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        claim.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{claim.getsockname()[1]}"
        config = AgentConfig(
            name=name,
            dir=str(home / "disk"),
            credentials=str(home / "credentials"),
            controllers=(address,),
            gpus=1,
            disk_bytes=1 << 40,
            peer_address=address,
            host="127.0.0.1",
            gate_file=str(home / "gate"),
            **({"rack": "r0", "origin": self.origin.access} | settings),
        )
        machine = Machine(
            Peer(name, config.rack, address),
            config,
            Transfers(config, network_of(config.gate_file), codec),
        )
        machine.transfers.on_damage = machine.damaged.append
        await machine.transfers.start()
        self._exits.push_async_callback(machine.transfers.close)
        return machine


@asynccontextmanager
async def transfer_rig(folder: Path) -> AsyncIterator[Rig]:
    async with origin_in_loop(folder / "origin") as origin, AsyncExitStack() as exits:
        yield Rig(folder, origin, exits)


def via(*machines: Machine, origin_after_s: float = 600.0) -> FetchPlan:
    return FetchPlan((Route(tuple(machine.peer for machine in machines), origin_after_s),))


async def until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)


async def holder_of(rig: Rig, model: Model, **settings: object) -> Machine:
    holder = await rig.machine(**settings)
    holder.hold(model)
    return holder


def credential_of(machine: Machine) -> str:
    certificate = x509.load_pem_x509_certificate(
        Credentials(machine.config.credentials).certificate.read_bytes()
    )
    return str(certificate.subject.get_attributes_for_oid(x509.NameOID.ORGANIZATIONAL_UNIT_NAME)[0].value)

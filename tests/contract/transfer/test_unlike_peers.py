"""Chunks pass between agents of different releases, and between different processors."""

import asyncio
import os
import sys
from pathlib import Path
from subprocess import PIPE

import msgspec
import pytest

from tests.support.clusters.releases import build
from tests.support.transfer.rig import SHARE, Model, Rig, half_packing, via
from weightline.transfer import intake, native, outlet
from weightline.transfer.codec import FloatCodec


@pytest.fixture
async def model(rig: Rig) -> Model:
    return await rig.publish({"w": half_packing() + b"tail", "c": b"1", "empty": b""})


@pytest.fixture(scope="module")
def release(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return build("0.9.0", tmp_path_factory.mktemp("release"))


@pytest.mark.parametrize("encrypt", [True, False])
async def test_packed_chunks_pass_through_the_last_release(
    release: Path, rig: Rig, model: Model, encrypt: bool
) -> None:
    holder, old, child = [await rig.machine(codec=FloatCodec(), encrypt_transfers=encrypt) for _ in range(3)]
    holder.hold(model)
    await old.transfers.close()
    orders = msgspec.json.encode((old.config, model.manifest, via(holder)))
    command = sys.executable, Path(__file__).with_name("relaying_machine.py"), orders
    process = await asyncio.create_subprocess_exec(
        *command, stdin=PIPE, stdout=PIPE, env=os.environ | {"PYTHONPATH": str(release)}
    )
    try:
        assert (await process.stdout.readline()).startswith(bytes(release))
        await child.get(model, via(old))
    finally:
        process.kill()
        await process.wait()
    for traffic in (holder.transfers.context.outbound, child.transfers.context.inbound):
        assert traffic.wire_bytes < (SHARE + 0.03) * traffic.plain_bytes


async def test_a_processor_with_no_special_instructions_relays_in_tls(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(native.library(), "pump_can_seal", lambda: 0)
    for module in (intake, outlet):
        monkeypatch.setattr(module, "fastest", lambda: native.Instructions.PORTABLE)
    holder, relay, child = [await rig.machine(codec=FloatCodec()) for _ in range(3)]
    holder.hold(model)
    await asyncio.gather(relay.get(model, via(holder)), child.get(model, via(relay)))

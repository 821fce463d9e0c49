"""A fetch with a base makes its chunks from deltas, and takes from a peer only those that come out wrong."""

import asyncio
from itertools import pairwise
from random import Random

import pytest

from tests.support.origin.stand_in import noise
from tests.support.publish.deltas import delta_file, nudged
from tests.support.transfer.rig import CHUNK, NO_SOURCE, Machine, Model, Rig, until, via
from weightline.common.rate_limiter import RateLimiter
from weightline.lab.weights import weights
from weightline.records.manifests import Hop
from weightline.records.plans import FetchPlan, Recipe, Route
from weightline.transfer.service import Fetch

SIZE = 40 * CHUNK + 1234


async def releases(rig: Rig, *shifts: int) -> tuple[list[Model], list[Model]]:
    """Each release has a header that is so much longer than the last one's. Also returns their deltas."""
    contents = [weights("bf16", SIZE, 0)]
    for seed, shift in enumerate(shifts):
        contents.append(noise(shift, seed) + nudged(contents[-1], 0.01, seed))
    models = [await rig.publish({"w": each}, f"model:{n}") for n, each in enumerate(contents)]
    files = (delta_file(*pair, shift) for pair, shift in zip(pairwise(contents), shifts, strict=True))
    return models, [await rig.publish({"w": each}, f"delta:{n}") for n, each in enumerate(files)]


async def holder_of(rig: Rig, *models: Model) -> Machine:
    machine = await rig.machine()
    for model in models:
        machine.hold(model)
    return machine


def rebuild(
    machine: Machine, models: list[Model], deltas: list[Model], plan: FetchPlan, cold: tuple[str, ...] = ()
) -> Fetch:
    hops = (
        Hop(target.manifest.files[0], delta.digest("w"), (base.digest("w"),))
        for (base, target), delta in zip(pairwise(models), deltas, strict=True)
    )
    targets = {digest: machine.path(digest) for digest in models[-1].content}
    return machine.transfers.fetch(models[-1].manifest, targets, plan, True, recipe=Recipe(tuple(hops), cold))


def flip(machine: Machine, model: Model, offset: int) -> None:
    content = bytearray(model.content[model.digest("w")])
    content[offset] ^= 0x10
    machine.path(model.digest("w")).write_bytes(content)


@pytest.mark.parametrize("shifts", [(0,), (32,), (0,) * 5, (8,) * 20, (0, 3 * CHUNK + 2, 0, 40, 0)])
async def test_a_chain_of_any_alignment_needs_no_source(rig, shifts):
    models, deltas = await releases(rig, *shifts)
    machine = await holder_of(rig, models[0], *deltas)
    await machine.finish(rebuild(machine, models, deltas, NO_SOURCE), models[-1])
    context = machine.transfers.context
    assert (context.rebuilt_bytes, context.inbound.wire_bytes) == (models[-1].manifest.bytes, 0)
    assert machine.path(models[0].digest("w")).read_bytes() == weights("bf16", SIZE, 0)


@pytest.mark.parametrize("damaged", ["base", "record"])
async def test_damage_on_this_disk_costs_one_chunk_and_is_reported(rig, damaged):
    models, deltas = await releases(rig, 0, 0)
    machine, peer = await holder_of(rig, models[0], *deltas), await holder_of(rig, models[-1])
    victim = models[0] if damaged == "base" else deltas[0]
    flip(machine, victim, victim.manifest.bytes // 2)
    await machine.finish(rebuild(machine, models, deltas, via(peer)), models[-1])
    assert machine.transfers.fetched_bytes == machine.transfers.context.unrebuilt_bytes == CHUNK
    await until(lambda: machine.damaged)
    assert machine.damaged == [victim.digest("w")]


@pytest.mark.parametrize("fault", ["noise", "another's", "no delta", "no base", "deleted base", "short base"])
async def test_with_a_useless_input_the_file_comes_from_a_peer(rig, fault):
    models, deltas = await releases(rig, 0, 0)
    wrong = {"noise": await rig.publish({"w": noise(9000, 1)}, "noise:1"), "another's": deltas[1]}
    models, deltas = models[:2], [wrong.get(fault, deltas[0])]
    held = [models[0]] * (fault != "no base") + deltas * (fault != "no delta")
    machine, peer = await holder_of(rig, *held), await holder_of(rig, models[-1])
    if fault == "deleted base":
        machine.path(models[0].digest("w")).unlink()
    elif fault == "short base":
        machine.path(models[0].digest("w")).write_bytes(b"x")
    await machine.finish(rebuild(machine, models, deltas, via(peer)), models[-1])
    assert machine.transfers.context.unrebuilt_bytes == SIZE
    assert deltas[0].digest("w") not in machine.damaged


async def test_what_an_earlier_attempt_left_is_kept_only_where_it_is_right(rig):
    models, deltas = await releases(rig, 0)
    machine, digest = await holder_of(rig, models[0], *deltas), models[1].digest("w")
    machine.path(digest).write_bytes(models[1].content[digest][: 10 * CHUNK + 5] + noise(3 * CHUNK, 1))
    await machine.finish(rebuild(machine, models, deltas, NO_SOURCE), models[-1])
    assert machine.transfers.context.rebuilt_bytes == SIZE - 10 * CHUNK


async def test_a_peer_with_no_base_waits_for_one_whose_delta_is_on_its_way(rig):
    models, deltas = await releases(rig, 0)
    machine, bare = await holder_of(rig, models[0], *deltas), await rig.machine()
    machine.transfers.context.served.expected = frozenset(models[1].content)
    waiting = bare.fetch(models[1], via(machine))
    await until(lambda: (reason := waiting.work().reason) and "waiting for a delta" in reason.message)
    rebuilding = rebuild(machine, models, deltas, NO_SOURCE)
    await asyncio.gather(bare.finish(waiting, models[1]), machine.finish(rebuilding, models[1]))


async def test_no_change_to_a_delta_that_passes_its_own_hash_gives_wrong_bytes(rig):
    models, deltas = await releases(rig, 6, 6)
    machine, peer, random = (
        await holder_of(rig, models[0], *deltas),
        await holder_of(rig, models[-1]),
        Random(1),
    )
    for number in range(30):
        content = bytearray(deltas[number % 2].content[deltas[number % 2].digest("w")])
        content[random.randrange(random.choice([250, len(content)]))] ^= 1 << random.randrange(8)
        machine.hold(wrong := await rig.publish({"w": bytes(content)}, f"wrong:{number}"))
        fetch = rebuild(machine, models, [deltas[0], wrong] if number % 2 else [wrong, deltas[1]], via(peer))
        await machine.finish(fetch, models[-1])
        await fetch.close()
        machine.path(models[-1].digest("w")).unlink()
    assert machine.transfers.context.unrebuilt_bytes and not machine.damaged


async def test_a_peer_leaves_a_rebuilder_whose_disk_is_slow(rig):
    models, deltas = await releases(rig, 0)
    slow, sound = await holder_of(rig, models[0], *deltas), await holder_of(rig, models[1])
    slow.transfers.context.disk_reads = RateLimiter(1000)
    rebuilding = rebuild(slow, models, deltas, NO_SOURCE, cold=(models[0].digest("w"),))
    await until(lambda: rebuilding._explain(0).slow)
    await (await rig.machine()).get(models[1], FetchPlan((Route((slow.peer, sound.peer), 600.0),)))
    assert sound.transfers.sent_bytes

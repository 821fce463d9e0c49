"""What an operator can do to the catalog: back it up, restore it, accept a loss, replace a controller."""

import asyncio
from collections.abc import AsyncIterator, Collection
from pathlib import Path
from time import monotonic, time

from msgspec.structs import replace

from weightline.catalog import absence, codec
from weightline.catalog.backup import BackupInfo, Pairs, check_backup, check_same_cluster, write_backup
from weightline.catalog.etcd import Etcd, UnavailableError
from weightline.catalog.news import Membership, Override
from weightline.catalog.store import Catalog
from weightline.protocol.config import MemberConfig
from weightline.records.manifests import Manifest
from weightline.records.reasons import Code, WeightlineError

_OPENING_S = 600.0


async def back_up(catalog: Catalog) -> AsyncIterator[bytes]:
    """The whole catalog at one revision, no older than the call. Writes go on meanwhile."""
    etcd = catalog.connection()
    revision = await etcd.latest_revision(2.0)
    header = codec.decode_header(await etcd.get(codec.HEADER_KEY, revision) or b"")
    info = BackupInfo(header.format, header.generation, revision, time())
    return write_backup(info, _pages(etcd, info.revision))


async def _pages(etcd: Etcd, revision: int) -> AsyncIterator[Pairs]:
    async for pairs in etcd.checked_pairs(revision):
        yield [(key, value) for key, value in pairs if key != codec.HEADER_KEY]


async def restore(
    catalog: Catalog,
    backup: Path,
    discard: int | None,
    without: Collection[str],
    answered: Collection[str] | None = None,
    saved: Collection[Manifest] = (),
) -> None:
    """Begins a new generation from `backup`. If a replica holds data, `discard` must be its generation.

    `saved` are the versions that this cluster is known to have.
    """
    replica = catalog.replica
    info = await asyncio.to_thread(check_backup, backup)
    await asyncio.to_thread(check_same_cluster, backup, saved)
    _check_absent(catalog, without, await _knock(catalog, without), answered)
    if (current := replica.rejoin.known_generation(monotonic())) and discard != current:
        raise WeightlineError(
            Code.CONFLICT,
            f"the replicas hold generation {current}, and a restore undoes all since the backup; "
            f"to go ahead, add --discard {current}",
        )
    replica.backup = backup
    try:
        after = max(info.generation, time())
        await _await_opening(catalog, replica.rejoin.order(tuple(sorted(without)), True, monotonic(), after))
    finally:
        replica.backup = None


async def accept_loss(
    catalog: Catalog, without: Collection[str], answered: Collection[str] | None = None
) -> None:
    """Begins a new generation from the freshest disk at hand. `without` names the absent or the emptied."""
    signs = await _knock(catalog, without)
    rejoin = catalog.replica.rejoin
    blockers = rejoin.waiting_for or rejoin.lost_disks
    if not blockers:
        raise WeightlineError(
            Code.CONFLICT, "the catalog is not waiting for anyone, so there is no loss to accept"
        )
    if set(without) != set(blockers):
        raise WeightlineError(
            Code.CONFLICT,
            f"{rejoin.name} is waiting for {', '.join(blockers)}; to go on without, name exactly those",
        )
    _check_absent(catalog, rejoin.waiting_for, signs, answered)
    await _await_opening(catalog, rejoin.order(rejoin.waiting_for, False, monotonic(), time()))


async def _knock(catalog: Catalog, names: Collection[str]) -> dict[str, absence.Sign]:
    replica = catalog.replica
    return await absence.knock(replica.config, [member for member in replica.members if member.name in names])


def _check_absent(
    catalog: Catalog, named: Collection[str], signs: dict[str, absence.Sign], answered: Collection[str] | None
) -> None:
    """A controller that is cut off takes the others for dead, and going on alone would drop their writes."""
    rejoin = catalog.replica.rejoin
    if rejoin.own.override:
        raise WeightlineError(Code.CONFLICT, "a new generation is being started already")
    if catalog.replica.is_replaced:
        raise UnavailableError(f"{rejoin.name} has been replaced")
    if set(absent := rejoin.absent(monotonic())) != set(named):
        heard = f"nothing from {', '.join(absent)}" if absent else "every controller"
        fix = "bring them back, or name exactly those with --without" if absent else "leave out --without"
        raise WeightlineError(Code.CONFLICT, f"{rejoin.name} hears {heard}; {fix}")
    of_absent = {name: signs.get(name, absence.Sign.NONE) for name in absent}
    absence.check_gone(rejoin.name, len(rejoin.own.membership.members), of_absent, answered)


async def _await_opening(catalog: Catalog, override: Override) -> None:
    rejoin, give_up_at = catalog.replica.rejoin, monotonic() + _OPENING_S
    while not (catalog.loaded and catalog.generation >= override.generation):
        begun = rejoin.known_generation(monotonic()) >= override.generation
        if monotonic() > give_up_at or not (begun or rejoin.own.override):
            raise WeightlineError(
                Code.CONFLICT, "no new generation has opened; `weightline catalog status` shows the replicas"
            )
        await asyncio.sleep(0.05)


async def replace_controller(catalog: Catalog, old: str, new: MemberConfig) -> None:
    """`old` keeps its vote until `new` has started and caught up. Safe to repeat."""
    etcd = catalog.connection()
    while True:
        stored = await etcd.get(codec.HEADER_KEY, await etcd.latest_revision(2.0)) or b""
        header = codec.decode_header(stored)
        membership = _replaced(header.membership, old, header.serials.get(old, ""), new)
        changed = codec.seal(codec.HEADER_KEY, replace(header, membership=membership))
        if membership == header.membership or await etcd.swap(codec.HEADER_KEY, stored, changed):
            return catalog.replica.rejoin.learn(membership)


def _replaced(before: Membership, old: str, serial: str, new: MemberConfig) -> Membership:
    leaver = next((member for member in before.members if member.name == old), None)
    if leaver is None:
        if new in before.members:
            return before
        names = ", ".join(member.name for member in before.members)
        raise WeightlineError(Code.NOT_FOUND, f"no controller is called {old!r}; there are {names}")
    if new.name in before.replaced or any(member.name == new.name for member in before.everyone):
        raise WeightlineError(
            Code.CONFLICT, f"the name {new.name} is or was in use; give the new controller another"
        )
    for member in before.everyone:
        if member != leaver and (shared := _addresses(member) & _addresses(new)):
            raise WeightlineError(Code.CONFLICT, f"{member.name} already uses {min(shared)}")
    # At the same address the old one cannot run again, and its seat passes on as after a lost disk.
    leaving = before.leaving + ((leaver,) if leaver.etcd_peer != new.etcd_peer else ())
    if len(leaving) > max(1, len(before.members) // 2):
        raise WeightlineError(
            Code.CONFLICT, f"{before.leaving[0].name} is still being replaced; start its successor first"
        )
    members = tuple(new if member == leaver else member for member in before.members)
    return Membership(before.version + 1, members, leaving, before.replaced | {old: serial})


def _addresses(member: MemberConfig) -> set[str]:
    return {member.api, member.address, member.etcd_client, member.etcd_peer}

"""What an operator can do to the catalog: back it up, restore it, accept a loss, replace a controller."""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Collection
from pathlib import Path
from time import monotonic, time

from msgspec.structs import replace

from weightline.catalog.catalog import Catalog
from weightline.common.config import MemberConfig
from weightline.etcd import codec, staging
from weightline.etcd.backup import BackupInfo, Pairs, check_backup, write_backup
from weightline.etcd.client import Etcd, UnavailableError
from weightline.etcd.gossip import Membership, Override
from weightline.etcd.lasting import Lasting
from weightline.etcd.reconciling import Keys, Restoration
from weightline.etcd.supervisor import absence
from weightline.etcd.supervisor.roster import peer_url
from weightline.records.reasons import Code, WeightlineError
from weightline.records.replicas import SEEMS_CUT_OFF

MAX_CONTROLLERS = 7
_OPENING_S = 600.0
_NOT_SAVED = (codec.HEADER_KEY, codec.DELETIONS_KEY, codec.CENSUS_KEY)


async def back_up(catalog: Catalog) -> AsyncGenerator[bytes, None]:
    """The whole catalog at one revision, no older than the call. Writes go on meanwhile."""
    etcd = catalog.connection()
    revision = await staging.finish(etcd)
    header = codec.decode_header(await etcd.get(codec.HEADER_KEY, revision) or b"")
    info = BackupInfo(
        header.format,
        header.generation,
        revision,
        time(),
        header.cluster,
        header.serials,
        header.predecessors,
    )
    return write_backup(info, _pages(etcd, info.revision))


async def _pages(etcd: Etcd, revision: int) -> AsyncIterator[Pairs]:
    async for pairs in etcd.checked_pairs(revision):
        yield [pair for pair in pairs if pair[0] not in _NOT_SAVED and not pair[0].startswith(staging.PREFIX)]


async def restore(
    catalog: Catalog,
    backup: Path,
    discard: int | None,
    without: Collection[str],
    answered: Collection[str] | None = None,
    lasting: Lasting | None = None,
    lost_keys: Keys | None = None,
    seen_stopped: bool = False,
    may_lack_facts: bool = False,
) -> None:
    """Begins a new generation from `backup`. If a replica holds data, `discard` must be its generation.

    `lasting` is applied on top of the backup. `lost_keys` is given only with another cluster's.
    """
    replica = catalog.replica
    info = await asyncio.to_thread(check_backup, backup)
    # Every member stops for a restore, and only this one may found.
    if why := await replica.obstacle_to_restoring(backup):
        raise cannot_restore(catalog, why)
    signs = await _knock(catalog, without)
    is_cut_off = not seen_stopped and await _seems_cut_off(catalog, signs)
    _check_absent(catalog, without, signs, answered, is_cut_off)
    _check_levels(catalog, info.format)
    _check_discarded(catalog, discard)
    _check_room(catalog, backup.stat().st_size)
    serials = info.serials if lost_keys is None else {}
    made = info.generation, info.revision
    replica.restoration = Restoration(
        backup, made, lasting or Lasting(info.cluster), serials, lost_keys, may_lack_facts
    )
    try:
        after = max(info.generation, time())
        await _await_opening(catalog, replica.rejoin.order(tuple(sorted(without)), True, monotonic(), after))
    finally:
        replica.restoration = None
    if catalog.generation != replica.restored:
        raise WeightlineError(
            Code.CONFLICT,
            f"another command began generation {catalog.generation}, so this backup was not restored",
        )


def cannot_restore(catalog: Catalog, why: str) -> WeightlineError:
    name = catalog.replica.rejoin.name
    message = f"{name} cannot restore, because {why}; mend that, or send the backup to another controller"
    return WeightlineError(Code.CONFLICT, message)


def _check_levels(catalog: Catalog, needed: int) -> None:
    heard = catalog.replica.rejoin.recent(monotonic())
    if older := sorted(name for name, news in heard.items() if news.level < needed):
        message = f"the backup has format {needed}; first upgrade {', '.join(older)}"
        raise WeightlineError(Code.CONFLICT, message, "upgrade_unfinished")


def _check_discarded(catalog: Catalog, discard: int | None) -> None:
    if (current := catalog.replica.rejoin.known_generation(monotonic())) and discard != current:
        raise WeightlineError(
            Code.CONFLICT,
            f"the replicas hold generation {current}, and a restore undoes all since the backup; "
            f"to go ahead, add --discard {current}",
        )


def _check_room(catalog: Catalog, size: int | None = None) -> None:
    """A generation cannot be called off once it is founded, and stays closed until enough have copied it."""
    if why := catalog.replica.lack_of_room(size):
        raise WeightlineError(Code.CONFLICT, why)


async def accept_loss(
    catalog: Catalog,
    without: Collection[str],
    answered: Collection[str] | None = None,
    seen_stopped: bool = False,
) -> None:
    """Begins a new generation from the freshest disk at hand. `without` names the absent or the emptied."""
    signs = await _knock(catalog, without)
    is_cut_off = not seen_stopped and await _seems_cut_off(catalog, signs)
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
    _check_absent(catalog, rejoin.waiting_for, signs, answered, is_cut_off)
    _check_room(catalog)
    await _await_opening(catalog, rejoin.order(rejoin.waiting_for, False, monotonic(), time()))


async def _knock(catalog: Catalog, names: Collection[str]) -> dict[str, absence.Sign]:
    replica = catalog.replica
    members = [member for member in replica.members if member.name in names]
    return await absence.knock(replica.config, members, replica.network)


async def _seems_cut_off(catalog: Catalog, signs: dict[str, absence.Sign]) -> bool:
    """Whether a majority of the controllers is silent, and so are the machines and the origin."""
    replica, silent = catalog.replica, sum(sign is absence.Sign.NONE for sign in signs.values())
    if 2 * silent <= len(replica.rejoin.own.membership.members) or not replica.hears_outside:
        return False
    return not await replica.hears_outside()


def _check_absent(
    catalog: Catalog,
    named: Collection[str],
    signs: dict[str, absence.Sign],
    answered: Collection[str] | None,
    is_cut_off: bool,
) -> None:
    """Refuses to go on without controllers that may still be at work.

    A controller that is cut off takes the others for dead, and going on alone would drop their writes.
    """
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
    if is_cut_off:
        raise WeightlineError(
            Code.CONFLICT,
            f"{rejoin.name} hears no machine and cannot reach the origin either, so it seems to be cut off "
            f"while {', '.join(absent)} may be at work; mend its network, or start a machine or the origin",
            SEEMS_CUT_OFF,
        )


async def _await_opening(catalog: Catalog, override: Override) -> None:
    rejoin, give_up_at = catalog.replica.rejoin, monotonic() + _OPENING_S
    while not (catalog.loaded and catalog.generation >= override.generation):
        begun = rejoin.known_generation(monotonic()) >= override.generation
        if monotonic() > give_up_at or not (begun or rejoin.own.override):
            raise WeightlineError(
                Code.CONFLICT, "no new generation has opened; `weightline catalog status` shows the replicas"
            )
        await asyncio.sleep(0.05)


async def end_recovery(catalog: Catalog, generation: int) -> None:
    """Notes that every version at the origin is in that generation of the catalog."""
    await _change_header(
        catalog,
        lambda header: replace(header, recovering=False) if header.generation == generation else header,
    )
    await catalog.barrier()


async def replace_controller(catalog: Catalog, old: str, new: MemberConfig) -> None:
    """`old` keeps its vote until `new` has started and caught up. Safe to repeat."""

    def replaced(header: codec.Header) -> codec.Header:
        membership = _replaced(header.membership, old, header.serials.get(old, ""), new)
        if membership != header.membership:
            _check_majority_stays(catalog, header.membership, membership, old)
        return replace(header, membership=membership)

    await _change_header(catalog, replaced)


async def add_controller(catalog: Catalog, new: MemberConfig) -> None:
    """`new` gets a vote once it has started and caught up. Safe to repeat."""

    def added(header: codec.Header) -> codec.Header:
        before = header.membership
        if new in before.members:
            return header
        _check_unused(before, new, None)
        states = catalog.replica.states()
        # Controllers that have never run would count towards the majority that a catalog must keep.
        if away := [member.name for member in before.everyone if states.get(member.name) != "voting"]:
            raise WeightlineError(Code.CONFLICT, f"{', '.join(away)} is not voting yet; start it first")
        if len(before.members) >= MAX_CONTROLLERS:
            raise WeightlineError(Code.CONFLICT, f"a cluster has at most {MAX_CONTROLLERS} controllers")
        membership = replace(before, version=before.version + 1, members=(*before.members, new))
        return replace(header, membership=membership)

    await _change_header(catalog, added)


async def _change_header(catalog: Catalog, change: Callable[[codec.Header], codec.Header]) -> None:
    etcd = catalog.connection()
    while True:
        stored = await etcd.get(codec.HEADER_KEY, await etcd.latest_revision(2.0)) or b""
        header = codec.decode_header(stored)
        changed = change(header)
        is_growing = len(header.membership.everyone) == 1 and changed.membership != header.membership
        if is_growing and catalog.replica.before_growing:
            await catalog.replica.before_growing(changed.membership)
        if changed == header or await etcd.swap(
            codec.HEADER_KEY, stored, codec.seal(codec.HEADER_KEY, changed)
        ):
            return catalog.replica.rejoin.learn(changed.membership)


def _replaced(before: Membership, old: str, serial: str, new: MemberConfig) -> Membership:
    leaver = next((member for member in before.members if member.name == old), None)
    if leaver is None:
        if new in before.members:
            return before
        names = ", ".join(member.name for member in before.members)
        raise WeightlineError(Code.NOT_FOUND, f"no controller is called {old!r}; there are {names}")
    _check_unused(before, new, leaver)
    # At the same address the old one cannot run again, and its seat passes on as after a lost disk.
    leaving = before.leaving + ((leaver,) if leaver.etcd_peer != new.etcd_peer else ())
    members = tuple(new if member == leaver else member for member in before.members)
    # Whoever stood in for `old` goes on to stand in for `new`.
    successors = {each: new.name if name == old else name for each, name in before.successors.items()}
    if leaver in leaving and new.name not in successors.values():
        successors[old] = new.name
    return Membership(before.version + 1, members, leaving, before.replaced | {old: serial}, successors)


def _check_majority_stays(catalog: Catalog, before: Membership, after: Membership, old: str) -> None:
    """A successor that never got a vote has none to hand on, so it can always be replaced in turn."""
    voting = {name for name, state in catalog.replica.states().items() if state == "voting"}
    seated = {seat.url for seat in catalog.replica.rejoin.seats if not seat.learner}
    leavers = [
        each.name
        for each in after.leaving
        if each.name in {*voting, *before.successors} or peer_url(each.etcd_peer) in seated
    ]
    if old in leavers and len(leavers) > max(1, len(before.members) // 2):
        raise WeightlineError(
            Code.CONFLICT, f"{leavers[0]} is still being replaced; start or replace its successor first"
        )
    if old in voting and old in after.barred and 2 * (len(voting) - 1) <= len(before.members):
        raise WeightlineError(
            Code.CONFLICT,
            f"at the same address {old} would lose its vote at once, and no majority would be left; "
            "bring the others back first, or choose another address",
        )


def _check_unused(before: Membership, new: MemberConfig, leaver: MemberConfig | None) -> None:
    if new.name in before.replaced or any(member.name == new.name for member in before.everyone):
        raise WeightlineError(
            Code.CONFLICT, f"the name {new.name} is or was in use; give the new controller another"
        )
    for member in before.everyone:
        if member != leaver and (shared := _addresses(member) & _addresses(new)):
            raise WeightlineError(Code.CONFLICT, f"{member.name} already uses {min(shared)}")


def _addresses(member: MemberConfig) -> set[str]:
    return {member.api, member.address, member.etcd_client, member.etcd_peer}

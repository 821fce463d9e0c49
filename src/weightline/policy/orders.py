"""An agent's orders, and what it holds beyond them."""

from collections.abc import Collection, Iterable, Iterator
from itertools import filterfalse, islice

from msgspec.structs import replace

from weightline.policy.footprint import BLOCK_BYTES
from weightline.policy.shared_caches import cache_for
from weightline.policy.state import CatalogState, Transition
from weightline.records.attachments import Attachment
from weightline.records.commands import AdoptServers
from weightline.records.custody import Custody, CustodyOrders
from weightline.records.deployments import Deployment
from weightline.records.leases import Lease
from weightline.records.machines import Inventory, Machine
from weightline.records.names import delta_name, is_delta, version_of
from weightline.records.orders import Orders
from weightline.records.parts import copy_names, parts_of
from weightline.records.reports import UP, Phase, Report
from weightline.records.sites import Site
from weightline.records.starts import State
from weightline.records.teams import team_of
from weightline.records.versions import Version

MOST_WISHES, MOST_ATTACHED = 256, 8_000
"""In one machine's orders, which must fit a message. A restore has only the servers to go by for the rest."""
_OF_RECORDS = "held", "last", "sole", "evictable", "guarded", "prove", "thin", "suspended"


def orders_for(
    state: CatalogState,
    machine: Machine,
    generation: int,
    revision: int,
    custody: CustodyOrders | None = None,
) -> Orders:
    starts = tuple(state.starts_on[machine.name].values())
    unmountable = {
        start.name: reason
        for start in starts
        if start.owner and (reason := state.pod_access.objection(generation, start.owner, start.spec))
    }
    leases = tuple(state.leases_on.get(machine.name, {}).values())
    lacking = [copy for start in starts if start.state is State.QUEUED for copy in start.spec.versions]
    lacking += [start.reload.version for start in starts if start.reload]
    bases = tuple([rebuild.base for copy in lacking if (rebuild := state.rebuild_on(machine.name, copy))])
    bound = starts if machine.name in state.bound_on else ()
    attachments = {
        s.name: tuple(state.wanted_by[s.name].values()) for s in bound if s.name in state.wanted_by
    }
    deployments = {each.name: each for each in map(state.deployment_of, starts) if each}
    wishes = filter(None, (each.wish_to_keep for each in deployments.values()))
    names = dict.fromkeys(each.attachment for each in state.bound_on.get(machine.name, {}).values())
    attached = (each for each in map(state.attachments.get, names) if each and not each.adopted)
    copies = [*lacking, *(copy for start in starts for copy in start.spec.versions)]
    copies += [each.version for wanted in attachments.values() for each in wanted]
    saved = filter(None, map(state.versions.get, map(version_of, copies)))
    return Orders(
        generation,
        revision,
        machine,
        starts,
        unmountable,
        leases,
        custody,
        attachments=attachments,
        bases=bases,
        shared_caches={s.name: cache for s in starts if s.deployment and (cache := cache_for(state, s))},
        hub_sources={
            each.name: source for each in saved if each.published_from and (source := each.hub_source)
        },
        wishes=tuple(islice(wishes, MOST_WISHES)),
        attached=tuple(islice(attached, MOST_ATTACHED)),
        teams=tuple(sorted({team_of(start, state.teams) for start in starts} - {""})) if state.teams else (),
    )


def indirectly_changed(state: CatalogState, transitions: Iterable[Transition]) -> Iterator[str]:
    """The machines whose orders change with a record that is not theirs: a wish, or a base's next release."""
    for old, new in transitions:
        if type(new) is Version and old is None:
            yield from state.bridged_by(new)
        elif type(new) is Deployment and type(old) is Deployment and new.wish_to_keep != old.wish_to_keep:
            for start in state.with_standbys(new.name):
                yield from start.machines
        elif type(new) is Attachment and type(old) is Attachment and new.revision != old.revision:
            for binding in state.bindings_of.get(new.name, {}).values():
                yield from binding.machines


def custody_for(state: CatalogState, machine: str, generation: int, room_bytes: int) -> CustodyOrders:
    """It takes time in proportion to the machine's copies, so keep it until `leases_changed` names that."""
    inventory = state.inventories.get(machine)
    names = dict.fromkeys((*inventory.versions, *inventory.unlisted) if inventory else ())
    versions = list(filter(None, map(state.holdable, names)))
    retired = [version for version in versions if version.retired]
    deltas = (*inventory.deltas, *filter(is_delta, inventory.begun)) if inventory else ()
    spent = (name for name in deltas if (made := state.versions.get(version_of(name))) and made.purged)
    purged = (*(version.name for version in retired if version.purged), *spent)
    of_versions = CustodyOrders(
        retired=tuple(version.name for version in retired),
        purged=purged,
        room_bytes=room_bytes,
        broken=tuple(version.name for version in versions if version.origin_broken and not version.purged),
        by_rule=tuple(name for name in purged if state.versions[version_of(name)].purged_by_rule),
        has_other_sites=len(state.sites) > 1,
    )
    return amended(of_versions, state, machine, generation, names | state.custody_on.get(machine, {}))


def amended(
    orders: CustodyOrders, state: CatalogState, machine: str, generation: int, changed: Collection[str]
) -> CustodyOrders:
    """What the orders become when only the `Custody` records of these names have changed."""
    lists = {field: list(filterfalse(changed.__contains__, getattr(orders, field))) for field in _OF_RECORDS}
    held, last, sole, evictable, guarded, prove, thin, suspended = lists.values()
    reads = {name: read for name, read in orders.reads.items() if name not in changed}
    for record in filter(None, map(state.custody.get, changed)):
        name, is_current = record.name, record.generation == generation
        if own := record.of(machine):
            held.append(name)
            last += [name] * (len(record.custodians) == 1)
            sole += [name] * record.sole
            if own.read and is_current:
                reads[name] = own.read
        elif not (machine in state.holders.get(name, ()) or machine in state.remains_on.get(name, ())):
            continue
        elif record.marks_others and is_current:
            evictable.append(name)
        else:
            guarded.append(name)
            thin += [name] * (record.covered and is_current)
            suspended += [name] * (record.suspended and is_current)
        if machine in record.proving:
            prove.append(name)
    return replace(orders, reads=reads, **{field: tuple(sorted(names)) for field, names in lists.items()})


def leases_changed(state: CatalogState, transitions: Iterable[Transition]) -> dict[str, None]:
    """The machines whose leases or marks may be other than they were."""
    machines: dict[str, None] = {}
    for old, new in transitions:
        record, concerns_all = new or old, False
        if isinstance(record, Inventory):
            machines[record.name] = None
        elif isinstance(record, Site) and not (old and new):
            machines |= dict.fromkeys(state.machines)
        elif isinstance(record, Lease):
            machines[record.machine] = None
        elif isinstance(record, Version):
            concerns_all = record.retired or (isinstance(old, Version) and old.retired)
            concerns_all |= record.origin_broken != (isinstance(old, Version) and old.origin_broken)
        elif isinstance(record, Custody):
            both = [each for each in (old, new) if isinstance(each, Custody)]
            machines |= {name: None for each in both for name in (*each.machines, *each.proving)}
            marks = {(each.covered, each.thin, each.suspended, each.generation) for each in both}
            concerns_all = len(both) == 1 or len(marks) > 1
        if record and concerns_all:
            for name in copy_names(record) if isinstance(record, Version) else [record.name]:
                machines |= state.holders.get(name, {}) | state.remains_on.get(name, {})
                delta = delta_name(name)
                machines |= state.delta_holders.get(delta, {}) | state.remains_on.get(delta, {})
    return machines


def can_wait(old: Custody | None, new: Custody | None, generation: int) -> bool:
    """Whether the change takes back no mark, and nobody is waiting for it."""
    both = [each for each in (old, new) if each and each.generation == generation]
    if any(each.proving or any(one.read and one.read.urgent for one in each.custodians) for each in both):
        return False
    if not (old and old.covered and old.generation == generation):
        return True
    return new is not None and new.covered and new.thin <= old.thin


class LargestVersion:
    """The room that the largest version takes."""

    def __init__(self) -> None:
        self.bytes = 0
        self._sizes: dict[str, int] = {}

    def follow(self, transitions: Iterable[Transition]) -> bool:
        """Says whether it has changed."""
        before, may_have_shrunk = self.bytes, False
        for old, new in transitions:
            if isinstance(new, Version) and not new.retired:
                if new.name not in self._sizes:
                    self._sizes[new.name] = max(map(_room_of, parts_of(new) or [new]))
                    self.bytes = max(self.bytes, self._sizes[new.name])
            elif isinstance(old, Version):
                may_have_shrunk |= self._sizes.pop(old.name, 0) == self.bytes
        if may_have_shrunk:
            self.bytes = max(self._sizes.values(), default=0)
        return self.bytes != before


def _room_of(version: Version) -> int:
    """No less than its `footprint` as a rule, and far quicker to work out for a whole catalog."""
    size, files = version.packed.bytes, version.packed.file_count
    return size + size // 1000 + (files + 1) * 3 * BLOCK_BYTES


def adoption_for(report: Report, orders: Orders) -> AdoptServers | None:
    """The command to adopt the servers that run although the orders, which the agent has seen, omit them."""
    # An agent that is ahead of these orders, from another controller, may be running a start made since.
    if (report.generation, report.revision) != (orders.generation, orders.revision):
        return None
    running = [held for held in report.holdings if held.phase in UP]
    if not running:
        return None
    known = {start.name for start in orders.starts}.union(orders.machine.lost)
    orphans = tuple(held for held in running if held.start_id not in known)
    if not orphans:
        return None
    exited = tuple(held for held in report.holdings if held.phase is Phase.EXITED)
    return AdoptServers(report.machine, orphans, exited, wishes=report.wishes)

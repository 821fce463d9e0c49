"""What needs a version in this site. `retire`, `purge`, `retain` and every consent go by this."""

from collections.abc import Container, Iterable, Iterator
from enum import Enum, auto
from typing import NamedTuple, assert_never

from weightline.policy.state import CatalogState
from weightline.records.anywhere import Dealings, RemoteStart, Split
from weightline.records.attachments import Attachment, Binding, Stage
from weightline.records.backups import OwnBackups
from weightline.records.catalog import LiveRecord
from weightline.records.changes import LoggedChange
from weightline.records.consents import Consent, Proposal
from weightline.records.custody import Custody
from weightline.records.demand import Demand
from weightline.records.deployments import DeletedDeployments, Deployment
from weightline.records.imports import ImportMark, ImportRound, ImportTrace
from weightline.records.leases import Lease
from weightline.records.machines import Enrolment, Errands, Inventory, Machine
from weightline.records.mirrors import Bid, Mirror, ScrubPlace, Stored
from weightline.records.names import version_of
from weightline.records.pods import PodAccess, PodGroup, PodNeeds
from weightline.records.reasons import Code, WeightlineError
from weightline.records.retention import LastUse, Retention
from weightline.records.rulings import Ruling, Taken
from weightline.records.sites import Invitation, Site, Standing
from weightline.records.starts import Start, State
from weightline.records.teams import NamedToken, Team
from weightline.records.versions import Version


class Use(Enum):
    """Each of them holds back a rule of `retain`, which gives the first as its reason."""

    RELEASE = auto()
    """What a deployment makes up its count with."""
    HALTED_RELEASE = auto()
    STAND_IN = auto()
    """What replaces a deployment's losses until its roll has ended, or what it runs after a restore."""
    WAY_BACK = auto()
    SHARED_CACHE = auto()
    DEPLOYMENT_ATTACHMENT = auto()
    START_ATTACHMENT = auto()
    START = auto()
    LOAD = auto()
    """A running server is taking it or letting it go."""
    AWAITED_LOAD = auto()
    POD = auto()
    NEXT_POD = auto()
    LOST_SERVER = auto()
    KEPT = auto()
    UNHEARD_RELEASE = auto()
    """It may be the release that a restored deployment really has."""
    UNHEARD_SERVER = auto()


BARS_RETIRING = {Use.RELEASE, Use.STAND_IN, Use.DEPLOYMENT_ATTACHMENT, Use.UNHEARD_RELEASE}
BARS_PURGING = {Use.RELEASE, Use.DEPLOYMENT_ATTACHMENT, Use.START_ATTACHMENT, Use.START, Use.LOAD}
_BARS_A_NEW_PURGE = {Use.POD, Use.LOST_SERVER, Use.UNHEARD_SERVER}
"""A purge that has been decided, by another site or before a restore, does not wait for these."""
_UNHEARD = "{} may serve it, until that reports after the restore or an operator declares it dead"
_REASONS = {
    Use.RELEASE: "the deployment {} names it",
    Use.HALTED_RELEASE: "the deployment {} names it",
    Use.STAND_IN: "the deployment {} would go back to it",
    Use.WAY_BACK: "the deployment {} would go back to it",
    Use.SHARED_CACHE: "it is the shared cache of the deployment {}",
    Use.DEPLOYMENT_ATTACHMENT: "it is attached to {}",
    Use.START_ATTACHMENT: "it is attached to {}",
    Use.START: "a start has it",
    Use.LOAD: "a start has it",
    Use.AWAITED_LOAD: "a start has it",
    Use.POD: "a Pod names it",
    Use.NEXT_POD: "a Pod named it a moment ago",
    Use.LOST_SERVER: "a server may still use it on {}, until that answers or an operator declares it dead",
    Use.UNHEARD_RELEASE: _UNHEARD,
    Use.UNHEARD_SERVER: _UNHEARD,
    Use.KEPT: "its copies are kept",
}

_NamedAfterVersions = Version | LastUse
_OfMachines = Machine | Inventory | Errands | Enrolment | Lease | Custody | Demand | PodAccess | PodGroup
_OfStores = Mirror | Bid | Stored | ScrubPlace | OwnBackups | ImportRound | ImportMark | ImportTrace
_OfSites = Ruling | Taken | Retention | Consent | Proposal | Site | Invitation | Standing | Split | Dealings
_Needless = _OfMachines | _OfSites | _OfStores | DeletedDeployments | Team | NamedToken | LoggedChange
"""A new kind of record fails the check of types until it is listed here or read in `_needs_of`."""


class Need(NamedTuple):
    version: str
    use: Use
    holder: str = ""
    alias: str = ""

    @property
    def reason(self) -> str:
        return _REASONS[self.use].format(self.holder)


def needs_for(state: CatalogState, versions: Iterable[str]) -> list[Need]:
    """In the order of `Use`, also for versions of which there is no record. It reads every live start."""
    wanted = dict.fromkeys(versions)
    found = (need for record in _records(state, wanted) for need in _among(wanted, state, record))
    return sorted((*found, *_unheard_needs(state, wanted)), key=lambda need: need.use.value)


def refuse_new_purge(state: CatalogState, version: str) -> None:
    """It need not be in the commit, since nothing can begin to use a retired version."""
    known = state.versions.get(version)
    for need in () if known and known.purged else needs_for(state, [version]):
        if need.use in _BARS_A_NEW_PURGE:
            raise WeightlineError(Code.CONFLICT, f"{version} stays, since {need.reason}", "version_in_use")


def in_use(state: CatalogState) -> set[str]:
    """Those that servers here have, or are about to."""
    records: list[Start | Binding] = [*state.starts.values(), *state.bindings.values()]
    return {version_of(copy) for each in records for copies, *_ in _needs_of(state, each) for copy in copies}


def still_lost(state: CatalogState, use: LastUse) -> dict[str, str]:
    """A machine that is only silent may go on serving."""
    return {
        name: server
        for name, server in use.lost.items()
        if (machine := state.machines.get(name)) and server in machine.lost and not machine.is_given_up
    }


def _unheard_needs(state: CatalogState, versions: Iterable[str]) -> Iterator[Need]:
    """A machine can have been given only what was saved before the restore."""
    if machine := unheard_machine(state):
        is_stale = any(d.stale for d in state.deployments.values()) or _lacks_a_deployment(state)
        for version in filter(None, map(state.versions.get, versions)):
            if not (version.purged or version.after_restore):
                yield Need(version.name, Use.UNHEARD_SERVER, machine)
                if is_stale:
                    yield Need(version.name, Use.UNHEARD_RELEASE, machine)


def _lacks_a_deployment(state: CatalogState) -> bool:
    """Whether one was made after the backup, and has been neither found nor deleted."""
    lost = state.deleted_deployments
    return any(
        name not in state.deployments and not (name in lost.tombstones and at < lost.tombstones[name].at)
        for name, at in lost.changed_at.items()
    )


def unheard_machine(state: CatalogState) -> str:
    """One that has not said since a restore what it runs, and that no operator has given up."""
    names = [name for name, each in state.inventories.items() if each.partial and not each.sequence]
    names += [name for name, each in state.unforgotten.items() if each.unheard and not state.is_alive(name)]
    return min((n for n in names if not (n in state.machines and state.machines[n].is_given_up)), default="")


def _records(state: CatalogState, versions: Iterable[str]) -> Iterator[LiveRecord]:
    for kind, table in state.tables.items():
        if issubclass(kind, _NamedAfterVersions):
            yield from filter(None, map(table.get, versions))
        elif not issubclass(kind, _Needless):
            yield from table.values()


def _among(versions: Container[str], state: CatalogState, record: LiveRecord) -> Iterator[Need]:
    for copies, use, holder in _needs_of(state, record):
        for copy in copies:
            if (version := version_of(copy)) in versions:
                yield Need(version, use, holder, record.alias if isinstance(record, Attachment) else "")


def _needs_of(state: CatalogState, record: LiveRecord) -> Iterator[tuple[Iterable[str], Use, str]]:
    if isinstance(record, Start):
        yield record.spec.versions, Use.START, record.replica_id
        if record.reload:
            yield [record.reload.version], Use.LOAD, record.replica_id
    elif isinstance(record, RemoteStart):
        # Once its site has taken it, that answers for it.
        if record.split:
            yield record.start.spec.versions, Use.START, record.name
    elif isinstance(record, Deployment):
        yield record.target.versions, Use.RELEASE, record.name
        yield record.spec.versions, Use.HALTED_RELEASE, record.name
        yield record.needed_versions, Use.STAND_IN, record.name
        for replica in state.starts_of_deployment.get(record.name, {}).values() if record.restored else ():
            if replica.state is not State.STOPPING:
                yield replica.spec.versions, Use.STAND_IN, record.name
        for spec in filter(None, (record.previous, record.previous_release)):
            yield spec.versions, Use.WAY_BACK, record.name
        if record.shared_cache:
            yield [record.shared_cache.version], Use.SHARED_CACHE, record.name
    elif isinstance(record, Attachment):
        use = Use.START_ATTACHMENT if record.target.is_start else Use.DEPLOYMENT_ATTACHMENT
        yield [record.version], use, str(record.target)
    elif isinstance(record, Binding):
        if record.leases or record.stage is not Stage.FAILED:
            yield [record.version], Use.LOAD if record.leases else Use.AWAITED_LOAD, record.start
    elif isinstance(record, PodNeeds):
        yield record.named, Use.POD, ""
        yield record.lately, Use.NEXT_POD, ""
    elif isinstance(record, LastUse):
        yield from (([record.name], Use.LOST_SERVER, machine) for machine in still_lost(state, record))
    elif isinstance(record, Version):
        if record.keep:
            yield [record.name], Use.KEPT, ""
    elif not isinstance(record, _Needless):
        assert_never(record)

"""The live records, with the indexes that every reader needs."""

from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from typing import Any, TypeVar, cast

from weightline.policy.lineage import Lineage
from weightline.policy.quotas import Quotas
from weightline.policy.uncounted import Uncounted
from weightline.records.anywhere import Dealings, RemoteStart, Split
from weightline.records.attachments import Attachment, Binding, Target
from weightline.records.backups import OwnBackups
from weightline.records.catalog import Change, Deletion, LiveRecord
from weightline.records.changes import LoggedChange
from weightline.records.consents import Consent, Proposal
from weightline.records.custody import Custody
from weightline.records.demand import Demand
from weightline.records.deployments import DeletedDeployments, Deployment
from weightline.records.guidance import Rebuild
from weightline.records.imports import ImportMark, ImportRound, ImportTrace
from weightline.records.leases import Lease
from weightline.records.loads import Wanted
from weightline.records.machines import Enrolment, Errands, Inventory, Machine
from weightline.records.mirrors import Bid, Mirror, ScrubPlace, Stored
from weightline.records.names import delta_name, is_delta, model_of, target_of, version_of
from weightline.records.parts import copy_names, part_manifests, part_names, part_record
from weightline.records.pods import PodAccess, PodGroup, PodNeeds
from weightline.records.retention import LastUse, Retention
from weightline.records.rulings import Fact, Ruling, Taken
from weightline.records.sites import Invitation, Site, Standing
from weightline.records.starts import Start
from weightline.records.teams import NamedToken, Team
from weightline.records.versions import Version

Key = TypeVar("Key")
Filed = TypeVar("Filed", Attachment, Binding, Consent, Deployment)
Transition = tuple[LiveRecord | None, LiveRecord | None]
"""A record before and after a change."""


def machines_in(
    transitions: Iterable[Transition], kinds: tuple[type[Machine | Inventory], ...]
) -> Iterator[str]:
    """The machines of the starts that changed, and those whose record of one of these kinds did."""
    for old, new in transitions:
        if type(new) is Start:
            if new.machine:
                yield new.machine
        elif type(new) in kinds and new:
            yield new.name
        if type(old) is Start:
            if old.machine and not (type(new) is Start and new.machine == old.machine):
                yield old.machine
        elif new is None and type(old) in kinds and old:
            yield old.name


def _file(
    index: dict[Key, dict[str, Filed]],
    keys: Callable[[Filed], Iterable[Key]],
    old: Filed | None,
    new: Filed | None,
) -> None:
    """A record keeps its place. Its keys can differ if another leader's write replaces one that failed."""
    if old:
        for key in set(keys(old)).difference(keys(new) if new else ()):
            del index[key][old.name]
            if not index[key]:
                del index[key]
    if new:
        for key in keys(new):
            index.setdefault(key, {})[new.name] = new


class CatalogState:
    """One table for each kind of live record, and indexes over them."""

    def __init__(self) -> None:
        self.versions: dict[str, Version] = {}
        self.current: dict[str, Version] = {}
        """All versions but those whose purges have ended. Everyday work scans only these."""
        self._departed = 0
        self.parts: dict[str, Version] = {}
        """The records of versions' parts, which are derived and never stored."""
        self._shares: dict[str, tuple[Version, list[str]]] = {}
        """The same for the files that parts have in common, each with the names of those parts."""
        self.lineage = Lineage(self.holdable)
        self._skipped: set[str] = set()
        """The bases of deltas that were known before those bases were."""
        self.machines: dict[str, Machine] = {}
        self._dead: set[str] = set()
        self.inventories: dict[str, Inventory] = {}
        self.unsynced_on: dict[str, None] = {}
        """The machines whose inventories have unsynced copies."""
        self.errands: dict[str, Errands] = {}
        self.enrolments: dict[str, Enrolment] = {}
        self.unforgotten: dict[str, Enrolment] = {}
        self.forgotten: dict[str, Enrolment] = {}
        """These two divide the enrolments, so that everyday work can leave the many forgotten ones out."""
        self.starts: dict[str, Start] = {}
        self.deployments: dict[str, Deployment] = {}
        self._deleted_deployments: dict[str, DeletedDeployments] = {}
        self.demand: dict[str, Demand] = {}
        self._pod_access: dict[str, PodAccess] = {}
        self.pod_groups: dict[str, PodGroup] = {}
        self._pod_needs: dict[str, PodNeeds] = {}
        self.rulings: dict[str, Ruling] = {}
        self.taken: dict[str, Taken] = {}
        self.tags: dict[str, list[str]] = {}
        """By NAME: each NAME:TAG that is in `versions` or `taken`."""
        self.latest_places: dict[str, float] = {}
        """By NAME, the highest place of those. It has an entry only once `latest_save` has been asked."""
        self.retention: dict[str, Retention] = {}
        self.last_uses: dict[str, LastUse] = {}
        self.consents: dict[str, Consent] = {}
        self.consents_by_version: dict[str, dict[str, Consent]] = {}
        """Without those that have ended, and with no empty entries."""
        self.proposals: dict[str, Proposal] = {}
        self.leases: dict[str, Lease] = {}
        self.attachments: dict[str, Attachment] = {}
        self.bindings: dict[str, Binding] = {}
        self.custody: dict[str, Custody] = {}
        self.sites: dict[str, Site] = {}
        self.invitations: dict[str, Invitation] = {}
        self.standings: dict[str, Standing] = {}
        self.import_rounds: dict[str, ImportRound] = {}
        self.import_traces: dict[str, ImportTrace] = {}
        self.import_marks: dict[str, ImportMark] = {}
        self.remote_starts: dict[str, RemoteStart] = {}
        self.splits: dict[str, Split] = {}
        self.dealings: dict[str, Dealings] = {}
        self.teams: dict[str, Team] = {}
        self.tokens: dict[str, NamedToken] = {}
        self.changes: dict[str, LoggedChange] = {}
        self.mirrors: dict[str, Mirror] = {}
        self.bids: dict[str, Bid] = {}
        self.stored: dict[str, Stored] = {}
        self.scrub_places: dict[str, ScrubPlace] = {}
        self.own_backups: dict[str, OwnBackups] = {}
        self.tables: dict[type, dict[str, Any]] = {
            Version: self.versions,
            Machine: self.machines,
            Inventory: self.inventories,
            Errands: self.errands,
            Enrolment: self.enrolments,
            Start: self.starts,
            Deployment: self.deployments,
            DeletedDeployments: self._deleted_deployments,
            Demand: self.demand,
            PodAccess: self._pod_access,
            PodGroup: self.pod_groups,
            PodNeeds: self._pod_needs,
            Ruling: self.rulings,
            Taken: self.taken,
            Retention: self.retention,
            LastUse: self.last_uses,
            Consent: self.consents,
            Proposal: self.proposals,
            Lease: self.leases,
            Attachment: self.attachments,
            Binding: self.bindings,
            Custody: self.custody,
            Site: self.sites,
            Invitation: self.invitations,
            Standing: self.standings,
            ImportRound: self.import_rounds,
            ImportTrace: self.import_traces,
            ImportMark: self.import_marks,
            RemoteStart: self.remote_starts,
            Split: self.splits,
            Dealings: self.dealings,
            Team: self.teams,
            NamedToken: self.tokens,
            LoggedChange: self.changes,
            Mirror: self.mirrors,
            Bid: self.bids,
            Stored: self.stored,
            ScrubPlace: self.scrub_places,
            OwnBackups: self.own_backups,
        }
        # Dicts, not sets, so that iteration order repeats from run to run.
        self.starts_on: defaultdict[str, dict[str, Start]] = defaultdict(dict)
        self.starts_of_deployment: defaultdict[str, dict[str, Start]] = defaultdict(dict)
        """Its replicas, and neither their members nor its standbys."""
        self.standbys_of: defaultdict[str, dict[str, Start]] = defaultdict(dict)
        """Also those that drain in order to stand by."""
        self.rolled_back_by: dict[str, dict[str, Deployment]] = {}
        """By version, with no empty entries."""
        self.members: dict[str, dict[int, Start]] = {}
        """The live members of each group, by rank. One on a silent machine may outlive its replica."""
        self.holders: defaultdict[str, dict[str, None]] = defaultdict(dict)
        self.delta_holders: dict[str, dict[str, None]] = {}
        self.remains_on: defaultdict[str, dict[str, None]] = defaultdict(dict)
        """By version: the machines that have some of its files, but no listed copy."""
        self.leases_on: defaultdict[str, dict[str, Lease]] = defaultdict(dict)
        self.attachments_of: dict[Target, dict[str, Attachment]] = {}
        self.bindings_of: dict[str, dict[str, Binding]] = {}
        self.bindings_on: dict[str, dict[str, Binding]] = {}
        self.bound_on: dict[str, dict[str, Binding]] = {}
        """The bindings by attachment, by replica and by machine. These have no empty entries."""
        self.wanted_by: dict[str, dict[str, Wanted]] = {}
        """The same as orders, by the id of each server."""
        self.custody_on: defaultdict[str, dict[str, None]] = defaultdict(dict)
        """By machine: the versions of which it has custody."""
        self.remote_starts_at: defaultdict[str, dict[str, RemoteStart]] = defaultdict(dict)
        """By the site that was given them."""
        self.start_of_pod: dict[str, Start] = {}
        """By the Pod's UID."""
        self._uncounted = Uncounted(self.machines)
        self.quotas = Quotas(self.teams, self.deployments, self.starts_of_deployment, self._uncounted_gpus)

    def _uncounted_gpus(self) -> int:
        return self._uncounted.gpus(self._awaits_unheard)

    def is_counted(self, machine: str) -> bool:
        """Whether quotas leave room for what it may be running."""
        return self.is_alive(machine) or (self._awaits_unheard and self.enrolments[machine].unheard)

    @property
    def _awaits_unheard(self) -> bool:
        """A machine that was not alive in the backup may be gone for good, so it is awaited only at first."""
        return bool(self.deleted_deployments.unknown_since) or self.deleted_deployments.awaits_unheard

    @property
    def pod_access(self) -> PodAccess:
        return next(iter(self._pod_access.values()), PodAccess())

    @property
    def pod_needs(self) -> PodNeeds:
        return next(iter(self._pod_needs.values()), PodNeeds())

    @property
    def deleted_deployments(self) -> DeletedDeployments:
        return next(iter(self._deleted_deployments.values()), DeletedDeployments())

    def news_in(self, fact: Fact) -> Fact | None:
        """What the record becomes by it, unless that is what it is already."""
        known = self.tables[type(fact)].get(fact.name)
        return merged if fact != known and (merged := fact.merged(known)) != known else None

    def new_consent(self, consent: Consent) -> Consent | None:
        """The same for a consent. The ruling that it was for replaces it."""
        known, ruling = self.consents.get(consent.name), self.rulings.get(consent.version)
        return None if consent.merged(known) == known or consent.is_settled_by(ruling) else consent

    def holdable(self, name: str) -> Version | None:
        """The record of a version, of a part of one, of a `Share` of several parts, or of their deltas."""
        if found := self.versions.get(name) or self.parts.get(name):
            return found
        if is_delta(name):
            return self.lineage.record(name)
        return self._shares[name][0] if name in self._shares else None

    def containing(self, name: str) -> list[str]:
        """The other copies that have all the files of this part or share."""
        if is_delta(name):
            return list(map(delta_name, self.containing(target_of(name))))
        if name in self._shares:
            return [version_of(name), *self._shares[name][1]]
        return [version_of(name)] if name in self.parts else []

    def sources(self, name: str) -> dict[str, None]:
        """The machines that could feed it: its holders, and those of a copy that contains it."""
        holders = self.delta_holders if is_delta(name) else self.holders
        found = holders.get(name, {})
        for other in self.containing(name):
            found = found | holders.get(other, {})
        return found

    def writing_back(self, name: str) -> dict[str, None]:
        """The machines whose copies of it are verified, and have yet to reach their disks."""
        return {machine: None for machine in self.unsynced_on if name in self.inventories[machine].unsynced}

    def stopgaps(self, name: str) -> dict[str, None]:
        """The machines that have all its files in an unlisted copy. They feed it if no source can."""
        found: dict[str, None] = {}
        for copy in (name, *self.containing(name)):
            left = (each for each in self.remains_on.get(copy, ()) if copy in self.inventories[each].intact)
            found |= self.writing_back(copy) | dict.fromkeys(left)
        return found

    def feeders(self, name: str) -> dict[str, None]:
        return self.sources(name) | self.stopgaps(name)

    def rebuild_on(self, machine: str, copy: str) -> Rebuild | None:
        """From the nearest base that the machine holds, even if it has yet to write it all to its disk."""
        for way in self.lineage.ways(copy):
            for base in (way.base, *self.containing(way.base)):
                is_unsynced = machine in self.unsynced_on and base in self.inventories[machine].unsynced
                if is_unsynced or machine in self.holders.get(base, ()):
                    return Rebuild(base, way.deltas)
        return None

    def bridged_by(self, saved: Version) -> dict[str, None]:
        """For a version that is new here: the machines from whose copies it may lead on to later releases."""
        if saved.name not in self._skipped:
            return {}
        bases = {version_of(way.base) for copy in copy_names(saved) for way in self.lineage.ways(copy)}
        return {machine: None for name in (saved.name, *sorted(bases)) for machine in self.holding_any(name)}

    def holding_any(self, version: str) -> dict[str, None]:
        """The machines with the version or a part of it."""
        names = copy_names(self.versions[version]) if version in self.versions else [version]
        return {machine: None for name in names for machine in self.holders.get(name, ())}

    def with_files_of(self, version: str | None) -> list[str]:
        """The machines with a copy of it, or of any version, even if that is withdrawn or in write-back."""
        if version is None:
            return [machine for machine, inventory in self.inventories.items() if inventory.held]
        found = self.holding_any(version)
        for name in copy_names(self.versions[version]) if version in self.versions else [version]:
            left = (each for each in self.remains_on.get(name, ()) if name in self.inventories[each].remains)
            found |= self.writing_back(name) | dict.fromkeys(left)
        return list(found)

    def keyless(self) -> list[Enrolment]:
        """The machines that must enrol again, or that are listed although their keys were revoked."""
        listed = (self.forgotten[name] for name in self.forgotten.keys() & self.machines.keys())
        return [*(each for each in self.unforgotten.values() if each.credential is None), *listed]

    def is_alive(self, machine: str) -> bool:
        return machine in self.machines and not self.machines[machine].dead

    def store_failure(self, machine: str) -> str:
        return inventory.failure if (inventory := self.inventories.get(machine)) else ""

    def is_set_aside(self, machine: str, models: Iterable[str] = ()) -> bool:
        """For every start, or for any of these models."""
        if (record := self.machines.get(machine)) is None:
            return False
        applies = not record.set_aside_for or any(each in record.set_aside_for for each in models)
        return bool((record.set_aside_until and applies) or self.store_failure(machine))

    def live_start(self, id: str) -> Start | None:
        """Whether it is here or at another site."""
        remote = self.remote_starts.get(id)
        return self.starts.get(id, remote.start if remote else None)

    def count_copies(self, version: str) -> int:
        """Dead machines have none. One of each of its parts counts as a copy."""
        holders = self.holders.get(version) or self.delta_holders.get(version, {})
        record = self.versions.get(version)
        sets = min(map(self.count_copies, part_names(record))) if record and record.terms.parts else 0
        return len(holders) - len(holders.keys() & self._dead) + sets

    def live_holders(self, version: str) -> list[str]:
        return [name for name in self.sources(version) if name not in self._dead]

    def bookings(self, start: Start) -> Sequence[Start]:
        """The live starts that hold a replica's GPUs: itself, or its members by rank."""
        if start.group is None:
            return (start,)
        members = self.members.get(start.name, {})
        return [members[rank] for rank in sorted(members)]

    def replica_of(self, start: Start) -> Start:
        """A member's replica, for as long as that is live. Any other start stands for itself."""
        return self.starts.get(start.member.group, start) if start.member else start

    def fellows(self, start: Start) -> Sequence[Start]:
        """The bookings of the replica that it is, or belongs to."""
        return self.bookings(self.replica_of(start))

    def deployment_of(self, start: Start) -> Deployment | None:
        return None if start.disowned else self.deployments.get(start.deployment or "")

    def with_standbys(self, deployment: str) -> list[Start]:
        """Its replicas, and then its standbys."""
        indexes = self.starts_of_deployment, self.standbys_of
        return [start for index in indexes for start in index.get(deployment, {}).values()]

    def attachment(self, name: str) -> Attachment | None:
        """None as soon as its target has gone, although many records take several commits to delete."""
        if (found := self.attachments.get(name)) is None:
            return None
        if found.target.is_start:
            return found if found.target.name in self.starts else None
        deployment = self.deployments.get(found.target.name)
        return found if deployment and deployment.id <= found.revision else None

    def attached_to(self, target: Target) -> list[Attachment]:
        return list(filter(None, map(self.attachment, self.attachments_of.get(target, ()))))

    def replicas_of(self, target: Target, standbys: bool = False) -> Iterable[Start]:
        if target.is_start:
            return filter(None, [self.starts.get(target.name)])
        if standbys:
            return self.with_standbys(target.name)
        return self.starts_of_deployment.get(target.name, {}).values()

    def loads_on(self, machine: str) -> Iterator[tuple[str, str]]:
        """The copies that its servers are given while they run, each with the replica's id."""
        for start in self.starts_on.get(machine, {}).values():
            if start.reload:
                yield start.reload.version, start.replica_id
        for binding in self.bound_on.get(machine, {}).values():
            yield from ((copy, binding.start) for name, copy in binding.leases if name == machine)

    def holders_of_awaited(self, start: Start) -> list[Start]:
        """The other starts that hold or await any GPU that this one awaits."""
        gpus = set(start.awaited_gpus)
        beside = self.starts_on.get(start.machine or "", {}).values() if gpus else ()
        return [each for each in beside if each.name != start.name and not gpus.isdisjoint(each.booked_gpus)]

    def winners_over(self, start: Start) -> list[Start]:
        """The starts that await GPUs of its replica, and to which it must give way."""
        return [
            other
            for booking in self.fellows(start)
            for other in self.starts_on.get(booking.machine or "", {}).values()
            if other.awaited_gpus
            and booking.gives_way_to(other)
            and not set(other.awaited_gpus).isdisjoint(booking.booked_gpus)
        ]

    def apply(self, change: Change) -> Transition:
        """Records that are not live change nothing and give (None, None)."""
        if type(change) is Start:
            earlier, self.starts[change.name] = self.starts.get(change.name), change
            self._index_start(earlier, change)
            return earlier, change
        if type(change) is Deletion:
            table, new = self.tables.get(change.kind), None
        else:
            table, new = self.tables.get(type(change)), cast(Any, change)
        if table is None:
            return None, None
        if new is None:
            old = table.pop(change.name, None)
        else:
            old, table[change.name] = table.get(change.name), new
        if table is self.starts:
            self._index_start(old, new)
        elif table is self.inventories:
            self._index_inventory(change.name, old, new)
        elif table is self.versions:
            if new and not (new.purged and new.archived and not new.uncleared):
                self.current[new.name] = new
            elif self.current.pop(change.name, None):
                self._tidy()
            self._derive_parts(old, new)
            self.lineage.forget(change.name)
            if new and new.delta and new.delta.base not in self.versions:
                self._skipped.add(new.delta.base)
            self._index_tag(change.name, old, new, self.taken)
        elif table is self.taken:
            self._index_tag(change.name, old, new, self.versions)
        elif table is self.custody:
            self._index_custody(change.name, old, new)
        elif table is self.remote_starts:
            self._index_remote(old, new)
        elif table is self.attachments:
            _file(self.attachments_of, lambda each: [each.target], old, new)
        elif table is self.consents:
            _file(self.consents_by_version, lambda each: [] if each.ended else [each.version], old, new)
        elif table is self.bindings:
            self._index_binding(old, new)
        elif table is self.leases:
            self._index_lease(old, new)
        elif table is self.deployments:
            self.quotas.deployment_changed(change.name)
            _file(self.rolled_back_by, lambda each: each.gone_back_from, old, new)
        elif table is self.teams and not (old and new):
            self.quotas.teams_changed(self.starts)
        elif table is self.machines:
            (self._dead.add if new and new.dead else self._dead.discard)(change.name)
            self._uncounted.machine_changed(change.name, new)
        elif table is self.enrolments:
            self._uncounted.enrolment_changed(change.name, new)
            self.unforgotten.pop(change.name, None)
            self.forgotten.pop(change.name, None)
            if new:
                (self.forgotten if new.is_forgotten else self.unforgotten)[change.name] = new
        if new is None and (table is self.machines or table is self.deployments):
            self._tidy()
        return old, new

    def _tidy(self) -> None:
        """Merely reading these indexes adds an entry, so those of what has gone are swept now and then."""
        self._departed += 1
        if 8 * self._departed > len(self.holders) + len(self.starts_on) + len(self.starts_of_deployment):
            self._departed = 0
            indexes: tuple[tuple[dict[str, Any], Container[str]], ...] = (
                *((each, self.machines) for each in (self.starts_on, self.custody_on, self.leases_on)),
                *((each, self.deployments) for each in (self.starts_of_deployment, self.standbys_of)),
                *((each, self.current) for each in (self.holders, self.remains_on)),
            )
            for index, table in indexes:
                for name in [name for name, each in index.items() if not (each or name in table)]:
                    del index[name]

    def _index_start(self, old: Start | None, new: Start | None) -> None:
        if old and old.machine:
            del self.starts_on[old.machine][old.name]
        if old and old.member:
            del self.members[old.member.group][old.member.rank]
            if not self.members[old.member.group]:
                del self.members[old.member.group]
        elif old and old.deployment and not old.disowned:
            del (self.standbys_of if old.stands_aside else self.starts_of_deployment)[old.deployment][
                old.name
            ]
        if old and old.owner and self.start_of_pod.get(old.owner.uid) is old:
            del self.start_of_pod[old.owner.uid]
        if new and new.owner:
            self.start_of_pod[new.owner.uid] = new
        if new and new.machine:
            self.starts_on[new.machine][new.name] = new
        if new and new.member:
            self.members.setdefault(new.member.group, {})[new.member.rank] = new
        elif new and new.deployment and not new.disowned:
            (self.standbys_of if new.stands_aside else self.starts_of_deployment)[new.deployment][
                new.name
            ] = new
        if self.teams or (new and new.deployment) or (old and old.deployment):
            self.quotas.start_changed(old, new)

    def _index_tag(
        self, name: str, old: Version | Taken | None, new: Version | Taken | None, other_table: Container[str]
    ) -> None:
        latest = self.latest_places.pop(model := model_of(name), None)
        if latest is not None and new and (old is None or old.place < latest or new.place >= latest):
            self.latest_places[model] = max(latest, new.place)
        if (old is None) != (new is None) and name not in other_table:
            tags = self.tags.setdefault(model, [])
            (tags.append if old is None else tags.remove)(name)

    def _derive_parts(self, old: Version | None, new: Version | None) -> None:
        manifests = [self.parts.pop(name).manifest for name in part_names(old)] if old else []
        for name in {share.name for manifest in manifests for share in manifest.shares}:
            del self._shares[name]
        if new and new.terms.parts:
            if not old or (old.packed, old.terms) != (new.packed, new.terms):
                manifests = part_manifests(new.manifest, new.terms.parts)
            for manifest in manifests:
                self.parts[manifest.version] = part_record(new, manifest)
                for share in manifest.by_tree()[1:]:
                    if share.version not in self._shares:
                        self._shares[share.version] = part_record(new, share), []
                    self._shares[share.version][1].append(manifest.version)

    def _index_remote(self, old: RemoteStart | None, new: RemoteStart | None) -> None:
        if old:
            del self.remote_starts_at[old.start.site][old.name]
        if new:
            self.remote_starts_at[new.start.site][new.name] = new

    def _index_custody(self, version: str, old: Custody | None, new: Custody | None) -> None:
        for machine in old.machines if old else ():
            del self.custody_on[machine][version]
        for machine in new.machines if new else ():
            self.custody_on[machine][version] = None

    def _index_binding(self, old: Binding | None, new: Binding | None) -> None:
        _file(self.bindings_of, lambda each: [each.attachment], old, new)
        _file(self.bindings_on, lambda each: [each.start], old, new)
        _file(self.bound_on, lambda each: each.machines, old, new)
        if new and new.leases:
            for rank, server in enumerate(new.servers):
                self.wanted_by.setdefault(server, {})[new.name] = new.order(rank)
        elif old and old.leases:
            for server in old.servers:
                del self.wanted_by[server][old.name]
                if not self.wanted_by[server]:
                    del self.wanted_by[server]

    def _index_lease(self, old: Lease | None, new: Lease | None) -> None:
        if old:
            del self.leases_on[old.machine][old.name]
        if new:
            self.leases_on[new.machine][new.name] = new

    def _index_inventory(self, machine: str, old: Inventory | None, new: Inventory | None) -> None:
        self.unsynced_on.pop(machine, None)
        if new and new.unsynced:
            self.unsynced_on[machine] = None
        for version in old.unlisted if old else ():
            self.remains_on[version].pop(machine, None)
        for version in new.unlisted if new else ():
            self.remains_on[version][machine] = None
        for delta in old.deltas if old else ():
            del self.delta_holders[delta][machine]
            if not self.delta_holders[delta]:
                del self.delta_holders[delta]
        for delta in new.deltas if new else ():
            self.delta_holders.setdefault(delta, {})[machine] = None
        before = set(old.versions) if old else set()
        after = set(new.versions) if new else set()
        for version in before - after:
            del self.holders[version][machine]
        for version in after - before:
            self.holders[version][machine] = None

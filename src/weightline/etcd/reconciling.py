"""What must change in a catalog that has lost writes, before it opens again. Pure."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from weightline.etcd.lasting import Lasting, is_drill
from weightline.etcd.restored_deployments import detached_among, doubted_among, restored_deployments
from weightline.policy.scheduler.roles import in_role
from weightline.policy.sites import membership
from weightline.policy.sites.quorum import scopes_of
from weightline.policy.state import CatalogState
from weightline.records.attachments import Attachment, Binding
from weightline.records.catalog import Change, Deletion
from weightline.records.consents import Proposal
from weightline.records.imports import ImportRound
from weightline.records.machines import Duty, Enrolment, Errands, Inventory, Machine
from weightline.records.reasons import Code, Reason
from weightline.records.rulings import Ruling, with_revocations
from weightline.records.sites import Invitation
from weightline.records.starts import EndedStart, Start, State
from weightline.records.versions import Version

Keys = Collection[tuple[str, str]]
"""Pairs of a machine's name and a credential."""


@dataclass(frozen=True)
class Restoration:
    """A backup, and what is to hold on top of it."""

    backup: Path
    made: tuple[int, int]
    """The backup's generation and revision."""
    lasting: Lasting
    serials: dict[str, str]
    lost_keys: Keys | None = None
    """Those of the machines that must enrol again. None if the backup is this cluster's own."""
    may_lack_facts: bool = False

    def facts_with(self, latest: Lasting) -> Lasting:
        """The old catalog went on taking writes while this was planned, so `latest` may have more."""
        facts = self.lasting.merged(latest) if latest.cluster == self.lasting.cluster else self.lasting
        # A list may be older than the backup.
        settings = {name: each for name, each in facts.settings.items() if each.seen > self.made}
        cordons = {name: each for name, each in facts.cordons.items() if each.seen > self.made}
        return replace(facts, settings=settings, cordons=cordons)


def reconcile(
    state: CatalogState, facts: Lasting, lost_keys: Keys | None, now: float, may_lack_facts: bool = False
) -> Iterator[Change]:
    """Drops what a lost write may have changed, and repeats the lasting facts. It names no record twice."""
    enrolments, forgotten = _enrolments(state, facts, lost_keys, now)
    yield from (each for each in enrolments if each != state.enrolments.get(each.name))
    if membership.has_moved(state.sites, facts.sites):
        yield from (Deletion(Ruling, name) for name in state.rulings if name not in facts.rulings)
    yield from membership.changes_for(state.sites, facts.sites)
    standing = with_revocations(facts.standing, state.tokens, scopes_of(state.sites) + scopes_of(facts.sites))
    yield from filter(None, map(state.news_in, standing))
    yield from filter(None, map(state.new_consent, facts.consents.values()))
    yield from (Deletion(Proposal, name) for name in state.proposals)
    if is_drill(facts.cluster):  # It can withdraw no markers, and no other site waits for it.
        yield from (Deletion(ImportRound, name) for name in state.import_rounds)
    # A lost write may have used one up.
    yield from (Deletion(Invitation, name) for name in state.invitations)
    for start in state.starts.values():
        if start.state == State.QUEUED:
            # It may have been placed by a lost write. If its server runs, the scheduler adopts it.
            yield Deletion(Start, start.name)
        elif start.machine in forgotten:
            reason = Reason(Code.MACHINE_DEAD, f"the catalog was restored, and {start.machine} is forgotten")
            yield EndedStart(
                start.name, replace(start, state=State.LOST, reason=reason, endpoint=None, ended_at=now)
            )
            yield Deletion(Start, start.name)
        elif start.stands_aside and start.state is not State.STOPPING:
            # It may have been activated since, which its machine will say.
            yield in_role(replace(start, reload=None, has_turn=False), start.role)
        elif start.reload:
            # Its server may have taken this release and later ones since, and be getting traffic.
            yield replace(start, reload=None, has_turn=False)
    cordoned = facts.cordoned
    for name, machine in state.machines.items():
        # Another cluster's generations say nothing of which of this cluster's agents is the later.
        generation = machine.generation if lost_keys is None else 0
        # An agent that still has a deadline announces it again.
        changed = replace(
            machine,
            duty=_undrained(machine.duty, name in cordoned),
            generation=generation,
            deadline=None,
            notice="",
            resumes=None,
            dead_by_operator=False,  # It may have been mended since.
            uncounted=True,
            overdue=False,
        )
        if name in forgotten:
            yield Deletion(Machine, name)
        elif changed != machine:
            yield changed
    for name, inventory in state.inventories.items():
        # Its machine may have got copies since, and any list that it sends is newer.
        yield Deletion(Inventory, name) if name in forgotten else replace(inventory, sequence=0, partial=True)
    # Other sites may have retired, without this one, the versions whose marks it has ended since.
    rounds = (each.number for each in state.import_rounds.values())
    is_behind = facts.import_round > max(rounds, default=facts.import_round)
    awaits_facts = may_lack_facts or is_behind or state.deleted_deployments.awaits_facts
    yield from (
        Deletion(Errands, name) for name in state.errands if name in forgotten or lost_keys is not None
    )
    detached = detached_among(state, facts.detached)
    yield from (Deletion(Attachment, name) for name in sorted(detached))
    yield from (each for each in doubted_among(state, facts.settings) if each.name not in detached)
    for binding in state.bindings.values():
        if awaits_facts or binding.version in facts.retired or binding.attachment in detached:
            # It would order a load, although it may have been detached. A server that has it will say so.
            yield Deletion(Binding, binding.name)
    yield from restored_deployments(state, facts, now, awaits_facts)
    for version in state.versions.values():
        if (updated := _version(version, facts)) != version:
            yield updated


def _version(version: Version, facts: Lasting) -> Version:
    name, version = version.name, replace(version, after_restore=False)
    if name in facts.purged and not version.purged:
        return replace(version, retired=True, warm=0, keep=0, purged=True, origin_broken=False, damage=())
    if name in facts.retired and not version.retired:
        version = replace(version, retired=True, warm=0, keep=0)
    if name in facts.findings and not (version.purged or version.origin_broken):
        damage = facts.findings[name].damage_of(version)
        version = replace(version, origin_broken=bool(damage), damage=damage)
    return version


def _undrained(duty: Duty, is_cordoned: bool) -> Duty:
    """A drain may have been ended since, and would stop the newer servers."""
    return Duty.CORDONED if is_cordoned or duty is Duty.DRAINING else duty


def _enrolments(
    state: CatalogState, facts: Lasting, lost_keys: Keys | None, now: float
) -> tuple[list[Enrolment], set[str]]:
    """Every enrolment as it should be, and the machines whose key in the backup has been revoked."""
    revoked, enrolled, released, lost = map(
        _by_name,
        (
            facts.revoked_among(state.enrolments.values()),
            facts.keys,
            facts.released,
            [each for each in lost_keys or () if each[1] not in facts.lapsed],
        ),
    )
    enrolments, forgotten, cordoned = [], set(), facts.cordoned
    for name in sorted({*state.enrolments, *revoked, *enrolled, *released, *lost}):
        each = state.enrolments.get(name) or Enrolment(name, None)
        alive = state.is_alive(name)
        # Release 0.6.0 kept the lost key of a machine that was declared dead before it had enrolled again.
        given_up = (
            [each.released_key]
            if each.released_key and not (each.credential or each.unheard or alive)
            else []
        )
        new = {key: now for key in (*revoked[name], *given_up) if key not in each.revoked}
        each = replace(each, revoked=(*each.revoked, *new), revoked_at=each.revoked_at | new)
        if (each.credential or each.released_key) in each.revoked:
            forgotten.add(name)
            each, alive = replace(each, credential=None, released_key=""), False
        void = [*released[name], each.released_key]
        if lost_keys is not None:
            void += [each.credential or "", *lost[name]]
            each = replace(each, credential=None)
        each = replace(each, released_key=_first_unrevoked(void, each))
        is_later = each.credential is None and (key := _first_unrevoked(enrolled[name], each))
        if is_later:
            each = replace(each, credential=key, for_pods=facts.enrolled[key].for_pods)
        # It may have been at work since, although there is no live record of it.
        unheard = bool(is_later) or not (alive or replace(each, unheard=False).is_forgotten)
        is_new = bool(each.credential or each.released_key) and name not in state.machines
        duty = _undrained(each.duty, is_new and name in cordoned)
        enrolments.append(replace(each, unheard=unheard, duty=duty))
    return enrolments, forgotten


def _first_unrevoked(keys: Iterable[str], enrolment: Enrolment) -> str:
    return next((key for key in keys if key and key not in enrolment.revoked), "")


def _by_name(keys: Keys) -> Mapping[str, list[str]]:
    found = defaultdict(list)
    for name, key in sorted(keys):
        found[name].append(key)
    return found

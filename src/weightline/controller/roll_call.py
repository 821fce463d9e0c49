"""Finding out which clusters use the stores, and whose records the origin may lack."""

import math
from collections.abc import Collection
from typing import NamedTuple

from weightline.controller.basics import Basics
from weightline.controller.questioning import Silent, question
from weightline.etcd.lasting import Lasting
from weightline.origin import layout
from weightline.origin.every_store import ask_each
from weightline.origin.neighbours import OUTLIVED, REMOVED, TAKEN_OVER, key_of
from weightline.origin.roll import MISSED, Role, Roll, read_roll
from weightline.origin.store import Origin
from weightline.origin.stores import ANSWER_S
from weightline.origin.tasks import in_parallel
from weightline.policy.sites.places import is_guest
from weightline.records.sites import Site
from weightline.records.versions import Claimant

CLOCKS_APART_S = 3600.0


class Attendance(NamedTuple):
    origin: Origin
    roll: Roll
    """The origin's, with the facts that this cluster remembers to have seen there."""
    serials: dict[str, int]
    """Of every other cluster that any store names, or has named."""
    unheard: dict[str, float]
    silent: Silent = {}

    def in_doubt_of(self, saved: Claimant) -> set[str]:
        """What is saved after a loss has its records. So a cluster that never returns keeps only the old."""
        unheard = {cluster for cluster, since in self.unheard.items() if saved.at <= since + CLOCKS_APART_S}
        return unheard.union(
            cluster
            for cluster, asked in self.silent.items()
            if all(saved.at <= each.at + CLOCKS_APART_S * (each.asker != saved.cluster) for each in asked)
        )

    @property
    def in_doubt_until(self) -> float:
        asked_at = (min(asked).at for asked in self.silent.values())
        return max((*self.unheard.values(), *asked_at), default=-math.inf) + CLOCKS_APART_S


async def call_roll(core: Basics) -> Attendance:
    """It does without the mirrors that are slow, since it remembers what they showed before."""
    origin, facts, own = core.origin, core.recovery.facts, core.catalog.cluster
    # The origin is read last, since it is sealed first.
    present = [each for each in core.stores.mirrors if not each.is_away]
    mirrors, _ = await ask_each(present, lambda each: read_roll(each.bucket), ANSWER_S)
    roll, serials = await read_roll(origin.bucket), dict(facts.neighbours)
    for each in (*mirrors.values(), roll):
        for cluster in sorted(each.named):
            # A cluster that has such a mirror as its origin goes on saving there, and not here.
            is_elsewhere = (
                each is not roll and cluster in each.seals and each.seals[cluster].role == Role.ORIGIN
            )
            serials[cluster] = max(serials.get(cluster, 0), 0 if is_elsewhere else each.serial_of(cluster))
    for fact, about, name in facts.neighbours_facts:
        roll.facts[fact].setdefault(about, set()).add(name)
    serials.pop(own, None)
    has_lost = own in facts.neighbours and not roll.is_whole_for(own, facts.neighbours[own])
    return Attendance(origin, roll, serials, roll.unheard(serials, has_lost))


async def note_attendance(core: Basics, called: Attendance) -> None:
    """Keeps the roll among the lasting facts, which outlast the origin. The leader marks whom that lacks."""
    roll, own, facts = called.roll, core.catalog.cluster, core.recovery.facts
    # Members of the fleet answer for themselves, and there may be very many.
    members = called.serials.keys() - outsiders(core, roll, called.serials, own=())
    seen = {name: min(serial, 1) if name in members else serial for name, serial in called.serials.items()}
    if own in roll.seals and not all(seen.values()):
        seen[own] = roll.seals[own].serial
    news = Lasting(
        own,
        neighbours={name: serial for name, serial in seen.items() if serial > facts.neighbours.get(name, -1)},
        neighbours_facts=frozenset(
            (fact, about, name)
            for fact in (OUTLIVED, REMOVED)
            for about, names in roll.facts[fact].items()
            for name in names
        ).difference(facts.neighbours_facts),
    )
    if news != Lasting(own):
        core.recovery.remember(news)
    if core.leader() == core.config.name:
        unmarked = (cluster for cluster, since in called.unheard.items() if since == math.inf)
        keys = [key_of(each, MISSED, f"{called.serials[each]}.{math.ceil(core.now())}") for each in unmarked]
        await in_parallel(lambda key: called.origin.bucket.put(key, b""), sorted(keys))


async def silent_among(core: Basics, store: Origin, roll: Roll, clusters: Collection[str]) -> Silent:
    """Release 0.9.0, which leaves no seal, cannot answer. Nor can a guest, and removed sites are given up."""
    sites = core.catalog.state.sites.values()
    removed = {_tag(s.fleet, s.name, str(tenure)) for s in sites for tenure in range(s.tenure + s.removed)}
    for fleet, members in roll.facts[REMOVED].items():
        removed.update(_tag(fleet, *each.rpartition(".")[::2]) for each in members)
    seals = ((each, roll.seals.get(each)) for each in sorted(clusters))
    sealed = [each for each, seal in seals if seal and not seal.is_blank and seal.seat not in removed]
    lists = await core.recovery.lists_at_origin(sealed, origin=store)
    able = [each for each in sealed if not (each in lists and is_guest(lists[each].sites))]
    return await question(core, store.bucket, able)


def outsiders(core: Basics, roll: Roll, clusters: Collection[str], own: Collection[str]) -> set[str]:
    """Those for whose versions no catalog of this fleet speaks, nor an heir."""
    me, seats = core.sites.me, set[str]()
    if me and not me.removed:
        seats = {seat_tag(each) for each in core.catalog.state.sites.values() if not each.removed}
    members = {cluster for cluster, seal in roll.seals.items() if seal.seat in seats}
    lost = {*own, *roll.facts[TAKEN_OVER], *members} - roll.facts[OUTLIVED].keys()
    return set(clusters) - lost - {core.catalog.cluster}


def seat_tag(site: Site) -> str:
    return _tag(site.fleet, site.name, str(site.tenure))


def _tag(*parts: str) -> str:
    return layout.hashed("/".join(parts))[:16]

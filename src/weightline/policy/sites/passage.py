"""Whether a gateway may serve a machine of another site, and from where. It reads only committed records."""

from collections.abc import Callable
from zlib import crc32

from weightline.policy.sites.places import may_hold
from weightline.policy.state import CatalogState
from weightline.records.crossings import Passage, Visit
from weightline.records.names import shown
from weightline.records.plans import Peer, site_of


def permission(state: CatalogState, visit: Visit) -> Passage:
    """The refusal, or else the authority that must vouch for the visitor. No version asks only who it is."""
    site, version = state.sites.get(visit.site), state.holdable(visit.version)
    if site is None or site.removed:
        return Passage(f"{shown(visit.site)} is not one of the sites")
    if not visit.version:
        return Passage(authority=site.authority)
    if version is None or version.purged:
        return Passage(f"{site.name} asked for {shown(visit.version)}, which is not saved here")
    for each in (site, *(each for each in state.sites.values() if each.own)):
        if not may_hold(each, version.terms):
            return Passage(f"{each.name} may not hold {version.name}")
    return Passage(authority=site.authority)


def passage(state: CatalogState, visit: Visit, gateway: str, answers: Callable[[str], bool]) -> Passage:
    """The permission, with the files and their source. Only a guest is given the origin."""
    allowed, version = permission(state, visit), state.holdable(visit.version)
    if allowed.refusal or version is None:
        return Passage(allowed.refusal or f"{visit.site} named no version")
    files = tuple(version.manifest.distinct_files().values())
    if name := site_of(visit.machine):
        if (caller := state.sites.get(name)) is None or caller.guest or caller.own:
            return Passage(
                f"{visit.site} asked for a call from {shown(name)}, which is no other trusted site"
            )
        return Passage("", allowed.authority, files, caller=name)
    holders = state.sources(visit.version)
    if visit.machine in state.machines:
        senders = [visit.machine]
    else:
        senders = [gateway] if gateway in holders else [*filter(answers, holders)]
    if senders:
        machine = state.machines[senders[crc32(f"{gateway} {visit.site}".encode()) % len(senders)]]
        return Passage(
            "", allowed.authority, files, Peer(machine.name, machine.spec.rack, machine.spec.peer_address)
        )
    if state.sites[visit.site].guest:
        return Passage("", allowed.authority, files)
    return Passage(f"{visit.site} asked for {visit.version}, which no machine here holds")

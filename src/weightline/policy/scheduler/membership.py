"""The commands that change which sites the catalog knows."""

from msgspec.structs import replace

from weightline.policy.scheduler import teams
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.sites import membership, quorum
from weightline.policy.sites.membership import own_site
from weightline.records import commands
from weightline.records.catalog import Change, Deletion
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.rulings import Ruling
from weightline.records.sites import UNNAMED, Invitation, Site, Standing


def apply(cache: SchedulerCache, command: commands.AboutMembership) -> None:
    known, before = cache.state.sites, cache.site
    match command:
        case commands.MergeSites(told_by=(name, tenure)):
            _merge(cache, *membership.news_in(known, membership.believed(known, name, tenure, command.sites)))
        case commands.MergeSites():
            _merge(cache, *command.sites)
            for version in filter(cache.state.rulings.get, command.void):
                cache.write(Deletion(Ruling, version))
        case commands.DescribeSite():
            _describe(cache, command)
        case commands.Invite():
            _invite(cache, command.invitation)
        case commands.AdmitSite():
            _admit(cache, command)
        case commands.RemoveSite():
            _remove(cache, command.name)
        case commands.NoteBench():
            _note_bench(cache, command)
    if before and before.guest and not before.removed and cache.site and cache.site.removed:
        teams.lift_quotas(cache)


def _merge(cache: SchedulerCache, *sites: Site) -> None:
    state, before = cache.state, own_site(cache.state.sites)
    for change in membership.changes_for(state.sites, {site.name: site for site in sites}):
        _write(cache, change)
    if before and (after := own_site(state.sites)) and after.since != before.since:
        for name in list(state.invitations):
            cache.write(Deletion(Invitation, name))


def _write(cache: SchedulerCache, change: Change) -> None:
    """A name's next holder may have an older catalog than the last had."""
    if isinstance(change, Site) and (dealings := cache.state.dealings.get(change.name)):
        old = cache.state.sites.get(change.name)
        if old is None or quorum.seat_of(old) != quorum.seat_of(change):
            cache.write(replace(dealings, their_generation=0))
    cache.write(change)


def _describe(cache: SchedulerCache, command: commands.DescribeSite) -> None:
    known = cache.state.sites
    old = own_site(known) or command.blank
    new = replace(old, name=command.name or old.name)
    if not new.name:
        raise WeightlineError.of(UNNAMED)
    if command.region is not None:
        new = replace(new, region=command.region)
    if new != old:
        if len(known) > 1:
            message = (
                f"{old.name} has joined other sites, so its name and region are fixed; to change them, "
                "remove it and let it join again"
            )
            raise WeightlineError(Code.CONFLICT, message, "already_joined")
        membership.check_free({}, new)
        new = replace(new, since=max(cache.now, old.since + 1))
    if command.addresses is not None:
        new = replace(new, controllers=command.addresses, stated=command.stated)
    if new != old:
        _merge(cache, replace(new, serial=old.serial + 1))


def _invite(cache: SchedulerCache, invitation: Invitation) -> None:
    state = cache.state
    check_trusted(own_site(state.sites), "invite a site")
    name = "" if invitation.site in state.sites else invitation.site
    membership.check_free(state.sites, Site(name, invitation.region))
    for each in [each for each in state.invitations.values() if each.expires_at < cache.now]:
        cache.write(Deletion(Invitation, each.name))
    if len(state.invitations) >= membership.MOST_SITES:
        raise WeightlineError(Code.TOO_LARGE, f"{len(state.invitations):,} invitations have yet to expire")
    cache.write(invitation)


def _admit(cache: SchedulerCache, command: commands.AdmitSite) -> None:
    invitation = cache.state.invitations.get(command.invitation)
    site = membership.admission(cache.state.sites, invitation, command.site, cache.now)
    if site.tenure != command.site.tenure:
        raise membership.name_taken(site.name)
    _write(cache, site)
    if invitation and not invitation.used_by:
        cache.write(replace(invitation, used_by=site.name))


def _remove(cache: SchedulerCache, name: str) -> None:
    if (site := cache.state.sites.get(name)) is None:
        message = f"there is no site called {shown(name)}; `weightline sites` lists them"
        raise WeightlineError(Code.NOT_FOUND, message, "unknown_site")
    if not site.own:
        check_trusted(own_site(cache.state.sites), "remove another site")
    elif len(cache.state.sites) == 1:
        raise WeightlineError(Code.CONFLICT, f"{name} has joined no other site, so it has nothing to leave")
    cache.write(replace(site, removed=True))


def _note_bench(cache: SchedulerCache, command: commands.NoteBench) -> None:
    state, own, bench = cache.state, cache.site, command.bench
    if own is None or (bench, command.generation) != (quorum.bench_of(state.sites), cache.generation):
        raise WeightlineError(Code.CONFLICT, "the sites have changed meanwhile, or this one was restored")
    earlier, seat = quorum.benches_in(state, cache.generation), quorum.seat_of(own)
    for name in sorted(state.standings.keys() - {seat}):
        cache.write(Deletion(Standing, name))
    if command.is_caught_up:
        cache.write(Standing(seat, cache.generation, (bench,)))
    elif earlier and earlier[-1] != bench:
        cache.write(Standing(seat, cache.generation, (*earlier, bench)))


def check_trusted(own: Site | None, action: str) -> Site:
    if own is None:
        raise WeightlineError.of(UNNAMED)
    if own.guest or own.removed:
        standing, cause = ("has been removed", "site_removed") if own.removed else ("is a guest", "guest")
        raise WeightlineError(Code.CONFLICT, f"{own.name} {standing}, so it cannot {action}", cause)
    return own

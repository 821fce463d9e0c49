"""Opens and decides this site's proposals to retire or purge a version in all sites."""

from msgspec.structs import replace

from weightline.policy.needs import refuse_new_purge
from weightline.policy.scheduler import retention, versions
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.sites.consents import awaited, has_lost_its_asker, is_orphaned
from weightline.policy.sites.quorum import seat_of
from weightline.records.catalog import Deletion
from weightline.records.commands import GiveConsent, Propose, PurgeVersion, RetireVersion, Tally
from weightline.records.consents import Consent, Proposal
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.retention import Retention
from weightline.records.rulings import Ruling

REFUSAL_KEPT_S = 600.0
"""For a caller that repeats its call."""


def give_consent(cache: SchedulerCache, command: GiveConsent) -> None:
    name = command.version
    if command.rule:
        retention.refuse_if_spared(cache, name, command.rule)
    (versions.refuse_to_purge if command.purge else versions.refuse_to_retire)(cache, name)
    if command.standing or not command.purge:
        consent = command.standing or Consent(command.motion, name, bool(command.rule))
        if consent.merged(cache.state.consents.get(consent.name)) != consent:
            raise WeightlineError(Code.CONFLICT, f"that proposal for {name} has ended", "version_in_use")
        record_consent(cache, consent)


def record_consent(cache: SchedulerCache, consent: Consent) -> None:
    """A rule's purge needs no record, since the rule asks until it is done."""
    if (consent.purge and consent.by_rule) or not cache.state.new_consent(consent):
        return
    cache.write(consent)
    proposal = cache.state.proposals.get(consent.version)
    own = proposal.consent_for(seat_of(cache.site)) if proposal and proposal.is_open and cache.site else None
    if proposal and own and own.name == consent.name and own.merged(consent) != own:
        _end(cache, proposal, Reason(Code.CONFLICT, "a site has refused", "version_in_use"))


def propose(cache: SchedulerCache, command: Propose) -> None:
    """This site consents first. A call joins a proposal that stands, and a rule yields to a call's."""
    state, version, rule = cache.state, cache.version(command.version), command.rule
    if not (own := cache.site) or own.removed:
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, "this site has just left its fleet; retry")
    ruling, known = state.rulings.get(version.name), state.proposals.get(version.name)
    if ruling and ruling.binding and not (command.purge or rule):
        return versions.retire(cache, RetireVersion(version.name))
    new = Proposal(version.name, (), cache.now, version.terms.guests, command.purge, setting_of(rule))
    if known and not known.refusal and not _is_void(cache, known):
        if known.is_carried or (known.purge, known.rule) == (new.purge, new.rule):
            return cache.write(replace(known, at=cache.now))
        if rule and (known.purge or not known.rule):
            return None
    # An old disk's stamps may be below the number of a proposal that the sites know to have ended.
    last, number = state.consents.get(new.consent_for(seat_of(own)).name), cache.stamp()
    if last and last.number >= number:
        number = (*last.number[:-1], last.number[-1] + 1)
    new = replace(new, number=number, generation=cache.generation)
    if command.purge:
        refuse_new_purge(state, version.name)
    consent = new.consent_for(seat_of(own))
    give_consent(
        cache, GiveConsent(version.name, "", command.purge, None if command.purge else rule, consent)
    )
    return cache.write(new)


def setting_of(rule: Retention | None) -> Retention | None:
    return rule and replace(rule, upheavals=())


def tally(cache: SchedulerCache, command: Tally) -> None:
    """The ruling is made in the commit that has the last consent, so it knows of every site that joined."""
    proposal = cache.state.proposals.get(command.version)
    if not (proposal and proposal.is_open and proposal.number == command.number) or _is_void(cache, proposal):
        return None
    if command.refusal:
        return _end(cache, proposal, command.refusal)
    proposal = replace(proposal, agreed=proposal.agreed | command.agreed)
    if awaited(cache.state.sites, replace(proposal, agreed=proposal.agreed | command.briefly)):
        return cache.write(proposal)
    try:
        _carry(cache, proposal)
    except WeightlineError as error:
        _end(cache, proposal, error.reason)


def sweep(cache: SchedulerCache) -> None:
    for each in list(cache.state.proposals.values()):
        if _is_void(cache, each) or (each.refusal and abs(cache.now - each.at) > REFUSAL_KEPT_S):
            cache.write(Deletion(Proposal, each.name))
    for consents in cache.state.consents_by_version.values():
        for consent in consents.values():
            _resume(cache, consent)


def _resume(cache: SchedulerCache, consent: Consent) -> None:
    """Goes on with a call whose proposal a restore has lost, or a removal has taken away.

    It asks all sites anew, but under the old number, so one that has ever refused does so again.
    """
    name, sites = consent.version, cache.state.sites
    if not (cache.site and consent.asker) or consent.by_rule or cache.is_guest or is_orphaned(sites, consent):
        return
    known = cache.state.proposals.get(name)
    is_due = consent.asker == seat_of(cache.site) or has_lost_its_asker(sites, consent)
    if is_due and (known is None or known.refusal):
        proposal = Proposal(name, consent.number, cache.now, consent.guests, consent.purge)
        cache.write(replace(proposal, asker=consent.asker, generation=cache.generation))


def _carry(cache: SchedulerCache, proposal: Proposal) -> None:
    name, rule = proposal.name, proposal.rule
    all_stand = not awaited(cache.state.sites, proposal)
    if proposal.asker and proposal.purge:
        refuse_new_purge(cache.state, name)
    if not proposal.purge:
        if rule and (present := cache.state.retention.get(rule.name)):
            rule = replace(rule, upheavals=present.upheavals)
        versions.retire(cache, RetireVersion(name, everywhere=True, rule=rule))
        versions.rule(cache, Ruling(name, consented=all_stand))
        if not rule:
            return
    # A brief consent lapses, so its site is asked again once it has the ruling.
    cache.write(proposal := replace(proposal, purge=True, at=cache.now))
    if all_stand:
        versions.purge(cache, PurgeVersion(name, everywhere=True, unattended=bool(rule)))
        cache.write(replace(cache.version(name), uncleared=True))
        cache.write(replace(proposal, is_carried=True))


def _end(cache: SchedulerCache, proposal: Proposal, refusal: Reason) -> None:
    cache.write(replace(proposal, agreed=frozenset(), at=cache.now, refusal=refusal))
    if cache.site:
        record_consent(cache, proposal.consent_for(seat_of(cache.site)).as_ended())


def _is_void(cache: SchedulerCache, proposal: Proposal) -> bool:
    """One that a restore has brought back may have been refused since, and its consents given back."""
    return proposal.generation != cache.generation or not cache.site or cache.site.removed

"""Applies to this site's versions what the fleet has ruled, and where their terms let them be."""

from contextlib import suppress
from itertools import islice

from msgspec.structs import replace

from weightline.policy.scheduler import proposals, versions
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.sites.places import may_hold
from weightline.policy.sites.quorum import scopes_of
from weightline.records.catalog import Deletion
from weightline.records.commands import HearRulings, PurgeVersion, RetireVersion
from weightline.records.consents import Consent
from weightline.records.reasons import WeightlineError
from weightline.records.rulings import MOST_RULINGS, Fact, Ruling, Taken, with_revocations
from weightline.records.sites import Site
from weightline.records.versions import Version

CONSENT_S = 15.0
"""A brief consent lapses after this long, since its asker will not say how a try has ended."""


class Rulings:
    """A ruling takes effect once the same command would be accepted here, so a late one harms nobody."""

    def __init__(self, cache: SchedulerCache) -> None:
        self._cache = cache
        self._unmet: dict[str, None] = {}
        self._unrecorded: dict[str, None] = {}
        """Versions whose names may not be on record as taken."""
        self._lapses_s: dict[str, float] = {}
        self._has_moved = False
        cache.listen(Ruling, self._review)
        cache.listen(Version, self._review)
        cache.listen(Consent, self._consent_changed)
        cache.listen(Site, self._site_changed)

    def hear(self, command: HearRulings) -> None:
        cache = self._cache
        for ruling in command.rulings:
            versions.rule(cache, ruling)
            if ruling.name in self._unmet:
                self._obey(ruling.name)
        for fact in with_revocations(command.facts, cache.state.tokens, scopes_of(cache.state.sites)):
            self._record(fact)
        for consent in command.consents:
            proposals.record_consent(cache, consent)
        if command.motion in cache.state.consents:
            cache.write(Deletion(Consent, command.motion))

    def sweep(self) -> None:
        cache = self._cache
        for motion in [motion for motion, at_s in self._lapses_s.items() if at_s <= cache.working_s]:
            cache.write(Deletion(Consent, motion))
        proposals.sweep(cache)
        for name in list(self._unmet):
            self._obey(name)
        if len(cache.state.sites) > 1 and not cache.is_guest:
            for name in list(islice(self._unrecorded, MOST_RULINGS)):
                del self._unrecorded[name]
                if saved := cache.state.versions.get(name):
                    self._record(Taken.by(saved))
        if self._has_moved:
            self._has_moved, site = False, cache.site
            for version in list(cache.state.versions.values()):
                if version.barred == may_hold(site, version.terms):
                    cache.write(replace(version, barred=not version.barred))

    def _record(self, fact: Fact) -> None:
        if news := self._cache.state.news_in(fact):
            self._cache.write(news)

    def _obey(self, name: str) -> None:
        cache, ruling = self._cache, self._cache.state.rulings[name]
        with suppress(WeightlineError):
            if not cache.version(name).retired:
                versions.retire(cache, RetireVersion(name, ruling.forced or cache.is_guest))
            if ruling.purged:
                versions.purge(cache, PurgeVersion(name))

    def _review(self, old: Ruling | Version | None, new: Ruling | Version | None) -> None:
        if record := new or old:
            state = self._cache.state
            ruling, version = state.rulings.get(record.name), state.versions.get(record.name)
            if old is None and version:
                self._unrecorded[record.name] = None
            if ruling and version and (ruling.binding > version.retired or ruling.purged > version.purged):
                self._unmet[record.name] = None
            else:
                self._unmet.pop(record.name, None)

    def _consent_changed(self, old: Consent | None, new: Consent | None) -> None:
        if new and not new.asker:
            self._lapses_s[new.name] = self._cache.working_s + CONSENT_S
        elif old and not old.asker:
            del self._lapses_s[old.name]

    def _site_changed(self, old: Site | None, new: Site | None) -> None:
        self._has_moved |= any(site and site.own for site in (old, new))

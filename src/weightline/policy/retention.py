"""What a rule of `retain` lets go: the tags before the last few, unless some site needs them."""

from collections.abc import Iterable, Mapping

from weightline.policy.sites.membership import own_site
from weightline.policy.state import CatalogState
from weightline.records.attachments import Stage
from weightline.records.base import Data
from weightline.records.names import version_of
from weightline.records.retention import EVERY_VERSION, RESTORE, USE_GRAIN_S, Retention
from weightline.records.versions import Version


class Tag(Data):
    """What one site knows of one version."""

    name: str
    age: tuple[float, float]
    """The latest and the earliest time at which it may have been saved."""
    retired: bool
    purged: bool
    idle_s: float
    """Since it was saved or last used, at least."""
    need: str = ""
    guests: tuple[str, ...] = ()
    damaged: bool = False
    doubted_at: float = 0.0
    """Only a rule that was set after this may take it."""
    let_go: bool = False
    """A rule has retired it, and was interrupted."""


def in_use(state: CatalogState) -> set[str]:
    """It takes time in proportion to the live starts."""
    copies = {copy for start in state.starts.values() for copy in start.spec.versions}
    copies.update(start.reload.version for start in state.starts.values() if start.reload)
    copies.update(each.version for each in state.bindings.values() if each.stage is not Stage.FAILED)
    return set(map(version_of, copies))


def tags_in(
    state: CatalogState, names: Iterable[str], now: float, rule: Retention | None = None
) -> list[Tag]:
    needs = dict.fromkeys(in_use(state), "a start has it")
    needs |= {each.version: f"it is attached to {each.target}" for each in state.attachments.values()}
    for each in state.deployments.values():
        for spec in filter(None, (each.previous_release, each.previous, each.last_good, each.spec)):
            verb = "names" if spec == each.spec else "would go back to"
            needs |= dict.fromkeys(map(version_of, spec.versions), f"the deployment {each.name} {verb} it")

    def tag_of(version: Version) -> Tag:
        uses = filter(None, map(state.last_uses.get, (version.name, EVERY_VERSION)))
        used_at = max([version.published_at, *(use.at + USE_GRAIN_S for use in uses)])
        need = needs.get(version.name, "its copies are kept" if version.keep else "")
        fate, guests = (version.retired, version.purged), version.terms.guests
        doubts = (
            version.origin_broken,
            _doubted_at(state, version, rule or state.retention.get(version.model)),
        )
        let_go = version.name in state.rulings and state.rulings[version.name].by_rule
        return Tag(version.name, _age(version), *fate, now - used_at, need, guests, *doubts, let_go)

    return [tag_of(version) for version in map(state.versions.get, names) if version]


def time_of_save(state: CatalogState, version: str, now: float) -> float:
    """After every tag of its name that this site has heard of, so that no clock makes the newest look old."""
    tags = state.tags.get(version.rpartition(":")[0], ())
    times = [_age(each)[0] for each in map(state.versions.get, tags) if each]
    times += [each.at for each in map(state.taken.get, tags) if each]
    return max(now, max(times, default=0.0) + 0.001)


def is_to_be_purged(state: CatalogState, version: Version) -> bool:
    """Whether its name's rule lets it go as soon as nothing needs it."""
    name = version.name.rpartition(":")[0]
    if not (rule := state.retention.get(name)) or not rule.last or rule.used_within_s:
        return False
    tags = filter(None, map(state.versions.get, state.tags.get(name, ())))
    return sum(not each.retired and _age(each) > _age(version) for each in tags) >= rule.last


def _age(version: Version) -> tuple[float, float]:
    """A claim of 0.6.0 has no time, so one that a restore has saved again may be of any age."""
    at = version.claimant.at or version.published_at
    return at, 0.0 if version.claimant.cluster and not version.claimant.at else at


def _doubted_at(state: CatalogState, version: Version, rule: Retention | None) -> float:
    """A restore may have lost what needs it. A join may have brought a rule that was meant for other tags."""
    events = [lost.at] if (lost := state.last_uses.get(RESTORE)) else []
    if (own := own_site(state.sites)) and len(state.sites) > 1 and version.claimant.site in ("", own.name):
        setter = state.sites.get(rule.site) if rule else None
        events += [
            site.since for site in ((own, setter) if setter else state.sites.values()) if not site.guest
        ]
    return max((at for at in events if at > _age(version)[1]), default=0.0)


def reason_to_keep(rule: Retention, tag: Tag) -> str:
    if rule.set_at < tag.doubted_at:
        return tag.need or "it is from before a restore or a join; set the rule again to let it go"
    is_recent = rule.used_within_s and tag.idle_s < rule.used_within_s
    return tag.need or ("it was saved or used lately" if is_recent else "")


def judge(rule: Retention, by_site: Mapping[str, list[Tag]]) -> dict[str, str]:
    """The older tags, oldest first, each with why it stays, if it does. This site's are under no name."""
    ages, unfit, purged, reasons = dict[str, tuple[float, float]](), set[str](), set[str](), dict[str, str]()
    for site, tags in by_site.items():
        for tag in tags:
            ages[tag.name] = min(tag.age, ages.get(tag.name, tag.age))
            unfit.update([tag.name] * (tag.retired or tag.damaged))
            purged.update([tag.name] * tag.purged)
            if reason := reason_to_keep(rule, tag):
                reasons.setdefault(tag.name, f"in site {site}, {reason}" if site else reason)
    usable = sorted(earliest for name, (_, earliest) in ages.items() if name not in unfit)
    older = {name for name in ages if len(usable) >= rule.last and ages[name][0] < usable[-rule.last]}
    older.update(tag.name for tags in by_site.values() for tag in tags if tag.let_go)
    return {
        name: reasons.get(name, "") for name in sorted(older - purged, key=lambda name: (ages[name], name))
    }

"""What a rule of `retain` lets go: the tags before the last few, unless some site needs them."""

from collections.abc import Iterable, Mapping

from weightline.policy.state import CatalogState
from weightline.records.attachments import Stage
from weightline.records.base import Data
from weightline.records.names import version_of
from weightline.records.retention import EVERY_VERSION, USE_GRAIN_S, Retention
from weightline.records.versions import Version


class Tag(Data):
    """What one site knows of one version."""

    name: str
    age: tuple[int, float]
    """The newest sorts last. It is the same in every site."""
    retired: bool
    purged: bool
    idle_s: float
    """Since it was saved or last used, at least."""
    need: str = ""
    guests: tuple[str, ...] = ()


def in_use(state: CatalogState) -> set[str]:
    """It takes time in proportion to the live starts."""
    copies = {copy for start in state.starts.values() for copy in start.spec.versions}
    copies.update(start.reload.version for start in state.starts.values() if start.reload)
    copies.update(each.version for each in state.bindings.values() if each.stage is not Stage.FAILED)
    return set(map(version_of, copies))


def tags_in(state: CatalogState, names: Iterable[str], now: float) -> list[Tag]:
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
        fate = version.retired, version.purged
        return Tag(version.name, _age(version), *fate, now - used_at, need, version.terms.guests)

    return [tag_of(version) for version in map(state.versions.get, names) if version]


def time_of_save(state: CatalogState, version: str, now: float) -> float:
    """After every tag of its name that this site has heard of, so that no clock makes the newest look old."""
    tags = state.tags.get(version.rpartition(":")[0], ())
    times = [each.claimant.at for each in map(state.versions.get, tags) if each]
    times += [each.at for each in map(state.taken.get, tags) if each]
    return max(now, max(times, default=0.0) + 0.001)


def _age(version: Version) -> tuple[int, float]:
    """A claim of 0.6.0 has no time, so of those that a restore has saved again, none is known to be older."""
    if version.claimant.at:
        return 2, version.claimant.at
    return (1, 0.0) if version.claimant.cluster else (0, version.published_at)


def reason_to_keep(rule: Retention, tag: Tag) -> str:
    is_recent = rule.used_within_s and tag.idle_s < rule.used_within_s
    return tag.need or ("it was saved or used lately" if is_recent else "")


def judge(rule: Retention, by_site: Mapping[str, Iterable[Tag]]) -> dict[str, str]:
    """The older tags, oldest first, each with why it stays, if it does. This site's are under no name."""
    ages, retired, purged, reasons = dict[str, tuple[int, float]](), set[str](), set[str](), dict[str, str]()
    for site, tags in by_site.items():
        for tag in tags:
            ages[tag.name] = min(tag.age, ages.get(tag.name, tag.age))
            retired.update([tag.name] * tag.retired)
            purged.update([tag.name] * tag.purged)
            if reason := reason_to_keep(rule, tag):
                reasons.setdefault(tag.name, f"in site {site}, {reason}" if site else reason)
    usable = sorted(age for name, age in ages.items() if name not in retired)
    if len(usable) < rule.last:
        return {}
    older = (name for name in ages if ages[name] < usable[-rule.last] and name not in purged)
    return {name: reasons.get(name, "") for name in sorted(older, key=lambda name: (ages[name], name))}

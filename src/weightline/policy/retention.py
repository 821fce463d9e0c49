"""What a rule of `retain` lets go: the tags before the last few, unless some site needs them."""

from collections.abc import Container, Mapping, Sequence, Set

from msgspec.structs import replace

from weightline.policy.needs import needs_for
from weightline.policy.sites.consents import consents_to
from weightline.policy.state import CatalogState
from weightline.records.base import Data
from weightline.records.retention import EVERY_VERSION, USE_GRAIN_S, Retention, Upheaval
from weightline.records.versions import Version

GATE_S = 3.0
"""The gate controller reads a question within a second."""
GATE_IS_SILENT = "the gate controller has not said whether a Pod names it"
ORDER_UNKNOWN = "another cluster saved it first, and nothing shows that it came here before the last tags"


class Tag(Data):
    """What one site knows of one version."""

    name: str
    age: tuple[float, float] | None
    """Its latest and earliest possible place in the order of saves. None if the site has not imported it."""
    retired: bool
    purged: bool
    idle_s: float
    """Since it was saved or last used, at least."""
    need: str = ""
    guests: tuple[str, ...] = ()
    damaged: bool = False
    """Or an operator's request to retire it stands. Either way it cannot be counted on."""
    let_go: bool = False
    """A rule has retired it, and was interrupted."""
    republished: bool = False
    """Its age is that of a publish in this site, and other sites know only that of an earlier claim."""
    taken_in: bool = False
    """It came from another cluster's claim, and may have been published in this fleet at any time since."""


def tags_in(state: CatalogState, names: Sequence[str], now: float) -> list[Tag]:
    needs = {need.version: need for need in reversed(needs_for(state, names))}
    pods = state.pod_needs
    is_gate_silent = pods.answered != pods.question and abs(now - pods.asked_at) > GATE_S

    def tag_of(name: str) -> Tag:
        is_unknown = is_gate_silent and state.pod_access.admits(name)
        need = needs[name].reason if name in needs else GATE_IS_SILENT * is_unknown
        version, ruling = state.versions.get(name), state.rulings.get(name)
        uses = filter(None, map(state.last_uses.get, (name, EVERY_VERSION) if version else (name,)))
        used_at = max([version.published_at if version else 0.0, *(use.at + USE_GRAIN_S for use in uses)])
        is_going = any(not each.by_rule for each in consents_to(state, name))
        tag = Tag(name, None, False, False, now - used_at, need, damaged=is_going)
        if version is None:
            return tag
        tag = replace(tag, age=_age(version), retired=version.retired, purged=version.purged)
        tag = replace(tag, republished=bool(version.republished_at), taken_in=bool(version.taken_in_at))
        let_go = ruling is not None and ruling.by_rule
        return replace(
            tag, guests=version.terms.guests, damaged=version.origin_broken or is_going, let_go=let_go
        )

    return list(map(tag_of, names))


def with_doubt_of_order(state: CatalogState, tag: Tag, savers: Container[str]) -> Tag:
    """Release 0.7.0 did not record when it took a version from a claim that is none of these clusters'."""
    version = state.versions.get(tag.name)
    if not (version and tag.age) or tag.taken_in or tag.republished or version.claimant.cluster in savers:
        return tag
    # A site's claim gives its own time to `published_at`, so only the upgrade bounds that one's.
    gap = state.last_uses.get(EVERY_VERSION) if version.claimant.site else None
    latest = max(tag.age[0], version.published_at, gap.at + USE_GRAIN_S if gap else 0.0)
    return replace(tag, age=(latest, tag.age[1]), taken_in=True)


def places_of_tags(state: CatalogState, model: str) -> list[tuple[float, str]]:
    """Each tag that this site has heard of, after its place in the order. One may be there twice."""
    tags = state.tags.get(model, ())
    records = (*map(state.versions.get, tags), *map(state.taken.get, tags))
    return [(each.place, each.name) for each in records if each]


def latest_save(state: CatalogState, model: str) -> float:
    if model in state.tags and model not in state.latest_places:
        state.latest_places[model] = max((at for at, _ in places_of_tags(state, model)), default=0.0)
    return state.latest_places.get(model, 0.0)


def time_of_save(state: CatalogState, version: str, now: float) -> float:
    """After every tag of its name that this site has heard of, so that no clock makes the newest look old."""
    return max(now, latest_save(state, version.rpartition(":")[0]) + 0.001)


def _age(version: Version) -> tuple[float, float]:
    """A claim of 0.6.0 has no time, so one that a restore has saved again may be of any age."""
    if version.republished_at and version.taken_in_at:
        return version.place, version.claimant.at
    at, is_dated = version.place, version.republished_at or version.claimant.at
    return max(at, version.taken_in_at), at if is_dated or not version.claimant.cluster else 0.0


def _doubts(upheaval: Upheaval, tag: Tag) -> bool:
    """A restore or a removal may have lost what needs it. A join brings a rule and tags together."""
    if not (tag.age and upheaval.spares_until and tag.age[1] <= upheaval.spares_until):
        return False
    return not upheaval.guest or upheaval.site in tag.guests


def reason_to_keep(rule: Retention, tag: Tag) -> str:
    if doubt := next((each for each in rule.upheavals if _doubts(each, tag)), None):
        of_site = f" of site {doubt.site}" if doubt.site else ""
        return tag.need or f"it may be from before a {doubt.kind}{of_site}; set the rule again to let it go"
    is_recent = rule.used_within_s and tag.idle_s < rule.used_within_s
    return tag.need or ("it was saved or used lately" if is_recent else "")


def judge(rule: Retention, by_site: Mapping[str, list[Tag]]) -> dict[str, str]:
    """The older tags, oldest first, each with why it stays, if it does. This site's are under no name."""
    ages, unfit, purged, reasons = dict[str, tuple[float, float]](), set[str](), set[str](), dict[str, str]()
    for site, tags in by_site.items():
        for tag in tags:
            if tag.age:
                ages[tag.name] = min(tag.age, ages.get(tag.name, tag.age))
            unfit.update([tag.name] * (tag.retired or tag.damaged))
            purged.update([tag.name] * tag.purged)
            if reason := reason_to_keep(rule, tag):
                reasons.setdefault(tag.name, f"in site {site}, {reason}" if site else reason)
    every = [tag for tags in by_site.values() for tag in tags]
    for tag in every:
        if tag.republished and tag.age:
            # Of two sites' publishes, either may be the one that was meant.
            ages[tag.name] = max(tag.age[0], ages[tag.name][0]), ages[tag.name][1]

    def first_kept(names: Set[str]) -> float:
        places = sorted(ages[name][1] for name in names - unfit)
        return places[-rule.last] if len(places) >= rule.last else 0.0

    # Any read takes a neighbour's tag in, so only those that this fleet has published displace others.
    bound = first_kept(published := {tag.name for tag in every if tag.age and not tag.taken_in})
    doubtful = (ages.keys() - published) | {name for name, age in ages.items() if age[0] > age[1] > 0}
    older = {name for name in ages if ages[name][0] < bound} | {tag.name for tag in every if tag.let_go}
    bound = first_kept(ages.keys())
    for tag in every:
        if tag.name in doubtful and tag.name not in older and ages[tag.name][1] < bound:
            older.add(tag.name)
            reasons.setdefault(tag.name, ORDER_UNKNOWN)
    return {
        name: reasons.get(name, "") for name in sorted(older - purged, key=lambda name: (ages[name], name))
    }

"""What the rules of `retain` take once a file has been applied, and what they could take on the way there."""

from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from weightline.client.differences import Difference, moved
from weightline.client.fleet_file import Fields, FleetFile, Place
from weightline.client.present import AT_ONCE, Present
from weightline.records.retention import RetentionView
from weightline.records.views import ReleaseView


def with_purges(file: FleetFile, present: Present, changes: list[Difference]) -> list[Difference]:
    """It lists whatever no entry is sure to spare, though a start, a Pod or another site may yet do so."""
    of_rules = {each.name: each for each in changes if each.kind == "retain"}
    new_rules: dict[str, RetentionView] = {}
    for name, change in of_rules.items():
        if change.action != "delete":
            with file.checking(*change.place):
                new_rules[name] = present.client.retain(name, **change.after, dry_run=True)
    file.raise_mistakes()
    holders = [each for each in changes if each.kind in ("deployments", "attachments", "keep")]
    may_let_go = any(each.before for each in holders)
    standing = [rule for name, rule in present.rules.items() if name not in of_rules] if may_let_go else []
    exposed = {version for rule in standing for version in rule.spared}
    if not (exposed or any(rule.due or rule.spared for rule in new_rules.values())):
        return changes

    with ThreadPoolExecutor(AT_ONCE) as pool:
        holds = dict(pool.map(lambda change: (change.place, _holds(present, change)), holders))
    throughout = _held_by_the_rest(present, holds).union(*(old & new for old, new in holds.values()))
    at_last = throughout.union(*(new for _, new in holds.values()))
    # A kept copy is written before the other entries, and withdrawn after them.
    moving = at_last - {each.name for each in holders if each.kind == "keep"}
    freed = {version for old, _ in holds.values() for version in old}

    def described(change: Difference) -> Difference:
        if change.kind == "retain" and (rule := new_rules.get(change.name)):
            going = (*rule.due, *(version for version in rule.spared if version in freed))
            return replace(change, purges=tuple(version for version in going if version not in at_last))
        unheld = (holds[change.place][0] & exposed) - throughout if change.place in holds else set()
        return replace(change, purges=(*sorted(unheld - at_last),), keeps=(*sorted(unheld & moving),))

    return list(map(described, changes))


def named_by(place: Place, entry: Fields) -> set[str]:
    if place[0] == "keep":
        return {place[1]} if entry.get("copies") else set()
    return {entry["version"], *entry.get("with", {}).values()} if "version" in entry else set()


def _held_by_the_rest(present: Present, changing: Iterable[Place]) -> set[str]:
    rest = present.entries(("deployments", "keep"))
    for place in changing:
        rest.pop(place, None)
    held = {version for place, entry in rest.items() for version in named_by(place, entry)}
    deployments = (each for name, each in present.deployments.items() if ("deployments", name) in rest)
    return held.union(filter(None, (each.previous_version for each in deployments)))


def _holds(present: Present, change: Difference) -> tuple[set[str], set[str]]:
    """The versions that an entry may spare before the change, and those that it surely spares after it."""
    old, new = named_by(change.place, change.before), named_by(change.place, change.after)
    if change.kind != "deployments" or not change.before:
        return old, new
    shown, (current, *earlier) = present.deployments[change.name], present.client.releases(change.name)
    # It falls back to the last release that served, and keeps the one before until that has proved itself.
    old |= _versions([each for each in earlier if each.served][: 1 if current.served else 2])
    old |= _versions(each for each in earlier if each.serving) | {*filter(None, [shown.shared_cache])}
    if change.after:
        is_idle = not current.served and not shown.replicas and not any(shown.counts.values())
        if is_idle or not moved(present, change.before, change.after):
            new |= _versions(each for each in earlier if each.previous)
        elif (current.served or (shown.settled and not shown.canary)) and not shown.reason:
            new |= _versions([current])
    return old, new


def _versions(releases: Iterable[ReleaseView]) -> set[str]:
    return {version for each in releases for version in (each.version, *each.with_versions.values())}

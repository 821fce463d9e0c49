"""What the rules of `retain` take once a file has been applied, and what they could take on the way there."""

from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import filterfalse

from msgspec import json
from msgspec.structs import replace

from weightline.client.differences import Difference, moved
from weightline.client.fleet_file import FleetFile, Place
from weightline.client.present import AT_ONCE, Present
from weightline.client.stages import in_stages, named_by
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
    standing = [rule for rule in present.rules_in_force() if rule.name not in of_rules] if may_let_go else []
    exposed = {version for rule in standing for version in (*rule.spared, *rule.due)}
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
        purges, moves = tuple(sorted(unheld - at_last)), sorted(unheld & moving)
        keeps, others = (
            tuple(filter(present.may_change, moves)),
            tuple(filterfalse(present.may_change, moves)),
        )
        return replace(change, purges=purges, keeps=keeps, hands_over=others)

    in_stages(plan := list(map(described, changes)))
    return plan


def _held_by_the_rest(present: Present, changing: Iterable[Place]) -> set[str]:
    rest = present.entries(("deployments", "keep"))
    for place in changing:
        rest.pop(place, None)
    held = {version for place, entry in rest.items() for version in named_by(place, entry)}
    deployments = (each for name, each in present.deployments.items() if ("deployments", name) in rest)
    held.update(name for name in present.kept if not present.may_change(name))
    return held.union(filter(None, (each.previous_version for each in deployments)))


def _holds(present: Present, change: Difference) -> tuple[set[str], set[str]]:
    """The versions that an entry may spare before the change, and those that it surely spares after it."""
    old, new = named_by(change.place, change.before), named_by(change.place, change.after)
    if change.kind != "deployments" or not change.before:
        return old, new
    shown, (current, *earlier) = present.deployments[change.name], present.client.releases(change.name)
    # It falls back to the last release that served, and keeps the one before until that has proved itself.
    served = {
        _settings(each): each for each in earlier if each.served and _settings(each) != _settings(current)
    }
    old |= _versions([*served.values()][: 1 if current.served else 2])
    old |= _versions(each for each in earlier if each.serving or each.previous)
    old |= {*filter(None, [shown.shared_cache])}
    if change.after:
        is_idle = not current.served and not shown.replicas and not any(shown.counts.values())
        if is_idle or not moved(present, change.before, change.after):
            new |= _versions(each for each in earlier if each.previous)
        elif (current.served or (shown.settled and not shown.canary)) and not shown.reason:
            new |= _versions([current])
    return old, new


def _settings(release: ReleaseView) -> bytes:
    """The same for each time that a release was set."""
    timeless = replace(release, set_at=None, served=False, serving=0, current=False, previous=False)
    return json.encode(timeless, order="sorted")


def _versions(releases: Iterable[ReleaseView]) -> set[str]:
    return {version for each in releases for version in (each.version, *each.with_versions.values())}

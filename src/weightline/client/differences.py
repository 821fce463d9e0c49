"""How a file differs from what a cluster has."""

from typing import Literal

from msgspec.structs import replace

from weightline.client.fleet_file import FIELDS, Fields, FleetFile, Place, dotted
from weightline.client.present import Present
from weightline.records.deployments import RollLimits
from weightline.records.names import check_version, shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import PIN_RUNTIMES, StartSpec
from weightline.records.views import View

FEW_DELETIONS = 3
"""Beyond this many, `prune` needs `force` to take more than half of a section."""
_RELEASE = ("gpus", "runtime", "params", "labels", "with", "machines", "same", "version")


class Difference(View):
    """One entry that `apply` creates, changes or deletes. A field at its default is in neither table."""

    action: Literal["create", "change", "delete"]
    kind: str
    """`teams`, `deployments`, `attachments`, `keep` or `retain`."""
    name: str
    deployment: str | None
    """That of an attachment."""
    before: Fields
    after: Fields
    purges: tuple[str, ...] = ()
    """The versions that a rule of `retain` takes through this change, unless something else uses them."""
    keeps: tuple[str, ...] = ()
    """Those that move from it to another entry. They are kept meanwhile, so that no rule takes them."""
    implied: dict[str, tuple[int, int]] = {}
    """The `gpus` and `machines` that a deployment gets anew from its version, each before and after."""
    hands_over: tuple[str, ...] = ()
    """Those that move, and that the token may not keep. This change waits until another entry has them."""

    @property
    def place(self) -> Place:
        return (
            ("deployments", self.deployment, self.kind, self.name)
            if self.deployment
            else (self.kind, self.name)
        )


def compare(file: FleetFile, present: Present, prune: bool, force: bool) -> list[Difference]:
    """Raises all the mistakes that can be found without a write."""
    had, found = present.entries(file.sections), []
    for place, asked in file.entries.items():
        before = had.get(place)
        after = _as_it_would_be(present, before or {}, asked) if place[-2] == "deployments" else asked
        is_restored = before and place[-2] == "deployments" and present.deployments[place[1]].restored
        if is_restored or (after != before and (before or after.get("copies") != 0)):
            _check(file, present, place, before or {}, after)
            found.append(_with_implied(present, _difference(place, before, after)))
    file.raise_mistakes()
    gone = [place for place in had if place not in file.entries and place[0] != "teams"] if prune else []
    for kind in () if force else FIELDS:
        taken, count = ([place for place in places if place[-2] == kind] for places in (gone, had))
        if taken and (not file.entries or len(taken) > max(FEW_DELETIONS, len(count) / 2)):
            message = (
                f"{file.name} may have been cut short, since --prune would delete {len(taken)} of "
                f"{len(count)} entries under `{kind}`, such as {dotted(taken[0])}; nothing was changed. "
                "If that is meant, add --force"
            )
            raise WeightlineError(Code.CONFLICT, message)
    return found + [_difference(place, had[place], None) for place in gone]


def _release(present: Present, entry: Fields) -> Fields:
    """As its replicas get it."""
    release = present.implied_by(entry["version"]) | entry
    return release | {"same": None} if release.get("machines") == 1 else release


def moved(present: Present, before: Fields, after: Fields) -> list[str]:
    """The parts of a deployment's release that change."""
    old, new = _release(present, before), _release(present, after)
    return [name for name in _RELEASE if old.get(name) != new.get(name)]


def _as_it_would_be(present: Present, had: Fields, asked: Fields) -> Fields:
    """A canary and a reload begin only with a new release, so a file that still has them undoes nothing."""
    after = asked | {"replicas": asked.get("replicas", had["replicas"])} if had else dict(asked)
    parts = moved(present, had, asked) if had else []
    if not (parts or "canary" in had):
        after.pop("canary", None)
    if not (parts == ["version"] or (not parts and "reload" in had)):
        after.pop("reload", None)
    return after


def _with_implied(present: Present, change: Difference) -> Difference:
    if (change.action, change.kind) != ("change", "deployments"):
        return change
    old, new = _release(present, change.before), _release(present, change.after)
    names = [name for name in ("gpus", "machines") if name in old and name in new.keys() - change.after]
    return replace(change, implied={name: (old[name], new[name]) for name in names if old[name] != new[name]})


def _check(file: FleetFile, present: Present, place: Place, before: Fields, after: Fields) -> None:
    """Only what changes is checked, so that the rest stays as it is."""
    kind, name = place[-2:]
    changed = {field for field in FIELDS[kind] if before.get(field) != after.get(field)}
    versions = {(*place, "version"): after["version"]} if "version" in after else {}
    if kind == "deployments":
        versions |= {(*place, "with", key): each for key, each in after.get("with", {}).items()}
        if before and not moved(present, before, after) and after["replicas"] <= before["replicas"]:
            versions = {}
    for where, version in ({place: name} if kind == "keep" and after["copies"] else versions).items():
        with file.checking(*where):
            check_version(version)
            if (found := present.version(version)) is None:
                raise WeightlineError(Code.UNKNOWN_VERSION, f"there is no version called {version}")
            if found.retired:
                raise WeightlineError(Code.VERSION_RETIRED, f"{version} is retired")
    if "runtime" in changed and (runtime := after.get("runtime")) not in (None, *PIN_RUNTIMES):
        with file.checking(*place, "runtime"):
            if present.machines and not any(runtime in each.runtimes for each in present.machines):
                raise WeightlineError(Code.BAD_REQUEST, f"no machine has a runtime called {shown(runtime)}")
    with file.checking(*place):
        if not present.may_change(place[1]):
            message = f"this token may change only names that begin with {present.team}/"
            raise WeightlineError(Code.FORBIDDEN, message, "not_its_own")
        tables = (after.get(table, {}) for table in ("params", "labels", "with"))
        StartSpec("", None, None, *tables).check()
        RollLimits(after.get("max_surge"), after.get("max_unavailable", 0)).check()
        labels = after.get("labels", {}).items() if kind == "keep" else None
        if labels and not any(labels <= each.labels.items() for each in present.machines):
            raise WeightlineError(Code.NO_CAPACITY, "no machine has these labels")


def _difference(place: Place, before: Fields | None, after: Fields | None) -> Difference:
    deployment = place[1] if len(place) > 2 else None
    if before is None or after is None:
        action: Literal["create", "delete"] = "create" if before is None else "delete"
        return Difference(action, place[-2], place[-1], deployment, before or {}, after or {})
    return Difference("change", place[-2], place[-1], deployment, before, after)

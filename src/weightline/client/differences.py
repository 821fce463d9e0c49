"""What a cluster has, in the form of a file's entries, and how a file differs from that."""

from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from typing import TYPE_CHECKING, Any, Literal

from msgspec import to_builtins

from weightline.client.fleet_file import FIELDS, Fields, FleetFile, Place, dotted, without_defaults
from weightline.records.attachment_views import AttachmentView
from weightline.records.deployments import RollLimits
from weightline.records.names import check_version, shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import PIN_RUNTIMES, StartSpec
from weightline.records.views import DeploymentView, MachineView, VersionView, View

if TYPE_CHECKING:
    from weightline.client import Client

AT_ONCE = 16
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
    """The versions that a rule of `retain` would take now. The file's deployments may yet spare some."""

    @property
    def place(self) -> Place:
        return (
            ("deployments", self.deployment, self.kind, self.name)
            if self.deployment
            else (self.kind, self.name)
        )


class Present:
    """Reads each list at most once, and only if it is needed."""

    def __init__(self, client: "Client") -> None:
        if client.site == "all":
            raise WeightlineError(Code.BAD_REQUEST, "a file describes one site; name that, and not `all`")
        self.client = client
        self.attachments: dict[Place, AttachmentView] = {}
        self.deployments: dict[str, DeploymentView] = {}
        self._unknown: set[str] = set()

    def entries(self, sections: Collection[str]) -> dict[Place, Fields]:
        client, found = self.client, dict[Place, Any]()
        if "teams" in sections:
            found |= {("teams", each.name): each for each in client.teams()}
        if "deployments" in sections:
            self.deployments = {each.name: each for each in client.deployments()}
            found |= {("deployments", name): each for name, each in self.deployments.items()}
            names = [name for name, each in self.deployments.items() if each.attachments]
            with ThreadPoolExecutor(AT_ONCE) as pool:
                lists = zip(names, pool.map(lambda name: list(client.attachments(name)), names), strict=True)
                self.attachments = {
                    ("deployments", name, "attachments", each.name): each
                    for name, all in lists
                    for each in all
                }
            found |= self.attachments
        if "keep" in sections:
            kept = (each for each in self._versions.values() if each.keep and not each.retired)
            found |= {
                ("keep", each.version): {"copies": each.keep, "labels": each.keep_labels}
                for each in kept
                if self.may_change(each.version)
            }
        if "retain" in sections:
            found |= {("retain", each.name): each for each in client.retention()}
        entries = {place: without_defaults(place[-2], to_builtins(each)) for place, each in found.items()}
        return {place: self.plain(place, fields) for place, fields in entries.items()}

    def plain(self, place: Place, fields: Fields) -> Fields:
        """Without what a deployment would get from its version anyway."""
        if place[-2] != "deployments":
            return fields
        version = self.version(fields["version"])
        implied: Fields = {"gpus": version.gpus, "machines": version.machines} if version else {}
        if fields.get("machines", implied.get("machines")) == 1:
            implied["same"] = "rack"
        return {name: value for name, value in fields.items() if value != implied.get(name)}

    @cached_property
    def _versions(self) -> dict[str, VersionView]:
        return {each.version: each for each in self.client.versions(files=False, used_here=True)}

    def version(self, name: str) -> VersionView | None:
        """None if it is unknown, or another team's."""
        if name not in self._versions and name not in self._unknown:
            try:
                self._versions[name] = self.client.get_version(name)
            except WeightlineError as error:
                if error.reason.code not in (Code.UNKNOWN_VERSION, Code.FORBIDDEN, Code.BAD_REQUEST):
                    raise
                self._unknown.add(name)
        return self._versions.get(name)

    @cached_property
    def team(self) -> str:
        """That of the token, if it has one. Only such a token is refused a name that no team owns."""
        try:
            self.client.get_deployment("_")
        except WeightlineError as error:
            if error.reason.cause == "not_its_own":
                return next(self.client.teams()).name
            if error.reason.code is not Code.UNKNOWN_DEPLOYMENT:
                raise
        return ""

    def may_change(self, name: str) -> bool:
        return not self.team or name.startswith(f"{self.team}/")

    @cached_property
    def machines(self) -> list[MachineView]:
        return list(self.client.machines())


def compare(file: FleetFile, present: Present, prune: bool, force: bool) -> list[Difference]:
    """Raises all the mistakes that can be found without a write."""
    had, found = present.entries(file.sections), []
    for place, asked in file.entries.items():
        before, after = had.get(place), present.plain(place, asked)
        if place[-2] == "deployments":
            after = _as_it_would_be(before, after)
        is_restored = before and place[-2] == "deployments" and present.deployments[place[1]].restored
        if is_restored or (after != before and (before or after.get("copies") != 0)):
            found.append(_difference(place, before, after, _check(file, present, place, before or {}, after)))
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


def _as_it_would_be(before: Fields | None, asked: Fields) -> Fields:
    """A canary and a reload begin only with a new release, so a file that still has them undoes nothing."""
    had = before or {}
    after = asked | {"replicas": asked.get("replicas", had.get("replicas", 0))}
    moved = [name for name in _RELEASE if had.get(name) != asked.get(name)]
    if not (before and (moved or "canary" in had)):
        after.pop("canary", None)
    if not (before and (moved == ["version"] or (not moved and "reload" in had))):
        after.pop("reload", None)
    return after


def _check(file: FleetFile, present: Present, place: Place, before: Fields, after: Fields) -> tuple[str, ...]:
    """Only what changes is checked, so that the rest stays as it is. Returns what a rule would purge."""
    kind, name = place[-2:]
    changed = {field for field in FIELDS[kind] if before.get(field) != after.get(field)}
    versions = {(*place, "version"): after["version"]} if "version" in after else {}
    if kind == "deployments":
        versions |= {(*place, "with", key): each for key, each in after.get("with", {}).items()}
        if changed.isdisjoint(_RELEASE) and after["replicas"] <= before["replicas"]:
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
        if kind == "retain":
            return present.client.retain(name, **after, dry_run=True).due
    return ()


def _difference(
    place: Place, before: Fields | None, after: Fields | None, purges: tuple[str, ...] = ()
) -> Difference:
    deployment = place[1] if len(place) > 2 else None
    if before is None or after is None:
        action: Literal["create", "delete"] = "create" if before is None else "delete"
        return Difference(action, place[-2], place[-1], deployment, before or {}, after or {}, purges)
    return Difference("change", place[-2], place[-1], deployment, before, after, purges)

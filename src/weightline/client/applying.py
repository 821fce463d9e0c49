"""Makes the changes that a file calls for, and waits for them."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from weightline.client.differences import Difference
from weightline.client.fleet_file import FIELDS, Fields, FleetFile, Place, dotted
from weightline.client.given_up import MAY_HAVE_LANDED
from weightline.client.patience import Patience
from weightline.client.present import AT_ONCE, Present
from weightline.client.rolls import release_of
from weightline.client.stages import in_stages, named_by
from weightline.records.attachment_views import AttachmentView
from weightline.records.deployments import ABSENT
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import ENDED_STATES
from weightline.records.teams import OVER_QUOTA
from weightline.records.views import DeploymentView, StartView

T = TypeVar("T")


class Applying:
    """Keeps `present` up to date with the replies."""

    def __init__(self, file: FleetFile, present: Present) -> None:
        self._file, self._present, self._client = file, present, present.client
        self._stopped: list[StartView] = []
        self._made: set[Place] = set()
        self._doubtful: set[Place] = set()
        self._withdrawn: set[Place] = set()
        self._kept: set[str] = set()
        """The versions that are kept only while they move between entries."""
        self._undeleted: list[str] = []
        """The deployments that take up quota, and have a version that no other entry has yet."""

    def make(self, differences: list[Difference]) -> None:
        """Stops at the first refusal."""
        stages = in_stages(differences)
        try:
            self._hold_rules_off(differences)
            for stage in stages:
                self._make_stage(stage, differences)
            self._stop_keeping(differences)
        except WeightlineError as error:
            with suppress(WeightlineError):
                self._stop_keeping(differences)
            message = f"{error}; {self._progress(sum(map(len, stages)))}"
            raise WeightlineError(error.reason.code, message, error.reason.cause) from None

    def _progress(self, total: int) -> str:
        said = f"{len(self._made)} of {total} changes were made"
        said += f", {len(self._doubtful)} more may have been" * bool(self._doubtful)
        said += ", and `apply` again makes the rest"
        for place in sorted(self._withdrawn - self._made):
            said += f"; {dotted(place)} is withdrawn until then"
        for name in self._undeleted:
            said += f"; {name} must stay until its versions have moved, so free its GPUs by scaling it to 0"
        for version in sorted(self._kept):
            said += f"; {version} stays kept, so afterwards run `weightline warm {version} --copies 0 --keep`"
        return said

    def _hold_rules_off(self, differences: list[Difference]) -> None:
        """No rule may take what both the cluster and the file spare, however long the writes take."""
        others = [each for each in differences if each.kind != "retain"]
        for rule in differences if others else ():
            if (rule.action, rule.kind) == ("change", "retain"):
                with self._file.naming(rule.place):
                    self._client.delete_retention(rule.name)
                self._withdrawn.add(rule.place)
        for version, place in {version: each.place for each in others for version in each.keeps}.items():
            self._kept.add(version)
            with self._file.naming(place):
                self._client.warm(version, 1, keep=True)

    def _stop_keeping(self, differences: list[Difference]) -> None:
        """Ends the keeping of each version that has arrived at its new entry, or has not left its old one."""
        left = set[str]()
        for each in differences:
            if {each.place, each.place[:2]} & (self._made | self._doubtful):
                left.update(each.keeps)
        for version in sorted(self._kept - (left - self._arrived(differences))):
            self._client.warm(version, 0, keep=True)
            self._kept.remove(version)

    def _arrived(self, differences: list[Difference]) -> set[str]:
        made = (each for each in differences if each.place in self._made)
        return {version for each in made for version in named_by(each.place, each.after)}

    def _make_stage(self, stage: list[Difference], differences: list[Difference]) -> None:
        """Deployments are deleted early only for a write that their team's quota has refused."""
        over_quota: list[Difference] = []

        def try_one(change: Difference) -> None:
            try:
                self._make_one(change)
            except WeightlineError as error:
                if error.reason.cause != OVER_QUOTA:
                    raise
                over_quota.append(change)

        with ThreadPoolExecutor(AT_ONCE) as pool:
            list(pool.map(try_one, stage))
            teams = tuple(f"{each.name.partition('/')[0]}/" for each in over_quota)
            going = [each for each in differences if (each.action, each.kind) == ("delete", "deployments")]
            going = [each for each in going if each.name.startswith(teams)]
            arrived = self._arrived(differences)
            needed = {each.place[:2] for each in differences if not arrived.issuperset(each.hands_over)}
            self._undeleted = [each.name for each in going if each.place in needed]
            list(pool.map(self._make_one, [each for each in going if each.place not in needed]))
            if over_quota:
                self._wait_for_stops()
            list(pool.map(self._make_one, over_quota))
            self._undeleted = []

    def _make_one(self, change: Difference) -> None:
        if change.place not in self._made:
            with self._file.naming(change.place):
                try:
                    self._write(change)
                except WeightlineError as error:
                    if error.reason.code in MAY_HAVE_LANDED:
                        self._doubtful.add(change.place)
                    raise
            self._made.add(change.place)

    def _write(self, change: Difference) -> None:
        client, name, after, is_deleted = self._client, change.name, change.after, change.action == "delete"
        if change.deployment:
            self._present.attachments[change.place] = (
                client.detach(change.deployment, name)
                if is_deleted
                else client.attach(change.deployment, name, **after)
            )
        elif change.kind == "teams":
            client.set_team(name, after.get("gpus"))
        elif change.kind == "keep":
            client.warm(name, after.get("copies", 0), keep=True, labels=after.get("labels"))
        elif change.kind == "retain":
            client.delete_retention(name) if is_deleted else client.retain(name, **after)
        elif is_deleted:
            self._stopped += self._as_planned(change, partial(client.delete_deployment, name))
        else:
            self._set_deployment(change)

    def _set_deployment(self, change: Difference) -> None:
        """The count is sent only if the file has one, so that an autoscaler's or a machine's count holds."""
        before, after = change.before, change.after
        patch = {field: after.get(field) for field in FIELDS["deployments"] if field in {*before, *after}}
        for field, value in patch.items():
            if isinstance(before.get(field), dict):
                patch[field] = dict.fromkeys(before[field]) | (value or {})
        if "replicas" not in self._file.entries[change.place]:
            patch.pop("replicas", None)
        known = self._present.deployments
        write = partial(self._client.update_deployment, change.name, create=not before, **patch)
        try:
            known[change.name] = self._as_planned(change, write)
        except WeightlineError as error:
            is_back = before and known[change.name].previous_version == after["version"]
            if is_back and error.reason.cause == "no_previous_release":
                # The file was reverted to the release beside which its canary ran.
                known[change.name] = self._as_planned(change, partial(write, canary=None))
            elif not before and error.reason.code is Code.UNKNOWN_DEPLOYMENT:
                # A leader of 0.9.0 does not know ABSENT, and needs a count.
                known[change.name] = write(replicas=after.get("replicas", 0))
            else:
                raise

    def _as_planned(self, change: Difference, write: Callable[..., T]) -> T:
        """Writes only to the deployment that the plan has shown. Its count may have changed since."""
        etag = self._present.deployments[change.name].etag if change.before else ABSENT
        while True:
            try:
                return write(if_match=etag)
            except WeightlineError as error:
                if error.reason.cause != "etag_mismatch":
                    raise
                now = self._client.get_deployment(change.name)
                expected = map(_without_count, (change.before, change.after))
                if now.etag == etag or _without_count(self._present.entry_of(now)) not in expected:
                    message = "it has changed since the differences were shown"
                    raise WeightlineError(Code.CONFLICT, message, error.reason.cause) from None
                etag = now.etag

    def wait(self, on_poll: Callable[[DeploymentView | AttachmentView], None]) -> None:
        """For all that the file has, changed or not. Only what is read after the writes counts."""
        client, present, entries = self._client, self._present, self._file.entries
        if "deployments" in self._file.sections:
            latest = None
            for place in (place for place in entries if place[-2] == "deployments"):
                # One list shows the many that have settled meanwhile.
                latest = latest or _patiently(lambda: {each.name: each for each in client.deployments()})
                asked, now = present.deployments[place[1]], latest.get(place[1])
                if not (now and now.settled and release_of(now) == release_of(asked)):
                    with self._file.naming(place):
                        client.wait_for_deployment(replace(asked, settled=False, reason=None), None, on_poll)
                    latest = None
            self._wait_for_attachments(on_poll)
        self._wait_for_stops()

    def _wait_for_attachments(self, on_poll: Callable[[AttachmentView], None]) -> None:
        present, entries = self._present, self._file.entries
        awaited = {at: each for at, each in present.attachments.items() if at in entries or not each.version}
        latest = _patiently(lambda: present.read_attachments({at[1] for at in awaited if at in entries}))
        for place, asked in awaited.items():
            with self._file.naming(place):
                now = latest.get(place) if asked.version else asked
                if not now or (now.version, now.replicas) != (asked.version, asked.replicas):
                    raise WeightlineError(Code.CONFLICT, f"the attachment {asked.name} was changed meanwhile")
                self._client.wait_for_attachment(place[1], now, on_poll=on_poll)

    def _wait_for_stops(self) -> None:
        if self._stopped:
            with self._client.tracker() as tracker:
                tracker.wait(self._stopped, ENDED_STATES)


def _patiently(read: Callable[[], T]) -> T:
    patience = Patience()
    while True:
        with patience.through_outages():
            return read()


def _without_count(entry: Fields) -> Fields:
    return entry | {"replicas": None}

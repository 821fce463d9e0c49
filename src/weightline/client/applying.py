"""Makes the changes that a file calls for, and waits for them."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import groupby

from msgspec.structs import replace

from weightline.client.differences import AT_ONCE, Difference, Present
from weightline.client.fleet_file import FIELDS, FleetFile
from weightline.client.patience import Patience
from weightline.client.rolls import release_of
from weightline.records.attachment_views import AttachmentView
from weightline.records.reasons import WeightlineError
from weightline.records.starts import ENDED_STATES
from weightline.records.views import DeploymentView, StartView

_ORDER = ("-retain", "teams", "keep", "-attachments", "deployments", "attachments", "retain")
"""A rule goes before, and comes after, whatever spares a version from it. The other deletions come last."""


class Applying:
    """Keeps `present` up to date with the replies."""

    def __init__(self, file: FleetFile, present: Present) -> None:
        self._file, self._present, self._client = file, present, present.client
        self._stopped: list[StartView] = []
        self._made: list[Difference] = []

    def make(self, differences: list[Difference]) -> None:
        """Stops at the first refusal."""
        # A deployment's attachments go with it, once its replicas have drained.
        deleted = {each.name for each in differences if (each.action, each.kind) == ("delete", "deployments")}
        to_make = [each for each in differences if each.deployment not in deleted]
        if any(each.kind != "retain" for each in to_make):
            # A rule that changes must not purge by its old terms what the other changes stop sparing.
            rules = [each for each in to_make if (each.action, each.kind) == ("change", "retain")]
            to_make += (replace(each, action="delete") for each in rules)
        to_make.sort(key=_stage)
        try:
            with ThreadPoolExecutor(AT_ONCE) as pool:
                for _, stage in groupby(to_make, _stage):
                    list(pool.map(self._make_one, stage))
        except WeightlineError as error:
            made = len(self._made)
            message = f"{error}; {made} of {len(to_make)} changes were made, and `apply` again makes the rest"
            raise WeightlineError(error.reason.code, message, error.reason.cause) from None

    def _make_one(self, change: Difference) -> None:
        client, name, after, is_deleted = self._client, change.name, change.after, change.action == "delete"
        with self._file.naming(change.place):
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
                self._stopped += client.delete_deployment(name)
            else:
                self._set_deployment(change)
        self._made.append(change)

    def _set_deployment(self, change: Difference) -> None:
        """The count is sent only if the file has one, so that an autoscaler's write in between holds."""
        before, after = change.before, change.after
        patch = {field: after.get(field) for field in FIELDS["deployments"] if field in {*before, *after}}
        for field, value in patch.items():
            if isinstance(before.get(field), dict):
                patch[field] = dict.fromkeys(before[field]) | (value or {})
        if before and "replicas" not in self._file.entries[change.place]:
            del patch["replicas"]
        patch = dict.fromkeys(("gpus", "machines", "same")) | patch  # They would outlast their version.
        known, write = self._present.deployments, partial(self._client.update_deployment, change.name)
        try:
            known[change.name] = write(create=not before, **patch)
        except WeightlineError as error:
            is_back = before and known[change.name].previous_version == after["version"]
            if not (is_back and error.reason.cause == "no_previous_release"):
                raise
            # The file was reverted to the release beside which its canary ran.
            known[change.name] = write(create=False, **patch | {"canary": None})

    def wait(self, on_poll: Callable[[DeploymentView | AttachmentView], None]) -> None:
        """For all that the file has, changed or not. One list shows the many that have settled meanwhile."""
        client, present, entries = self._client, self._present, self._file.entries
        latest = present.deployments
        for name, asked in present.deployments.items():
            now = latest.get(name)
            is_done = now and now.settled and release_of(now) == release_of(asked)
            if ("deployments", name) in entries and not is_done:
                with self._file.naming(("deployments", name)):
                    client.wait_for_deployment(asked, on_poll=on_poll)
                with Patience().through_outages():
                    latest = {each.name: each for each in client.deployments()}
        for place, attachment in present.attachments.items():
            if place in entries or attachment.version is None:
                with self._file.naming(place):
                    client.wait_for_attachment(place[1], attachment, on_poll=on_poll)
        if self._stopped:
            with client.tracker() as tracker:
                tracker.wait(self._stopped, ENDED_STATES)


def _stage(change: Difference) -> int:
    kind = "-" * (change.action == "delete" or change.after.get("copies") == 0) + change.kind
    return _ORDER.index(kind) if kind in _ORDER else len(_ORDER)

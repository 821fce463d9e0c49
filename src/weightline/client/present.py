"""What a cluster has, in the form of a file's entries."""

import logging
from collections.abc import Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from typing import TYPE_CHECKING, Any

from msgspec import to_builtins

from weightline.client.fleet_file import Fields, Place, without_defaults
from weightline.records.attachment_views import AttachmentView
from weightline.records.reasons import Code, WeightlineError
from weightline.records.retention import RetentionView
from weightline.records.views import DeploymentView, MachineView, Page, VersionView

if TYPE_CHECKING:
    from weightline.client import Client

AT_ONCE = 16

log = logging.getLogger(__name__)


class Present:
    """Reads each list at most once, and only if it is needed."""

    def __init__(self, client: "Client", whole: bool = False) -> None:
        if client.site == "all":
            raise WeightlineError(Code.BAD_REQUEST, "a file describes one site; name that, and not `all`")
        self.client, self._whole = client, whole
        self._unknown: set[str] = set()

    def entries(self, sections: Collection[str]) -> dict[Place, Fields]:
        found = dict[Place, Any]()
        if "teams" in sections:
            found |= {("teams", each.name): each for each in self.client.teams()}
        if "deployments" in sections:
            found |= {("deployments", name): self.entry_of(each) for name, each in self.deployments.items()}
            found |= self.attachments
        if "keep" in sections:
            found |= {
                ("keep", name): {"copies": each.keep, "labels": each.keep_labels}
                for name, each in self.kept.items()
                if self.may_change(name)
            }
        if "retain" in sections:
            found |= {("retain", name): each for name, each in self.rules.items()}
        return {place: without_defaults(place[-2], to_builtins(each)) for place, each in found.items()}

    def entry_of(self, deployment: DeploymentView) -> Fields:
        """Without what it has only from its version."""
        implied = self.implied_by(deployment.version)
        own = {name: value for name, value in to_builtins(deployment).items() if value != implied.get(name)}
        return without_defaults("deployments", own | deployment.given)

    def implied_by(self, name: str) -> Fields:
        return {"gpus": version.gpus, "machines": version.machines} if (version := self.version(name)) else {}

    @cached_property
    def deployments(self) -> dict[str, DeploymentView]:
        return {each.name: each for each in self.client.deployments(whole=self._whole)}

    @cached_property
    def attachments(self) -> dict[Place, AttachmentView]:
        return self.read_attachments(name for name, each in self.deployments.items() if each.attachments)

    def read_attachments(self, deployments: Iterable[str]) -> dict[Place, AttachmentView]:
        with ThreadPoolExecutor(AT_ONCE) as pool:
            lists = pool.map(lambda name: (name, list(self.client.attachments(name))), deployments)
            return {
                ("deployments", name, "attachments", each.name): each for name, all in lists for each in all
            }

    @cached_property
    def rules(self) -> dict[str, RetentionView]:
        return {each.name: each for each in self.client.retention()}

    def rules_in_force(self) -> list[RetentionView]:
        """Also those that the token or the site may not change."""
        try:
            rules = list(self.client._pages("/v1/retention", Page[RetentionView], {"in_force": "true"}))
        except WeightlineError as error:
            if error.reason.code is not Code.BAD_REQUEST:
                raise
            return list(self.rules.values())  # From a controller of 0.9.0.
        if unknown := next((each for each in rules if each.last is None), None):
            log.warning("Note: %s.", unknown.problem)
        return rules

    @property
    def kept(self) -> dict[str, VersionView]:
        return {name: each for name, each in self._versions.items() if each.keep and not each.retired}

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

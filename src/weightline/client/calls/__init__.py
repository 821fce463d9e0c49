"""One method for each call of the HTTP API, in a module for each subject."""

import os
import sys
from collections.abc import Callable

from weightline.client.applying import Applying
from weightline.client.calls.attachments import AttachmentCalls
from weightline.client.calls.base import AnyPath
from weightline.client.calls.caches import CacheCalls
from weightline.client.calls.deployments import DeploymentCalls
from weightline.client.calls.endpoints import EndpointCalls
from weightline.client.calls.fleet import FleetCalls
from weightline.client.calls.mirrors import MirrorCalls
from weightline.client.calls.sites import SiteCalls
from weightline.client.calls.starts import StartCalls
from weightline.client.calls.teams import TeamCalls
from weightline.client.calls.versions import VersionCalls
from weightline.client.differences import Difference, compare
from weightline.client.fleet_file import SECTIONS, FleetFile, as_text
from weightline.client.present import Present
from weightline.client.purges import with_purges
from weightline.records.attachment_views import AttachmentView
from weightline.records.views import DeploymentView


class Client(
    CacheCalls,
    DeploymentCalls,
    StartCalls,
    VersionCalls,
    MirrorCalls,
    AttachmentCalls,
    EndpointCalls,
    FleetCalls,
    SiteCalls,
    TeamCalls,
):
    """Talks to any controller that answers. Safe to share between threads.

    Every failure is a WeightlineError. CATALOG_UNAVAILABLE from a call that changes something means
    that the outcome is unknown.
    """

    def apply(
        self,
        path: AnyPath,
        *,
        dry_run: bool = False,
        prune: bool = False,
        force: bool = False,
        wait: bool = False,
        on_plan: Callable[[list[Difference]], None] = lambda _: None,
        on_poll: Callable[[DeploymentView | AttachmentView], None] = lambda _: None,
    ) -> list[Difference]:
        """Makes the cluster match a TOML file, or `-` for standard input, and returns the differences.

        `on_plan` gets them before anything is changed, and `on_poll` whatever is being waited for.
        """
        file = FleetFile("the input", sys.stdin.buffer.read()) if path == "-" else FleetFile(os.fspath(path))
        present = Present(self)
        on_plan(differences := with_purges(file, present, compare(file, present, prune, force)))
        if not dry_run:
            (applying := Applying(file, present)).make(differences)
            if wait:
                applying.wait(on_poll)
        return differences

    def export(self, *, replicas: bool = True) -> str:
        """The file that describes the cluster. Without `replicas`, it leaves the counts to autoscalers.

        After a restore it fails until every machine has reported, or has been declared dead.
        """
        entries = Present(self, whole=True).entries(SECTIONS)
        for place in () if replicas else entries:
            if place[-2] == "deployments":
                del entries[place]["replicas"]
        return as_text(entries)

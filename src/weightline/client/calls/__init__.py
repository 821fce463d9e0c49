"""One method for each call of the HTTP API, in a module for each subject."""

from weightline.client.calls.attachments import AttachmentCalls
from weightline.client.calls.deployments import DeploymentCalls
from weightline.client.calls.endpoints import EndpointCalls
from weightline.client.calls.fleet import FleetCalls
from weightline.client.calls.mirrors import MirrorCalls
from weightline.client.calls.sites import SiteCalls
from weightline.client.calls.starts import StartCalls
from weightline.client.calls.teams import TeamCalls
from weightline.client.calls.versions import VersionCalls


class Client(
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

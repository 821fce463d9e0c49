"""The calls that a router makes."""

from weightline.client.calls.base import Caller, segment
from weightline.client.endpoints import Endpoints, EndpointStream
from weightline.records.views import Page, StartView


class EndpointCalls(Caller):
    """Routing."""

    def endpoints(self, deployment: str | None = None, *, attached: str | None = None) -> Endpoints:
        """The replicas that should get traffic now, of one deployment or of all."""
        path = "/v1/endpoints" if deployment is None else f"/v1/deployments/{segment(deployment)}/endpoints"
        found = Endpoints()
        for page in self._each_page(path, Page[StartView], {"attached": attached}):
            found += page.items
            found.unconfirmed += page.unconfirmed or ()
        return found

    def follow_endpoints(
        self, deployment: str | None = None, *, attached: str | None = None
    ) -> EndpointStream:
        """What `endpoints` gives, at once and then whenever it changes."""
        return self._stream(
            EndpointStream, "/v1/endpoints/stream", {"deployment": deployment, "attached": attached}
        )

"""The calls that a router makes."""

from weightline.client.calls.base import Caller, segment
from weightline.records.views import Page, StartView


class EndpointCalls(Caller):
    def endpoints(self, deployment: str) -> list[StartView]:
        """The replicas that should get traffic now."""
        return list(self._pages(f"/v1/deployments/{segment(deployment)}/endpoints", Page[StartView], {}))

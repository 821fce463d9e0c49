"""The calls that the Kubernetes gate controller makes."""

from collections.abc import Mapping, Sequence
from urllib.parse import quote

from weightline.client.calls import Client
from weightline.client.calls.base import Reply
from weightline.client.given_up import GivenUp
from weightline.records import pods
from weightline.records.machines import Node
from weightline.records.pods import KubernetesView, PodGroup, PodRequest, PodStarts

WRITE_LIMIT_S = 9.0


class KubernetesCalls:
    """One method for each call under `/v1/kubernetes`. They need the gate token or the admin token."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._given_up = GivenUp(
            lambda key: client.call("POST", "/v1/kubernetes/pods", PodStarts, pods.SteerBody(), key=key)
        )

    def read(self) -> KubernetesView:
        return self._client.call("GET", "/v1/kubernetes/state", KubernetesView)

    def allow(self, allowed: Mapping[str, Sequence[str]]) -> None:
        self._write("PUT", "/v1/kubernetes/access", pods.AccessBody, {"allowed": allowed})

    def describe_nodes(self, nodes: Mapping[str, Node]) -> None:
        listed = list(nodes.items())
        for first in range(0, len(listed), pods.MAX_NODES_A_CALL):
            body = pods.NodesBody(dict(listed[first : first + pods.MAX_NODES_A_CALL]))
            self._write("PATCH", "/v1/kubernetes/nodes", pods.Described, body)

    def describe_groups(self, groups: Sequence[PodGroup], dropped: Sequence[str]) -> None:
        body = pods.NodesBody(groups=tuple(groups), dropped=tuple(dropped))
        self._write("PATCH", "/v1/kubernetes/nodes", pods.Described, body)

    def describe_needs(self, needs: pods.PodNeeds) -> None:
        self._write("PATCH", "/v1/kubernetes/nodes", pods.Described, pods.NodesBody(needs=needs))

    def steer(self, requests: Sequence[PodRequest], released: Sequence[str] = ()) -> PodStarts:
        body = pods.SteerBody(tuple(requests), tuple(released))
        return self._write("POST", "/v1/kubernetes/pods", PodStarts, body)

    def progress(self, ids: Sequence[str] = (), uids: Sequence[str] = ()) -> PodStarts:
        body = pods.PodLookupBody(tuple(ids), tuple(uids))
        return self._client.call("POST", "/v1/kubernetes/lookups", PodStarts, body)

    def enrol(self, machine: str, signing_request: str) -> None:
        path = f"/v1/kubernetes/nodes/{quote(machine, safe='')}/key"
        self._write("PUT", path, pods.KeyBody, pods.KeyBody(signing_request))

    def forget(self, machine: str) -> None:
        self._write("DELETE", f"/v1/kubernetes/nodes/{quote(machine, safe='')}", pods.Described)

    def _write(self, method: str, path: str, reply: type[Reply], body: object = None) -> Reply:
        """One that was given up cannot land after it, and so bring back an allowance or remove a new node."""
        self._given_up.settle()
        return self._given_up.make(
            lambda key, limit_s: self._client.call(method, path, reply, body, timeout_s=limit_s, key=key),
            WRITE_LIMIT_S,
        )

"""The gate controller's side of enrolment: it answers nodes' CertificateSigningRequests.

The API server notes on each request the service account that sent it, and the node on which that Pod runs.
So a node can enrol only under its own name, and only for as long as its Node exists.
"""

import asyncio
import base64
import logging
import time

from httpx2 import HTTPError
from lightkube import AsyncClient
from lightkube.resources.certificates_v1 import CertificateSigningRequest as Request
from lightkube.types import PatchType

from weightline.client.kubernetes import KubernetesCalls
from weightline.kubernetes import objects
from weightline.kubernetes.gate.cluster import Cluster
from weightline.kubernetes.gate.watching import follow
from weightline.kubernetes.node import HOST_ANNOTATION, SIGNER, machine_name
from weightline.kubernetes.pods import ENROLLED_LABEL
from weightline.net.pki.authority import read_signing_request
from weightline.records.machines import Node
from weightline.records.reasons import Code, WeightlineError

NODE_NAME = "authentication.kubernetes.io/node-name"
NODE_UID = "authentication.kubernetes.io/node-uid"
REPLACE_AFTER_S = 30.0
"""An agent that answers for this long after its node has asked for a new key is on another host."""
RETRY_S = 1.0
AT_ONCE = 4
"""Calls to the controllers share a few threads with steering, which a new node pool must not hold up."""
_FINAL = (Code.BAD_REQUEST, Code.FORBIDDEN, Code.NAME_IN_USE)

log = logging.getLogger(__name__)


class Enrolment:
    """Approves or denies each pending request. A machine's newest request overrides its older ones."""

    def __init__(self, kube: AsyncClient, calls: KubernetesCalls, cluster: Cluster, account: str) -> None:
        self._kube = kube
        self._calls = calls
        self._cluster = cluster
        self._account = account
        self._requests: dict[str, Request] = {}
        """By UID, answered ones too, until Kubernetes clears them away after a day."""
        self._seen_at: dict[str, float] = {}
        self._woken = asyncio.Event()
        self._turns = asyncio.Semaphore(AT_ONCE)

    async def run(self) -> None:
        if not self._account:
            return
        self._requests, self._seen_at = {}, {}
        listed, ours = asyncio.Event(), {"spec.signerName": SIGNER}
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(follow(self._kube, Request, self._put, self._remove, listed, fields=ours))
            await listed.wait()
            while True:
                self._woken.clear()
                newest = {self._node_of(each): each for each in sorted(self._requests.values(), key=_age)}
                pending = [each for each in self._requests.values() if not _is_answered(each)]
                answers = (self._answer(each, newest[self._node_of(each)] is each) for each in pending)
                if all(await asyncio.gather(*answers)):
                    await self._woken.wait()
                else:
                    await asyncio.sleep(RETRY_S)

    def is_asking(self, node: str) -> bool:
        return any(self._node_of(each) == node and not _is_answered(each) for each in self._requests.values())

    def _put(self, request: Request) -> None:
        assert request.metadata and request.metadata.uid
        self._requests[request.metadata.uid] = request
        self._seen_at.setdefault(request.metadata.uid, time.monotonic())
        self._woken.set()

    def _remove(self, name: str, uid: str) -> None:
        self._requests.pop(uid, None)
        self._seen_at.pop(uid, None)

    def _node_of(self, request: Request) -> str | None:
        """None unless a Pod with the nodes' service account sent it."""
        names = (request.spec.extra or {}).get(NODE_NAME)
        return names[0] if names and request.spec.username == self._account else None

    async def _answer(self, request: Request, is_newest: bool) -> bool:
        """Returns False if it must be tried again."""
        assert request.metadata and request.metadata.name
        try:
            async with self._turns:
                objection = await self._enrol(request, is_newest)
                verdict = {
                    "type": "Denied" if objection else "Approved",
                    "status": "True",
                    "reason": "WeightlineGate",
                    "message": objection or "the key is enrolled",
                }
                patch = {"status": {"conditions": [verdict]}}
                await self._kube.patch(
                    Request.Approval, request.metadata.name, patch, patch_type=PatchType.MERGE
                )
        except (WeightlineError, HTTPError) as error:
            log.warning("cannot answer %s, and will try again: %s", request.metadata.name, error)
            return False
        return True

    async def _enrol(self, request: Request, is_newest: bool) -> str | None:
        """Returns why it is denied, if it is."""
        if (node := self._node_of(request)) is None:
            return f"only a Pod that runs as {self._account} may enrol its node"
        if not is_newest:
            return f"node {node} has sent a newer request"
        try:
            pem = base64.b64decode(request.spec.request).decode(errors="replace")
            name, _ = read_signing_request(pem)
            if name != machine_name(node):
                return f"node {node} may enrol only as {machine_name(node)}"
            if (facts := self._cluster.nodes.get(name)) is None:
                return f"there is no Node {node}"
            # The old host's token names the old Node. Of two hosts under one Node, the first keeps the name.
            (uid,) = (request.spec.extra or {}).get(NODE_UID) or [""]
            # Only the label shows that the name is enrolled for an older Node.
            is_first = uid == facts.uid != facts.labels.get(ENROLLED_LABEL, uid)
            host = None if is_first else _host_of(request)
            await asyncio.to_thread(self._take_name, name, pem, host, is_first and self._has_waited(request))
            await self._mark_as_enrolled(node, uid)
        except WeightlineError as error:
            if error.reason.code not in _FINAL:
                raise
            return str(error)
        return None

    async def _mark_as_enrolled(self, node: str, uid: str) -> None:
        patch = {"metadata": {"labels": {ENROLLED_LABEL: uid}}}
        try:
            await self._kube.patch(objects.Node, node, patch, patch_type=PatchType.MERGE)
        except HTTPError as error:
            log.warning("cannot label Node %s as enrolled: %s", node, error)

    def _has_waited(self, request: Request) -> bool:
        assert request.metadata and request.metadata.uid
        now = time.monotonic()
        return now - self._seen_at.get(request.metadata.uid, now) >= REPLACE_AFTER_S

    def _take_name(self, name: str, signing_request: str, host: str | None, even_if_it_answers: bool) -> None:
        """A node that has lost its key, or a new Node of an old name, replaces the silent machine."""
        try:
            self._calls.enrol(name, signing_request)
        except WeightlineError as error:
            if error.reason.code is not Code.NAME_IN_USE:
                raise
            if host:
                self._refuse_other_host(name, host)
            if even_if_it_answers:
                self._calls.describe_nodes({name: Node(deleted=True)})
            try:
                self._calls.forget(name)
            except WeightlineError as refusal:
                raise (error if refusal.reason.code is Code.UNKNOWN_MACHINE else refusal) from None
            self._calls.enrol(name, signing_request)

    def _refuse_other_host(self, name: str, host: str) -> None:
        """Silence shows that a key is lost only on its own host. Any other waits for the machine's death."""
        view = self._calls.read()
        if name in view.nodes and name not in view.silent:
            raise WeightlineError(Code.CONFLICT, f"machine {name} still answers")
        if (own := view.awaited_at.get(name, host)) != host:
            raise WeightlineError(Code.CONFLICT, f"machine {name} may yet come back at {own}")


def _host_of(request: Request) -> str | None:
    assert request.metadata
    return (request.metadata.annotations or {}).get(HOST_ANNOTATION)


def _age(request: Request) -> tuple[object, bool]:
    """The time has whole seconds only, so of two in one second the pending one counts as the newer."""
    assert request.metadata
    return request.metadata.creationTimestamp, not _is_answered(request)


def _is_answered(request: Request) -> bool:
    return bool(request.status and request.status.conditions)

"""Chooses one of the gate controller's replicas to act, with a Kubernetes Lease.

Two that act at once for a moment do no harm, since each of their calls can be repeated.
"""

import asyncio
import logging
import secrets
import socket
import time
from contextlib import suppress
from datetime import UTC, datetime

from httpx2 import HTTPError
from lightkube import ApiError, AsyncClient
from lightkube.models.coordination_v1 import LeaseSpec
from lightkube.models.meta_v1 import ObjectMeta
from lightkube.resources.coordination_v1 import Lease

NAME = "weightline-gate"
DURATION_S = 5
RETRY_S = 1.0

log = logging.getLogger(__name__)


class Election:
    """Takes and renews the Lease.

    It has expired when it has not changed for its duration, so no two clocks are compared.
    """

    def __init__(self, kube: AsyncClient, namespace: str) -> None:
        self._kube = kube
        self._namespace = namespace
        self._identity = f"{socket.gethostname()}-{secrets.token_hex(4)}"
        self._seen: tuple[str | None, float] = None, 0.0

    async def win(self) -> None:
        while not await self._write(self._identity):
            await asyncio.sleep(RETRY_S)

    async def hold(self) -> None:
        """Returns once the lease may have passed to another replica."""
        renewed_at = time.monotonic()
        while time.monotonic() - renewed_at < DURATION_S:
            await asyncio.sleep(RETRY_S)
            if await self._write(self._identity):
                renewed_at = time.monotonic()

    async def resign(self) -> None:
        await self._write(None)

    async def _write(self, holder: str | None) -> bool:
        """False if another replica holds the lease, or the API server does not answer."""
        now = datetime.now(UTC)
        # A MicroTime must have all six decimals, which are left out when they are zero.
        spec = LeaseSpec(
            holderIdentity=holder,
            leaseDurationSeconds=DURATION_S,
            renewTime=now.replace(microsecond=now.microsecond or 1),
        )
        with suppress(TimeoutError):
            try:
                async with asyncio.timeout(DURATION_S / 2):
                    return await self._replace(spec)
            except HTTPError as error:
                if not (isinstance(error, ApiError) and error.status.code == 409):
                    log.warning("cannot write the lease %s/%s: %r", self._namespace, NAME, error)
        return False

    async def _replace(self, spec: LeaseSpec) -> bool:
        try:
            lease = await self._kube.get(Lease, NAME, namespace=self._namespace)
        except ApiError as error:
            if error.status.code != 404:
                raise
            await self._kube.create(
                Lease(metadata=ObjectMeta(name=NAME, namespace=self._namespace), spec=spec)
            )
            return True
        assert lease.metadata
        if self._seen[0] != lease.metadata.resourceVersion:
            self._seen = lease.metadata.resourceVersion, time.monotonic()
        holder = lease.spec.holderIdentity if lease.spec else None
        if holder and holder != self._identity and time.monotonic() - self._seen[1] < DURATION_S:
            return False
        lease.spec = spec
        await self._kube.replace(lease)
        return True

"""Warns of the certificates that nothing renews: the authorities', and those of etcd and the own origin."""

from contextlib import suppress
from datetime import UTC, datetime
from functools import cached_property

from cryptography import x509

from weightline.common.config import ControllerConfig
from weightline.net.pki.identity import Credentials
from weightline.records.joining import DAY_S

WARNING_S = 180 * DAY_S


class Expiry:
    """Knows when the long-lived certificates expire.

    It reads the files once, since replacing them takes a restart. The origin's is issued along with them.
    """

    def __init__(self, config: ControllerConfig) -> None:
        nodes, etcd = Credentials(config.credentials), Credentials(config.etcd_credentials)
        self._files = nodes.authority, etcd.authority, etcd.certificate

    def notices(self, now: float) -> list[str]:
        if self._ends_at - now > WARNING_S:
            return []
        day = f"{datetime.fromtimestamp(self._ends_at, UTC):%Y-%m-%d}"
        return [
            f"the cluster's authorities expire{'d' if now >= self._ends_at else ''} on {day}, and no node "
            "can connect from then on; replace them with `weightline authorities`"
        ]

    @cached_property
    def _ends_at(self) -> float:
        ends = [float("inf")]
        for file in self._files:
            # While two authorities are trusted, the first in the file is the one that signs.
            with suppress(OSError, ValueError):
                ends.append(x509.load_pem_x509_certificate(file.read_bytes()).not_valid_after_utc.timestamp())
        return min(ends)

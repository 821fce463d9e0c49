"""Who a node is, and the TLS contexts that prove it."""

import ssl
from enum import StrEnum
from pathlib import Path
from typing import Any

from weightline.records.base import Data


class Role(StrEnum):
    CONTROLLER = "controller"
    AGENT = "agent"


class Identity(Data):
    """A certificate's subject: O is the role, CN the name, OU the credential."""

    role: Role
    name: str
    credential: str
    """Outlives a renewal, so that revoking it covers every certificate that the holder ever got."""

    @classmethod
    def of_certificate(cls, certificate: dict[str, Any]) -> "Identity":
        subject = dict(part[0] for part in certificate["subject"])
        return cls(
            Role(subject["organizationName"]), subject["commonName"], subject["organizationalUnitName"]
        )


class Credentials:
    """A folder with the authorities that a node trusts, its certificate and its key."""

    def __init__(self, folder: Path | str) -> None:
        self.folder = Path(folder)
        self.authority = self.folder / "ca.pem"
        self.certificate = self.folder / "cert.pem"
        self.key = self.folder / "key.pem"

    def server_context(self) -> ssl.SSLContext:
        return self._context(ssl.PROTOCOL_TLS_SERVER)

    def client_context(self) -> ssl.SSLContext:
        return self._context(ssl.PROTOCOL_TLS_CLIENT)

    def _context(self, protocol: int) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # Nodes are known by role and name, not by address; callers check the Identity.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(self.authority)
        context.load_cert_chain(self.certificate, self.key)
        if protocol == ssl.PROTOCOL_TLS_SERVER:
            context.num_tickets = 0
        return context

"""Who a node is, and the TLS contexts that prove it."""

import ssl
from contextlib import suppress
from enum import StrEnum
from pathlib import Path
from typing import Any

from weightline.records.base import Data
from weightline.records.reasons import Code, WeightlineError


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

    def https_context(self) -> ssl.SSLContext:
        """For people and programs, which show a token instead of a certificate."""
        context = _RenewingContext(ssl.PROTOCOL_TLS_SERVER)
        context.follow(self)
        return context

    def _context(self, protocol: int) -> ssl.SSLContext:
        context = _RenewingContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # Nodes are known by role and name, not by address; callers check the Identity.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        context.follow(self)
        if protocol == ssl.PROTOCOL_TLS_SERVER:
            context.num_tickets = 0
        return context


class _RenewingContext(ssl.SSLContext):
    """Each new connection uses the certificate that is on disk now, so a renewal needs no restart."""

    def follow(self, credentials: Credentials) -> None:
        self._credentials = credentials
        self._loaded_ns = 0
        try:
            self._load()
        except OSError as error:
            raise WeightlineError(
                Code.BAD_CONFIG,
                f"cannot use ca.pem, cert.pem and key.pem in {credentials.folder}: {error.strerror}",
            ) from None

    def wrap_bio(self, *args: Any, **kwargs: Any) -> ssl.SSLObject:
        with suppress(OSError):
            self._load()
        return super().wrap_bio(*args, **kwargs)

    def wrap_socket(self, *args: Any, **kwargs: Any) -> ssl.SSLSocket:
        with suppress(OSError):
            self._load()
        return super().wrap_socket(*args, **kwargs)

    def _load(self) -> None:
        files = self._credentials
        changed_ns = files.certificate.stat().st_ctime_ns
        if changed_ns != self._loaded_ns:
            # A failed load can leave a context without a key, so try the files on a spare one first.
            if self._loaded_ns:
                ssl.SSLContext(self.protocol).load_cert_chain(files.certificate, files.key)
            self.load_verify_locations(files.authority)
            self.load_cert_chain(files.certificate, files.key)
            self._loaded_ns = changed_ns

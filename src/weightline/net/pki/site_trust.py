"""Trust between sites. Each site's authority vouches for that site's controllers, and for nothing here.

Other sites call at the port of a controller's own nodes, but ask for `SERVER_NAME`. Their certificates are
then checked against other authorities, and their role is `Role.VISITOR` whatever those say.
"""

import ssl
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache, partial
from typing import Any

from weightline.net.pki.identity import Credentials, Identity, Renewing, Role, new_context

SERVER_NAME = "sites.weightline.invalid"
_MOST_CONTEXTS = 1024


class SiteTrust:
    """A controller's part. A simulation has its own."""

    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials
        self.admitted = ""
        self.on_change: Callable[[], None] = lambda: None
        self._contexts = lru_cache(_MOST_CONTEXTS)(partial(visiting_context, credentials))

    def own_authority(self) -> str:
        """Raises OSError."""
        return self._credentials.authority.read_text()

    def admit(self, authorities: str) -> None:
        """Lets callers whom these vouch for finish a handshake."""
        if authorities != self.admitted:
            self.admitted = authorities
            self.on_change()

    def context_for(self, authority: str) -> ssl.SSLContext:
        return self._contexts(authority)

    def vouches(self, authority: str, visitor: Identity) -> bool:
        """Whether that authority, and not merely one of those admitted, made the visitor a controller."""
        # Imported here so that the proxies do not load it.
        from cryptography import x509
        from cryptography.exceptions import InvalidSignature

        certificate = x509.load_der_x509_certificate(bytes.fromhex(visitor.credential))
        roles = certificate.subject.get_attributes_for_oid(x509.NameOID.ORGANIZATION_NAME)
        with suppress(ValueError):
            for issuer in x509.load_pem_x509_certificates(authority.encode()):
                with suppress(ValueError, TypeError, InvalidSignature):
                    certificate.verify_directly_issued_by(issuer)
                    return [role.value for role in roles] == [Role.CONTROLLER]
        return False


class Reception:
    """A listener's part: it takes the cluster's own nodes, and visitors if they ask for `SERVER_NAME`."""

    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials
        self._for_visitors: Renewing[ssl.SSLContext] | None = None
        self.context = credentials.server_context(self._choose)

    def admit(self, authorities: str) -> None:
        def load() -> ssl.SSLContext:
            return new_context(_ForVisitors(ssl.PROTOCOL_TLS_SERVER), self._credentials, authorities)

        self._for_visitors = Renewing(self._credentials, load) if authorities else None

    @staticmethod
    def subject_of(connection: ssl.SSLObject) -> Any:
        """A visitor's credential is its whole certificate, for `SiteTrust.vouches`."""
        if not isinstance(connection.context, _ForVisitors):
            return (connection.getpeercert() or {})["subject"]
        return Identity(Role.VISITOR, "", (connection.getpeercert(True) or b"").hex()).subject

    def _choose(self, connection: Any, name: str | None, _: object) -> None:
        if name == SERVER_NAME and self._for_visitors:
            connection.context = self._for_visitors.current()


class _ForVisitors(ssl.SSLContext):
    pass


def visiting_context(credentials: Credentials, authority: str) -> ssl.SSLContext:
    """For calling the site that `authority` vouches for."""
    context = _Visiting(ssl.PROTOCOL_TLS_CLIENT)
    context.inner = Renewing(
        credentials, lambda: new_context(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), credentials, authority)
    )
    return context


class _Visiting(ssl.SSLContext):
    inner: Renewing[ssl.SSLContext]

    def wrap_bio(self, incoming: ssl.MemoryBIO, outgoing: ssl.MemoryBIO, *_: Any, **__: Any) -> ssl.SSLObject:
        return self.inner.current().wrap_bio(incoming, outgoing, server_hostname=SERVER_NAME)

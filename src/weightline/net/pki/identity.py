"""Who a node is, and the TLS contexts that prove it."""

import ssl
from collections.abc import Callable
from contextlib import suppress
from enum import StrEnum
from pathlib import Path
from typing import Any, Generic, TypeVar

from weightline.records.base import Data
from weightline.records.reasons import Code, WeightlineError

T = TypeVar("T")

KEY_EXCHANGE = "prime256v1"
"""The curve that every TLS 1.3 client must have. Offered its default list of groups instead, OpenSSL 3.0
takes seven times as long over a handshake (journal/reconnect-storms.md)."""
_SUBJECT = ("organizationName", "commonName", "organizationalUnitName")
OnName = Callable[[Any, str | None, Any], None]


class Role(StrEnum):
    CONTROLLER = "controller"
    AGENT = "agent"
    VISITOR = "visitor"
    """A caller for whom another site's authority vouches. No certificate is issued for this role."""


class Identity(Data):
    """A certificate's subject: O is the role, CN the name, OU the credential."""

    role: Role
    name: str
    credential: str
    """Outlives a renewal, so that revoking it covers every certificate that the holder ever got."""

    @property
    def subject(self) -> tuple[tuple[tuple[str, str]], ...]:
        return tuple(
            (pair,) for pair in zip(_SUBJECT, (self.role.value, self.name, self.credential), strict=True)
        )

    @classmethod
    def of_certificate(cls, certificate: dict[str, Any]) -> "Identity":
        subject = dict(part[0] for part in certificate["subject"])
        role, name, credential = (subject[key] for key in _SUBJECT)
        return cls(Role(role), name, credential)


class Signed(Data):
    """What `signatures.sign` gives."""

    content: bytes
    certificate: bytes
    signature: bytes


class Credentials:
    """A folder with the authorities that a node trusts, its certificate and its key."""

    def __init__(self, folder: Path | str) -> None:
        self.folder = Path(folder)
        self.authority = self.folder / "ca.pem"
        self.certificate = self.folder / "cert.pem"
        self.key = self.folder / "key.pem"

    def server_context(self, on_name: OnName | None = None) -> ssl.SSLContext:
        """`on_name` is told the server name that each caller asks for."""
        return _RenewingContext(ssl.PROTOCOL_TLS_SERVER, self, mutual=True, on_name=on_name)

    def client_context(self) -> ssl.SSLContext:
        return _RenewingContext(ssl.PROTOCOL_TLS_CLIENT, self, mutual=True)

    def https_context(self) -> ssl.SSLContext:
        """The TLS context of an API, whose callers show a token instead of a certificate."""
        return _RenewingContext(ssl.PROTOCOL_TLS_SERVER, self, mutual=False)


class Renewing(Generic[T]):
    """A TLS context for the certificate that is on disk now, so that a renewal needs no restart.

    It is replaced whole: OpenSSL does not allow changing one that other threads are using.
    """

    def __init__(self, credentials: Credentials, load: Callable[[], T]) -> None:
        self._certificate = credentials.certificate
        self._load = load
        try:
            self._loaded = self._certificate.stat().st_ctime_ns, load()
        except OSError as error:
            raise WeightlineError(
                Code.BAD_CONFIG,
                f"cannot use ca.pem, cert.pem and key.pem in {credentials.folder}: {error.strerror}",
            ) from None

    def current(self) -> T:
        with suppress(OSError):
            changed_ns = self._certificate.stat().st_ctime_ns
            if changed_ns != self._loaded[0]:
                self._loaded = changed_ns, self._load()
        return self._loaded[1]


class _RenewingContext(ssl.SSLContext):
    """Hands connections to the current inner context. Settings made on this outer one have no effect."""

    def __init__(
        self, protocol: int, credentials: Credentials, *, mutual: bool, on_name: OnName | None = None
    ) -> None:
        self._on_name = on_name
        self.check_hostname = False
        self._credentials = credentials
        self._mutual = mutual
        self._inner = Renewing(credentials, self._load)

    def wrap_bio(self, *args: Any, **kwargs: Any) -> ssl.SSLObject:
        return self._inner.current().wrap_bio(*args, **kwargs)

    def wrap_socket(self, *args: Any, **kwargs: Any) -> ssl.SSLSocket:
        return self._inner.current().wrap_socket(*args, **kwargs)

    def _load(self) -> ssl.SSLContext:
        trusted = self._credentials.authority if self._mutual else None
        context = new_context(ssl.SSLContext(self.protocol), self._credentials, trusted)
        if self._on_name:
            context.sni_callback = self._on_name
        return context


def new_context(
    context: ssl.SSLContext, credentials: Credentials, trusted: Path | str | None
) -> ssl.SSLContext:
    """Fills an empty context. `trusted` is a file or PEM text; without it, callers show no certificate."""
    context.load_cert_chain(credentials.certificate, credentials.key)
    context.set_ecdh_curve(KEY_EXCHANGE)
    if trusted is None:
        return context
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # Nodes are known by role and name, not by address; callers check the Identity.
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    if isinstance(trusted, Path):
        context.load_verify_locations(trusted)
    else:
        with suppress(
            ssl.SSLError, ValueError, TypeError
        ):  # Another site's text. It then vouches for nobody.
            context.load_verify_locations(cadata=trusted)
    if context.protocol == ssl.PROTOCOL_TLS_SERVER:
        context.num_tickets = 0
    return context

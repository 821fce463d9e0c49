"""Trust between sites. Each site's authority vouches for that site's controllers, and for nothing else.

Other sites call at the port that a controller has for its own nodes, and say who they are in TLS's server
name. The caller's certificate is then checked against that one authority, and its role is `Role.VISITOR`.
"""

import hashlib
import ssl
from collections.abc import Callable
from functools import lru_cache, partial
from typing import Any

from weightline.net.pki.identity import Credentials, Identity, Renewing, Role, new_context
from weightline.records.reasons import Code, WeightlineError

_MOST_CONTEXTS = 1024


class SiteTrust:
    """A controller's part. A simulation has its own."""

    def __init__(self, credentials: Credentials) -> None:
        self.admitted: dict[str, str] = {}
        self.on_change: Callable[[], None] = lambda: None
        self._credentials = credentials
        self._contexts = lru_cache(_MOST_CONTEXTS)(self._make_context)

    def own_authority(self) -> str:
        """Raises OSError."""
        return self._credentials.authority.read_text()

    def admit(self, authorities: dict[str, str]) -> None:
        """Lets the callers of these names finish a handshake, each if its authority vouches for it."""
        if authorities != self.admitted:
            self.admitted = authorities
            self.on_change()

    def context_for(self, caller: str, authority: str) -> ssl.SSLContext:
        """For calling, under that name, the site that `authority` vouches for."""
        return self._contexts(caller, authority)

    def authority_of(self, secret: bytes) -> str:
        """One that vouches for whoever knows an invitation's secret."""
        # Imported here and below so that the proxies do not load it.
        from weightline.net.pki.authority import Authority

        return Authority.of_secret(secret).pem.decode()

    def context_with(self, secret: bytes, caller: str, authority: str) -> ssl.SSLContext:
        """Like `context_for`, for a caller that has only an invitation."""
        from pathlib import Path
        from tempfile import NamedTemporaryFile

        from weightline.net.pki.authority import Authority, load_key

        own = Credentials(self._credentials.folder)
        with NamedTemporaryFile(dir=own.folder, buffering=0) as file:
            file.write(
                Authority.of_secret(secret).sign(Role.CONTROLLER, "invited", load_key(own.key).public_key())
            )
            own.certificate = Path(file.name)
            context = new_context(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), own, authority)
        return _Visiting.through(lambda: context, caller)

    def sign(self, content: bytes) -> bytes:
        from weightline.net.pki import signatures

        try:
            return signatures.sign(self._credentials, content)
        except OSError as error:
            raise WeightlineError(
                Code.BAD_CONFIG, f"cannot read {error.filename}: {error.strerror}"
            ) from None

    def read_own(self, signed: bytes) -> bytes:
        """Raises ValueError unless it came from `sign` in this cluster."""
        from weightline.net.pki import signatures

        return signatures.read_own(self._credentials, signed)

    def _make_context(self, caller: str, authority: str) -> ssl.SSLContext:
        def load() -> ssl.SSLContext:
            return new_context(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), self._credentials, authority)

        return _Visiting.through(Renewing(self._credentials, load).current, caller)


def visitor(caller: str, authority: str) -> Identity:
    """A caller as a listener reports it, once that authority has vouched for it."""
    return Identity(Role.VISITOR, caller, _digest(authority))


class Reception:
    """A listener's part: it takes the cluster's own nodes, and the visitors that it has been told of."""

    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials
        self._admitted: dict[str, tuple[str, str]] = {}
        self._contexts = lru_cache(_MOST_CONTEXTS)(
            lambda caller, authority: Renewing(credentials, partial(self._load, caller, authority))
        )
        self.context = credentials.server_context(self._choose)

    def admit(self, authorities: dict[str, str]) -> None:
        self._admitted = {_server_name(caller): (caller, pem) for caller, pem in authorities.items()}

    @staticmethod
    def subject_of(connection: ssl.SSLObject) -> Any:
        """A visitor that is not its site's controller gets no name."""
        subject: Any = (connection.getpeercert() or {})["subject"]
        if not isinstance(context := connection.context, _ForVisitor):
            return subject
        is_controller = (("organizationName", Role.CONTROLLER),) in subject
        return (context.visitor if is_controller else visitor("", "")).subject

    def _choose(self, connection: Any, name: str | None, _: object) -> None:
        if admitted := self._admitted.get(name or ""):
            connection.context = self._contexts(*admitted).current()

    def _load(self, caller: str, authority: str) -> ssl.SSLContext:
        context = _ForVisitor(ssl.PROTOCOL_TLS_SERVER)
        context.visitor = visitor(caller, authority)
        return new_context(context, self._credentials, authority)


class _ForVisitor(ssl.SSLContext):
    visitor: Identity


class _Visiting(ssl.SSLContext):
    _inner: Callable[[], ssl.SSLContext]
    _name: str

    @classmethod
    def through(cls, inner: Callable[[], ssl.SSLContext], caller: str) -> ssl.SSLContext:
        context = cls(ssl.PROTOCOL_TLS_CLIENT)
        context._inner, context._name = inner, _server_name(caller)
        return context

    def wrap_bio(self, incoming: ssl.MemoryBIO, outgoing: ssl.MemoryBIO, *_: Any, **__: Any) -> ssl.SSLObject:
        return self._inner().wrap_bio(incoming, outgoing, server_hostname=self._name)


def _server_name(caller: str) -> str:
    return f"{_digest(caller)}.sites.weightline.invalid"


def _digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:32]

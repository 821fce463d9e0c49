"""How a machine gets, and later renews, its certificate."""

import hashlib
import hmac
import re
import secrets
import ssl
from collections.abc import Iterable

from weightline.common.config import OriginAccess
from weightline.records.base import Data
from weightline.records.reasons import Code, WeightlineError

ENROLMENT_PATH = "/v1/enrolment"
AUTHORITY_PATH = "/v1/enrolment/authority"
_JOIN_PREFIX = "join"


class Application(Data):
    signing_request: str


class Admission(Data):
    """All that an agent needs beyond the facts of its own machine."""

    certificate: str
    authority: str
    controllers: tuple[str, ...]
    api: tuple[str, ...]
    origin: OriginAccess
    origin_token: str | None = None
    origin_authority: str | None = None


def fingerprint(authority_pem: str) -> str:
    return hashlib.sha256(ssl.PEM_cert_to_DER_cert(authority_pem)).hexdigest()[:32]


def new_join_token(authority_pem: str) -> str:
    """A standing join token.

    It includes the authority's fingerprint, so that a new machine can check the cluster before it sends the
    secret.
    """
    return f"{_JOIN_PREFIX}.{fingerprint(authority_pem)}.{secrets.token_hex(24)}"


def expiring_join_token(authority_pem: str, standing: str, expires_at: int) -> str:
    """A join token that expires.

    It is derived from a standing token, so no controller has to store it, and it is withdrawn with that one.
    """
    return f"{_JOIN_PREFIX}.{fingerprint(authority_pem)}.{expires_at}-{_seal(standing, expires_at)}"


def expiry_of(token: str, standing_tokens: Iterable[str]) -> int | None:
    """When a join token expires, or None unless it was derived from one of the standing tokens."""
    if found := re.search(r"\.([0-9]{1,12})-([0-9a-f]+)$", token):
        expires_at = int(found[1])
        if any(hmac.compare_digest(found[2], _seal(standing, expires_at)) for standing in standing_tokens):
            return expires_at
    return None


def _seal(standing: str, expires_at: int) -> str:
    return hmac.digest(standing.encode(), b"%d" % expires_at, "sha256").hex()[:48]


def pinned_fingerprint(join_token: str) -> str:
    match join_token.split("."):
        case [prefix, pinned, _] if prefix == _JOIN_PREFIX and join_token.isascii():
            return pinned
    raise WeightlineError(
        Code.BAD_CONFIG,
        f"that is not a join token, which begins with '{_JOIN_PREFIX}.'; `weightline join-token` makes one",
    )

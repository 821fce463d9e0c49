"""How a machine gets, and later renews, its certificate."""

import hashlib
import secrets
import ssl

from weightline.protocol.config import OriginAccess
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
    """It names the authority, so that a new machine can tell the real cluster before it says the secret."""
    return f"{_JOIN_PREFIX}.{fingerprint(authority_pem)}.{secrets.token_hex(24)}"


def pinned_fingerprint(join_token: str) -> str:
    match join_token.split("."):
        case [prefix, pinned, _] if prefix == _JOIN_PREFIX and join_token.isascii():
            return pinned
    raise WeightlineError(
        Code.BAD_CONFIG,
        f"that is not a join token, which begins with '{_JOIN_PREFIX}.'; use init's join.token",
    )

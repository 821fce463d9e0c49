"""The read tokens of single machines at the own origin, and how one is revoked.

A machine's token is its credential and an HMAC of that under a standing read token, which only the origin and
the controllers hold. So the origin stores nothing for a machine until it is forgotten, and a token keeps
working while no controller can be reached. Forgetting the machine writes an object that ends the token.
"""

import hmac
from collections.abc import Iterable

from weightline.origin.layout import FORMAT, hashed

REVOKED = f"{FORMAT}/revoked"
CLOSED = f"{FORMAT}/closed"
"""It ends every machine's token and every pass, in a mirror that was removed. It holds that mirror's id."""
_PREFIX = "machine"


def machine_token(standing: str, credential: str) -> str:
    seal = hmac.digest(standing.encode(), f"{_PREFIX}.{credential}".encode(errors="replace"), "sha256")
    return f"{_PREFIX}.{credential}.{seal.hex()[:48]}"


def credential_in(token: str, standing_tokens: Iterable[str]) -> str | None:
    """None unless the token was derived from one of those."""
    match token.split("."):
        case [_, credential, _] if token.isascii():
            if any(hmac.compare_digest(token, machine_token(each, credential)) for each in standing_tokens):
                return credential
    return None


def reopened_key(mirror_id: str) -> str:
    return f"{FORMAT}/reopened/{hashed(mirror_id)}"


def revocation_key(credential: str) -> str:
    return f"{REVOKED}/{credential}"

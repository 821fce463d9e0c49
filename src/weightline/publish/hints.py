"""Notes at the origin that give the SHA-256 of a file that was published before, from its fingerprint.

A remote file is not read to check its hint, so a false one would save other bytes under a name for good. The
own origin knows who left each. A bucket does not, so there a publisher seals its hints with its token.
"""

import hmac
from contextlib import suppress

from weightline.origin import layout
from weightline.origin.errors import Gone
from weightline.origin.passes import HINT_BYTES
from weightline.origin.store import Origin


class Hints:
    def __init__(self, origin: Origin) -> None:
        self._bucket, self._secret = origin.bucket, origin.hint_secret

    def key_for(self, fingerprint: str) -> str:
        return layout.hint_key(fingerprint + self._seal(fingerprint.encode()).hex())

    async def read(self, key: str) -> str | None:
        with suppress(Gone):
            content = await self._bucket.get(key)
            if hmac.compare_digest(content, self._sealed(key, content[:HINT_BYTES])):
                return content[:HINT_BYTES].hex()
        return None

    async def leave(self, key: str, sha256: str) -> None:
        await self._bucket.create(key, self._sealed(key, bytes.fromhex(sha256)))

    def _sealed(self, key: str, sha256: bytes) -> bytes:
        return sha256 + self._seal(key.encode() + sha256)

    def _seal(self, message: bytes) -> bytes:
        return hmac.digest(self._secret.encode(), message, "sha256") if self._secret else b""

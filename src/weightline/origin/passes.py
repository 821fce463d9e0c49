"""What lets the holder of a named token upload to the own origin, which knows nothing of the catalog.

A pass is sealed as a machine's token is, but under the controllers' write token, and is revoked the same way.
"""

import threading
from collections import OrderedDict
from collections.abc import Iterable

from weightline.origin import layout
from weightline.origin.machine_tokens import credential_in, machine_token
from weightline.records.joining import DAY_S
from weightline.records.teams import NamedToken

REMEMBERED_UPLOADS = 100_000
_WRITTEN = (f"{layout.FILES}/", f"{layout.DATA}/", f"{layout.HINTS}/")
_READ = (*_WRITTEN, f"{layout.VERSIONS}/", layout.WITNESS)


def holder_of(token: NamedToken) -> str:
    return token.name[:32]


def pass_for(token: NamedToken, write_token: str, now: float) -> str:
    """It lasts for one to two days, unless the token ends sooner, and is the same for a whole day."""
    until = (now // DAY_S + 2) * DAY_S
    return machine_token(write_token, f"{holder_of(token)}-{int(min(until, token.expires_at or until))}")


def holder_in(offered: str, write_tokens: Iterable[str], now: float) -> str | None:
    holder, _, until = (credential_in(offered, write_tokens) or "").partition("-")
    return holder if until.isdecimal() and now < int(until) else None


class PassRights:
    """A pass adds files, and deletes only what it has itself just uploaded. Safe to share between threads."""

    def __init__(self) -> None:
        self._uploader: OrderedDict[str, str] = OrderedDict()
        self._lock = threading.Lock()

    def allow(self, holder: str, method: str, key: str, exists: bool) -> bool:
        """An empty key stands for a listing."""
        if method in ("GET", "HEAD"):
            return not key or key.startswith(_READ)
        if not key.startswith(_WRITTEN) or layout.is_mark(key):
            return False
        with self._lock:
            if method == "DELETE":
                return not exists or self._uploader.get(key) == holder
            if not exists and key.startswith(layout.DATA):
                self._uploader.setdefault(key, holder)
                if len(self._uploader) > REMEMBERED_UPLOADS:
                    self._uploader.popitem(last=False)
        return True

"""Checking bearer tokens against a file that may change while the node runs."""

import logging
import os
import threading
from hmac import compare_digest
from typing import Literal

from weightline.common.config import Tokens, load
from weightline.records.reasons import WeightlineError

log = logging.getLogger(__name__)

TokenRole = Literal["metrics", "read", "start", "admin", "gate", "join"]
_ROLES: tuple[TokenRole, ...] = ("admin", "start", "gate", "read", "metrics", "join")


class TokenFile:
    """A node's `tokens.toml`, read again whenever it changes."""

    def __init__(self, path: str) -> None:
        self._path = path
        self._reloading = threading.Lock()
        self._stamp = self._read_stamp()
        self._tokens = load(path, Tokens)

    def role_of(self, token: str) -> TokenRole | None:
        """The highest role that the token has. An edit to the file counts from the next call."""
        self._reload()
        offered = token.encode(errors="replace")
        for role in _ROLES:
            if any(compare_digest(offered, known.encode()) for known in getattr(self._tokens, role)):
                return role
        return None

    def standing_join_tokens(self) -> tuple[str, ...]:
        self._reload()
        return self._tokens.join

    def _reload(self) -> None:
        """A thread that finds another one reloading waits, or it would answer from the old tokens."""
        with self._reloading:
            if (stamp := self._read_stamp()) == self._stamp:
                return
            self._stamp = stamp
            try:
                self._tokens = load(self._path, Tokens)
            except WeightlineError as error:
                log.error("keeping the previous tokens: %s", error)

    def _read_stamp(self) -> tuple[int, int, int] | None:
        try:
            status = os.stat(self._path)
        except OSError:
            return None
        return status.st_ino, status.st_size, status.st_ctime_ns

"""Checking bearer tokens against files that may change while the node runs."""

import codecs
import logging
import os
import re
import threading
from contextlib import suppress
from hmac import compare_digest
from pathlib import Path
from typing import Literal

from weightline.common.config import MIN_TOKEN_LENGTH, Tokens, load
from weightline.records.reasons import Code, WeightlineError

log = logging.getLogger(__name__)

TokenRole = Literal["metrics", "read", "start", "admin", "gate", "join"]
Stamp = tuple[int, int, int]
_ROLES: tuple[TokenRole, ...] = ("admin", "start", "gate", "read", "metrics", "join")
_COMMENT = re.compile(r"(?<!\S)(?:#|//|;|--).*")
_COMMENT_IN_TOML = re.compile(r"#.*|//.*|;.*|(?<!\S)--.*")
_KEY = re.compile(r"""\s*("[^"]*"|'[^']*'|[^"'=:\[]+?)\s*[=:\[]""")
_TABLE = re.compile(r"^\s*\[+[\w. -]+\]", re.MULTILINE)
_WORD = re.compile(rf"[!-~]{{{MIN_TOKEN_LENGTH},}}")
_SECRET = re.compile(rf"""[^\s"'`,\[\]=]{{{MIN_TOKEN_LENGTH},}}""")


class TokenFile:
    """A node's `tokens.toml`, read again whenever it changes.

    An edit may have been meant to withdraw a token. So a file with a mistake keeps only those earlier tokens
    that it still lists under their role, and while the file cannot be read no token is judged at all.
    """

    def __init__(self, path: str) -> None:
        self._path = path
        self._reloading = threading.Lock()
        self._stamp: Stamp | None = None
        self._problem = ""
        try:
            self._tokens = self._last_good = load(path, Tokens)
        except WeightlineError as error:
            message = _without_secrets(str(error), _text_of(path)) if os.access(path, os.R_OK) else str(error)
            raise WeightlineError(Code.BAD_CONFIG, message) from None

    def role_of(self, token: str) -> TokenRole | None:
        """The highest role that the token has. An edit to the file counts from the next call."""
        tokens, offered = self._current(), token.encode(errors="replace")
        for role in _ROLES:
            if any(compare_digest(offered, known.encode()) for known in getattr(tokens, role)):
                return role
        return None

    def standing_join_tokens(self) -> tuple[str, ...]:
        return self._current().join

    def admin_tokens(self) -> tuple[str, ...]:
        return self._current().admin

    def problem(self) -> str:
        """What is wrong with the file now, if anything."""
        try:
            self._current()
        except WeightlineError as error:
            return str(error)
        return self._problem

    def _current(self) -> Tokens:
        """A thread that finds another one reloading waits, or it would answer from the old tokens."""
        # Outside the lock, which a thread would otherwise hold while it waits for the interpreter's.
        with suppress(OSError):
            if stamp_of(self._path) == self._stamp:
                return self._tokens
        with self._reloading:
            try:
                if (stamp := stamp_of(self._path)) != self._stamp:
                    self._stamp = None
                    self._reload(stamp)
            except OSError as error:
                self._complain(f"no token is accepted while {Path(self._path).name} cannot be read", error)
                raise WeightlineError(Code.CATALOG_UNAVAILABLE, self._problem, "tokens_unreadable") from None
            return self._tokens

    def _reload(self, stamp: Stamp) -> None:
        if not (text := _text_of(self._path)).strip():
            raise OSError("it is empty")  # As it is for a moment while many editors save it.
        try:
            self._tokens = self._last_good = load(self._path, Tokens)
            self._stamp, self._problem = stamp, ""
        except WeightlineError as error:
            # The stamp is not kept, since the cause may have been a read that failed.
            self._tokens = _still_listed(self._last_good, text)
            self._complain("no token is added until this is mended", _without_secrets(str(error), text))

    def _complain(self, outcome: str, cause: OSError | str) -> None:
        problem = f"{outcome}: {getattr(cause, 'strerror', None) or cause}"
        if problem != self._problem:
            self._problem = problem
            log.error("%s", problem)


def tokens_in(path: str) -> list[str]:
    """The tokens of a file that has one on each line. Comments, and lines that are no token, are left out."""
    lines = (line.strip() for line in _COMMENT.sub("", _text_of(path)).splitlines())
    return [line for line in lines if _WORD.fullmatch(line) and any(map(str.isalnum, line))]


def stamp_of(path: str) -> Stamp:
    """Changes whenever the file does."""
    status = os.stat(path)
    return status.st_ino, status.st_size, status.st_ctime_ns


def _text_of(path: str) -> str:
    content = Path(path).read_bytes()
    is_wide = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    return content.decode("utf-16" if is_wide else "utf-8-sig", "replace")


def _still_listed(tokens: Tokens, text: str) -> Tokens:
    """Counts only what stands between a role's name and the end of its list, above any table."""
    listed, key = set[tuple[str, str]](), ""
    for line in _TABLE.split(_COMMENT_IN_TOML.sub("", text))[0].splitlines():
        if found := _KEY.match(line):
            key = found[1].strip("\"'")
        values, closed, _ = line.partition("]")
        listed.update((key, word) for word in re.split(r"""[\s"'“”‘’,\[]+""", values))  # noqa: RUF001
        key = "" if closed else key
    return Tokens(
        **{role: tuple(each for each in getattr(tokens, role) if (role, each) in listed) for role in _ROLES}
    )


def _without_secrets(message: str, text: str) -> str:
    """A parser quotes what it does not expect, such as a token in the place of a key."""
    for secret in _SECRET.findall(text):
        for part in (secret, secret.rpartition(".")[2]):
            if len(part) >= MIN_TOKEN_LENGTH:
                message = message.replace(part, "...")
    return message

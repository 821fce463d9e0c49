"""A client's controllers, authority and token, kept up to date from the files that state them."""

import logging
import os
import re
import stat
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from msgspec import structs

from weightline.client.cluster_file import ClusterFile
from weightline.client.controllers import Controllers
from weightline.common.files import full_path
from weightline.records.reasons import Code, WeightlineError

_TICK_S = 0.05
"""Two writes within this may leave a file with the same times."""
_CERTIFICATE = re.compile(rb"-----BEGIN CERTIFICATE-----(.*?)-----END", re.DOTALL)

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Reach:
    """How to reach the cluster, as its files said at one time."""

    cluster: ClusterFile
    authorities: frozenset[bytes]
    controllers: Controllers
    headers: Mapping[str, str]
    stamps: tuple[object, object]
    """Those of the followed file and of `ca_file`, from before each was read."""


class Access:
    """Thread-safe without a lock, which a forked child could inherit while it is held."""

    def __init__(self, api: Sequence[str], token: str | Path, ca_file: str | None) -> None:
        self._file = token.absolute() if isinstance(token, Path) else None
        urls, ca_file = tuple(api), ca_file and full_path(ca_file)
        secret = self._file or token
        self._read: Callable[[], ClusterFile] = lambda: ClusterFile(urls, _token_of(secret), ca_file)
        self._complaint = ""
        self._reach = self._proven = self._renewed(None)
        """The settings in use, and the first ones or the latest under which a controller has answered."""

    def follow(self, file: Path, cluster: ClusterFile) -> None:
        """From now on everything comes from this cluster file, which was just read as `cluster`."""
        ca_file = self._reach.cluster.ca_file
        self._reach = self._proven = replace(
            self._reach, cluster=structs.replace(cluster, ca_file=ca_file), stamps=(None, None)
        )
        self._file, self._read = file, lambda: ClusterFile.load(file)

    def current(self) -> Reach:
        """A file that has gone, or is half written, changes nothing."""
        reach = self._reach
        stamps = _stamp(self._file), _stamp(reach.cluster.ca_file)
        if stamps == reach.stamps or (self._file and stamps[0] is None):
            return reach
        if reach.controllers.has_answered:
            self._proven = reach
        try:
            renewed = self._renewed(reach)
            # Another cluster's files may arrive one at a time, so each step shares something with the last.
            if not _is_same_cluster(self._proven, renewed):
                # The stamps spare each later call a new look at the same files.
                self._reach = replace(self._proven, stamps=renewed.stamps)
                raise WeightlineError(Code.BAD_CONFIG, f"{self._file} now describes another cluster")
            self._reach, self._complaint = renewed, ""
        except WeightlineError as error:
            if self._complaint != str(error):
                log.warning("The client keeps its last settings: %s", error)
            self._complaint = str(error)
        if self._reach.controllers is not reach.controllers:
            reach.controllers.close()
        return self._reach

    def close(self) -> None:
        self._reach.controllers.close()

    def _renewed(self, last: Reach | None) -> Reach:
        stamp, cluster = _stamp(self._file), self._read()
        stamps = stamp, _stamp(cluster.ca_file)
        headers = _headers(cluster.token)
        if stamps[1] is not None:
            authorities = _authorities(cluster.ca_file)
        else:
            is_kept = last is not None and cluster.ca_file == last.cluster.ca_file
            authorities = last.authorities if last and is_kept else frozenset()
        if last and (cluster.api, authorities) == (last.cluster.api, last.authorities):
            return Reach(cluster, authorities, last.controllers, headers, stamps)
        return Reach(cluster, authorities, Controllers(cluster.api, cluster.ca_file), headers, stamps)


def _is_same_cluster(last: Reach, now: Reach) -> bool:
    """No runbook changes all three at once, and a program must not carry its work over to another cluster."""
    return bool(
        {*now.cluster.api} & {*last.cluster.api}
        or now.authorities & last.authorities
        or now.cluster.token == last.cluster.token
    )


def _stamp(path: Path | str | None) -> object:
    """Changes whenever the file does. None for what cannot be read again, such as a pipe."""
    try:
        if path is None or not stat.S_ISREG((status := os.stat(path)).st_mode):
            return None
    except OSError:
        return None
    if abs(time.time() - status.st_ctime) < _TICK_S:
        return object()
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def _authorities(ca_file: str | None) -> frozenset[bytes]:
    try:
        return frozenset(_CERTIFICATE.findall(Path(ca_file).read_bytes()) if ca_file else ())
    except OSError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"cannot use ca_file {ca_file}: {error}") from None


def _token_of(given: str | Path) -> str:
    if isinstance(given, str):
        return given
    try:
        if token := given.read_text("utf-8-sig", "replace").strip():
            return token
    except OSError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"cannot read the token file: {error.strerror}") from None
    raise WeightlineError(Code.BAD_CONFIG, f"the token file {given} is empty")


def _headers(token: str) -> dict[str, str]:
    token = token.strip()
    if not (token.isascii() and token.isprintable()):
        raise WeightlineError(Code.BAD_CONFIG, "the token has characters that no token has")
    # An overloaded controller shares itself out by this name, so a runaway neighbour can't take our part.
    return {"Authorization": f"Bearer {token}", "User-Agent": f"weightline (pid {os.getpid()})"}

"""A hosts file for etcd, with the addresses that this controller has found for the other members' names.

etcd gives a peer about 1.5 s to connect, including the look-up of its name, and has no option for that.
While the first name server is down a look-up takes 5 s, so no member could join.
"""

import sys
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from weightline.net import lookup

REFRESH_S = 1.0


class HostsFile:
    """The file that etcd sees as /etc/hosts, kept up to date with the members' addresses."""

    def __init__(self, path: Path, peer_urls: Iterable[str]) -> None:
        self._path = path.absolute()
        hosts = {urlsplit(url).hostname or "localhost" for url in peer_urls} - {"localhost"}
        self._names = sorted(host for host in hosts if not lookup.is_numeric(host))
        self._written: bytes | None = None

    def command_prefix(self) -> list[str]:
        """Runs a command with this file as its /etc/hosts. Empty if no member has a name."""
        if self._names:
            self._write()
        if self._written is None:
            return []
        return [sys.executable, "-I", "-S", str(Path(__file__).with_name("hosts_mount.py")), str(self._path)]

    def refresh_while(self, running: Callable[[], bool]) -> None:
        def refresh() -> None:
            while running():
                self._write()
                time.sleep(REFRESH_S)

        if self._written is not None:
            threading.Thread(target=refresh, name="etcd-hosts", daemon=True).start()

    def _write(self) -> None:
        lines = [f"{address} {name}\n" for name in self._names for address in lookup.last_answer(name)]
        with suppress(OSError):
            text = "".join(lines).encode() + Path("/etc/hosts").read_bytes()
            if text != self._written:
                # In place, because the mount would not follow a rename.
                self._path.write_bytes(text)
                self._written = text

"""What a team's pass may read at the own origin: only files whose SHA-256 it can name.

It learns those from its own sources, and from the claims of the versions that its team may use.
"""

import os
import re
import threading
from collections import OrderedDict
from collections.abc import Iterable

from weightline.origin import layout
from weightline.origin.disk import ObjectFiles

REMEMBERED_COPIES = 200_000
_ONE_FILE = re.compile(rf"{layout.FILES}/[0-9a-f]{{64}}/")


class Sight:
    """Safe across threads. What is out of sight is reported as absent, so a publisher uploads its own."""

    def __init__(self, disk: ObjectFiles) -> None:
        self._disk = disk
        self._shown: OrderedDict[tuple[str, str], None] = OrderedDict()
        """Each holder, with the data of a copy that it has found by its hash."""
        self._lock = threading.Lock()

    def is_confined(self, holder: str) -> bool:
        """Also if no controller has noted the holder's scope."""
        return self._content(layout.scope_key(holder)) != b""

    def may_list(self, prefix: str) -> bool:
        return bool(_ONE_FILE.match(prefix))

    def note_listed(self, holder: str, keys: Iterable[str]) -> None:
        with self._lock:
            for copy in filter(None, map(layout.copy_at, keys)):
                self._shown[found := (holder, layout.data_key(copy.id))] = None
                self._shown.move_to_end(found)
                if len(self._shown) > REMEMBERED_COPIES:
                    self._shown.popitem(last=False)

    def may_read(self, holder: str, key: str) -> bool:
        if layout.is_data(key):
            return (holder, key) in self._shown
        if not key.startswith(f"{layout.VERSIONS}/"):
            return True
        if (claim := layout.Claim.read(key, self._content(key) or b"")) is None:
            return False
        prefix, slash, _ = claim.manifest.version.partition("/")
        # A team may have been made after the version was saved.
        is_a_teams = claim.team or (slash and self._disk.has(layout.team_key(prefix)))
        return not is_a_teams or prefix.encode() == self._content(layout.scope_key(holder))

    def _content(self, key: str) -> bytes | None:
        try:
            file, status = self._disk.open(key)
        except FileNotFoundError:
            return None
        return os.pread(file.fileno(), status.st_size, 0)

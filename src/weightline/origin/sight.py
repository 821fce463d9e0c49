"""What a team's pass may read at the own origin: its team's uploads, and the versions that it may use.

To know a file's SHA-256 is not enough, since checksums are often published.
"""

import os
import re
import threading
from array import array
from bisect import bisect_left
from collections import OrderedDict
from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple

from weightline.origin import layout, uses
from weightline.origin.disk import ObjectFiles
from weightline.origin.layout import StoredCopy
from weightline.records.deltas import all_stored

REMEMBERED_COPIES = 200_000
REMEMBERED_CLAIMS = 100_000
_ONE_FILE = re.compile(rf"{layout.FILES}/[0-9a-f]{{64}}/")


class _Claimed(NamedTuple):
    prefix: str | None
    team: str
    files: "array[int]"
    """The `hash` of each file's SHA-256 and digest, sorted. That function has a secret seed."""

    def has(self, copy: StoredCopy) -> bool:
        at = bisect_left(self.files, wanted := hash((copy.sha256, copy.digest)))
        return at < len(self.files) and self.files[at] == wanted


class Sight:
    """Safe across threads. What is out of sight is reported as absent, so a publisher uploads its own."""

    def __init__(self, disk: ObjectFiles) -> None:
        self._disk = disk
        self._shown: OrderedDict[tuple[str, str], None] = OrderedDict()
        """Each holder, with the data of a copy that it has found by its hash."""
        self._lock = threading.Lock()
        self._claims = lru_cache(REMEMBERED_CLAIMS)(self._read_claim)

    def is_confined(self, holder: str) -> bool:
        """Also if no controller has noted the holder's scope."""
        return self._content(layout.scope_key(holder)) != b""

    def may_list(self, prefix: str) -> bool:
        return bool(_ONE_FILE.match(prefix))

    def show(self, holder: str, keys: Iterable[str]) -> set[str]:
        """Those keys of a listing that it may see. A copy's marks go with the copy."""
        keys = set(keys)
        copies = [each for each in filter(None, map(layout.copy_at, keys)) if self._may_have(holder, each)]
        with self._lock:
            for copy in (each for each in copies if each.kind is layout.Kind.STORED):
                self._shown[found := (holder, layout.data_key(copy.id))] = None
                self._shown.move_to_end(found)
                if len(self._shown) > REMEMBERED_COPIES:
                    self._shown.popitem(last=False)
        marks = {key for key in keys if not layout.copy_at(key) and any(each.id in key for each in copies)}
        return {*(each.key for each in copies), *marks}

    def may_read(self, holder: str, key: str) -> bool:
        if layout.is_data(key):
            return (holder, key) in self._shown
        if copy := layout.copy_at(key):
            return self._may_have(holder, copy)
        return not key.startswith(f"{layout.VERSIONS}/") or self._usable_claim(holder, key) is not None

    def note_upload(self, holder: str, copy: StoredCopy) -> None:
        """Call it once the origin has checked the copy's hashes."""
        draft = self._disk.draft()
        try:
            self._disk.keep(self._upload_key(holder, copy), draft)
        finally:
            draft.discard()

    def forget(self, copy: StoredCopy) -> None:
        for key in list(self._disk.keys(f"{layout.uploaders_folder(copy)}/")):
            self._disk.delete(key)

    def _upload_key(self, holder: str, copy: StoredCopy) -> str:
        team = self._content(layout.scope_key(holder))
        whose = f"team {team.decode(errors='replace')}" if team else holder
        return f"{layout.uploaders_folder(copy)}/{layout.hashed(whose)}"

    def _may_have(self, holder: str, copy: StoredCopy) -> bool:
        """The digest must match too, since a link can state any SHA-256."""
        if self._disk.has(self._upload_key(holder, copy)):
            return True
        entries = (key for folder in uses.folders_for(copy.sha256) for key in self._disk.keys(f"{folder}/"))
        keys = (f"{layout.VERSIONS}/{uses.name_hash_in(key)}.json" for key in entries)
        return any((claim := self._usable_claim(holder, key)) and claim.has(copy) for key in keys)

    def _usable_claim(self, holder: str, key: str) -> _Claimed | None:
        try:
            claim = self._claims(key, self._disk.open(key)[1].st_ctime_ns)
        except FileNotFoundError:
            return None
        if claim is None or claim.prefix is None:
            return claim if claim and not claim.team else None
        # A team may have been made after the version was saved.
        is_a_teams = claim.team or self._disk.has(layout.team_key(claim.prefix))
        is_usable = not is_a_teams or claim.prefix.encode() == self._content(layout.scope_key(holder))
        return claim if is_usable else None

    def _read_claim(self, key: str, changed_ns: int) -> _Claimed | None:
        if (claim := layout.Claim.read(key, self._content(key) or b"")) is None:
            return None
        prefix, slash, _ = claim.manifest.version.partition("/")
        files = sorted(hash((e.sha256, e.digest)) for e in all_stored(claim.manifest, claim.delta).files)
        return _Claimed(prefix if slash else None, claim.team, array("q", files))

    def _content(self, key: str) -> bytes | None:
        try:
            file, status = self._disk.open(key)
        except FileNotFoundError:
            return None
        return os.pread(file.fileno(), status.st_size, 0)

"""What lets a publisher upload to the own origin, which does not know its token.

A pass is sealed as a machine's token is, but under the controllers' write token, and is revoked the same way.
"""

import threading
from collections import OrderedDict
from collections.abc import Iterable
from hashlib import sha256

from weightline.origin import layout
from weightline.origin.bins import KeySet
from weightline.origin.disk import ObjectFiles
from weightline.origin.machine_tokens import credential_in, machine_token

PERIOD_S = 300
REMEMBERED_UPLOADS = 100_000
HINT_BYTES = 32
"""Nothing can check a hint. So the holder that left one is stored after it, and nobody else is given it."""
SUSPENDED = f"{layout.FORMAT}/suspended"
_READ = (f"{layout.FILES}/", f"{layout.DATA}/", f"{layout.HINTS}/", f"{layout.VERSIONS}/", layout.WITNESS)


def holder_of(token_hash: str, seat: str = "") -> str:
    """A removed site gives its `seat`, so that neither it nor its former fleet ends the other's passes."""
    return (sha256(f"{token_hash} {seat}".encode()).hexdigest() if seat else token_hash)[:32]


def holders_folder(cluster: str) -> str:
    """It has an object for each holder to whom that cluster has given a pass."""
    return f"{layout.FORMAT}/passes/{cluster}"


def named_holders_folder(cluster: str) -> str:
    """The part of that folder for named tokens, which other sites may know too."""
    return f"{holders_folder(cluster)}/named"


def suspension_key(holder: str) -> str:
    """Unlike a revocation it is lifted, since a lost token may come back from another site or backup."""
    return f"{SUSPENDED}/{holder}"


def pass_for(holder: str, expires_at: float | None, write_token: str, now: float) -> str:
    """It lasts 10 to 15 minutes, unless the token ends sooner. So it ends even if no revocation arrives."""
    until = (now // PERIOD_S + 3) * PERIOD_S
    return machine_token(write_token, f"{holder}-{int(min(until, expires_at or until))}")


def is_of_a_pass(credential: str) -> bool:
    return credential.partition("-")[2].isdecimal()


def is_pass(token: str) -> bool:
    return is_of_a_pass(token.partition(".")[2].partition(".")[0])


class PassRights:
    """A pass adds files, and deletes only its own uploads that no record names. Safe across threads."""

    def __init__(self, disk: ObjectFiles) -> None:
        self._disk = disk
        self._uploader: OrderedDict[str, str] = OrderedDict()
        self._recorded = KeySet()
        """The keys under data/ that a record names. The disk's are read when a pass first needs them."""
        self._has_read_records, self._reading = False, threading.Lock()
        self._valid_until: dict[str, int] = {}
        self._lock = threading.Lock()

    def holder_in(self, offered: str, write_tokens: Iterable[str], now: float, is_part: bool) -> str | None:
        """An upload in parts keeps its first pass, which holds while its holder shows newer ones."""
        holder, _, until = (credential_in(offered, write_tokens) or "").partition("-")
        if not until.isdecimal():
            return None
        with self._lock:
            latest = self._valid_until[holder] = max(int(until), self._valid_until.get(holder, 0))
        return holder if now < (latest if is_part else int(until)) else None

    def allow(self, holder: str, method: str, key: str, exists: bool) -> bool:
        """An empty key stands for a listing. A deletion must also go through `delete`."""
        if method in ("GET", "HEAD"):
            return not key or key.startswith(_READ)
        if not layout.is_data(key):
            return method == "PUT" and (layout.is_hint(key) or layout.copy_at(key) is not None)
        if not self._has_read_records:
            self._read_records()
        with self._lock:
            if key in self._recorded:
                return False
            if not exists and method != "DELETE":
                self._uploader.setdefault(key, holder)
                if len(self._uploader) > REMEMBERED_UPLOADS:
                    self._uploader.popitem(last=False)
        return True

    def _read_records(self) -> None:
        with self._reading:
            for key in () if self._has_read_records else self._disk.keys(f"{layout.FILES}/"):
                if rest := key.partition(f"/{layout.Kind.STORED}.")[2]:
                    with self._lock:
                        self._recorded.add(layout.data_key(rest.partition(".")[0]))
            self._has_read_records = True

    def delete(self, holder: str, key: str) -> bool:
        """False if it is refused. No record can come between the decision and the deletion."""
        with self._lock:
            if key in self._recorded or self._uploader.get(key) != holder:
                return not self._disk.has(key)
            self._disk.delete(key)
        return True

    def note_record(self, copy: layout.StoredCopy) -> None:
        """Call it before the record is checked or kept, whoever sends it."""
        if copy.kind is layout.Kind.STORED:
            with self._lock:
                self._recorded.add(layout.data_key(copy.id))

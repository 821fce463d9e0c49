"""A replica's folder: the copy of the catalog that counts, and perhaps another being filled."""

import fcntl
import logging
import os
import secrets
import shutil
import time
from contextlib import suppress
from pathlib import Path

from msgspec import msgpack
from msgspec.structs import replace

from weightline.common.files import write_secret
from weightline.etcd import codec
from weightline.etcd.gossip import EMPTY, LogPosition, Membership, Room, StoppedMember
from weightline.etcd.supervisor import wal
from weightline.records.base import Data
from weightline.records.reasons import Code, WeightlineError

_LOCK_WAIT_S = 5.0
_LOG_ROOM = 2 * 64_000_000
"""etcd allocates this much for its log when it starts."""
_TOLD_LOG_BYTES = 256 * 1024
"""At most this much of a stopped replica's log goes in its news, which is sent several times a second."""
log = logging.getLogger(__name__)


def has_taken_snapshot(copy: Path) -> bool:
    """Whether a new member has received the leader's snapshot, and put its database in place."""
    folder = copy / "member" / "snap"
    return any(folder.glob("*.snap")) and not any(folder.glob("*.snap.db"))


class Label(Data):
    format: int
    copy: str
    generation: int
    membership: Membership
    era: int = 0
    series: tuple[int, ...] = ()
    """The series of the etcd that wrote the copy, as (3, 5). Release 0.2.0 did not note it."""


class QuorumNote(Data):
    """Says that a copy's member was a voter in an open catalog, which lets it be resumed."""

    copy: str
    era: int
    quorum: int
    since: int
    """From this index of its log on, no election takes fewer votes than `quorum`."""


class ReplicaDisk:
    """The folder that holds a replica's copies of the catalog. Its methods block."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.revoked = folder / "revoked.crl"
        self.label: Label | None = None
        self.series: tuple[int, ...] = ()
        """The series of the etcd that runs here now."""
        self.promised = 0
        self._quorum: QuorumNote | None = None
        self._loss: tuple[int, int] | None = None
        """The generation and era of the last copy from which an accepted loss has begun."""
        self.lock = -1
        """The descriptor of the folder's lock.

        etcd inherits it, so the lock lasts until both processes end.
        """

    def open(self) -> None:
        self.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.lock = os.open(self.folder, os.O_RDONLY)
        deadline = time.monotonic() + _LOCK_WAIT_S
        while True:
            try:
                fcntl.flock(self.lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() > deadline:
                    raise WeightlineError(
                        Code.NAME_IN_USE, f"another controller is using {self.folder}; stop it first"
                    ) from None
                time.sleep(0.02)
        for upload in self.folder.glob("upload-*"):
            upload.unlink()
        if label := self._read("label"):
            codec.check_format(f"the replica in {self.folder}", label)
            self.label = msgpack.decode(label, type=Label)
        if promise := self._read("promise"):
            self.promised = msgpack.decode(promise, type=int)
        if note := self._read("quorum"):
            self._quorum = msgpack.decode(note, type=QuorumNote)
        if loss := self._read("loss"):
            self._loss = msgpack.decode(loss, type=tuple[int, int])

    def close(self) -> None:
        if self.lock >= 0:
            os.close(self.lock)
            self.lock = -1

    @property
    def current(self) -> Path | None:
        return self.folder / self.label.copy if self.label else None

    @property
    def written_by(self) -> tuple[int, ...]:
        """The series of etcd that wrote the copy that counts, if that is known."""
        return self.label.series if self.label else ()

    def survey(self) -> tuple[LogPosition, StoppedMember | None]:
        """How far the log goes, and its member if that may be resumed."""
        label, note = self.label, self._quorum
        tail = wal.read_tail(self.current) if self.current else None
        if label is None or tail is None:
            return EMPTY, None
        position = LogPosition(label.era, tail.term, tail.index, tail.latest_term)
        if not note or (note.copy, note.era) != (label.copy, label.era):
            return position, None
        member = StoppedMember(tail.member_id, note.quorum, tail.committed, tail.uncommitted(_TOLD_LOG_BYTES))
        return position, member if tail.committed >= note.since else None

    def last_entries(self) -> tuple[bytes, ...]:
        tail = wal.read_tail(self.current) if self.current else None
        return tail.uncommitted(_TOLD_LOG_BYTES) if tail else ()

    def obstacle(self) -> str | None:
        """Why no member could run here just now, however sound the copy is."""
        try:
            spare = sum(path.stat().st_size for path in self.folder.glob("copy-*/member/wal/*.tmp"))
            if shutil.disk_usage(self.folder).free + spare < _LOG_ROOM // 2:
                return self.shortage()
            self._write("probe", 0)
            (self.folder / "probe").unlink()
        except OSError as error:
            return f"it cannot write to {self.folder}: {error.strerror}"
        files = self.current.rglob("*") if self.current else ()
        barred = (path for path in files if not os.access(path, os.R_OK | os.W_OK) and path.exists())
        return next((f"it may not read and write {path}" for path in barred), None)

    def note_quorum(self, note: QuorumNote) -> None:
        self._write("quorum", note)
        self._quorum = note

    @property
    def is_amid_a_loss(self) -> bool:
        return self.label is not None and self._loss == (self.label.generation, self.label.era)

    def begin_a_loss(self) -> None:
        """Call it before the log is marked as the freshest, which it may not be."""
        if self.label:
            self._write("loss", loss := (self.label.generation, self.label.era))
            self._loss = loss

    def forbid_resuming(self) -> None:
        self._quorum = None
        with suppress(OSError):
            (self.folder / "quorum").unlink()

    def new_copy(self) -> Path:
        self.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.tidy()
        return self.folder / f"copy-{secrets.token_hex(4)}"

    def adopt(self, copy: Path, header: codec.Header) -> None:
        """From here on `copy` is the one that counts."""
        old = self.label
        label = Label(header.format, copy.name, header.generation, header.membership, header.era, self.series)
        if label == old:
            return
        self._write("label", label)
        self.label = label
        was_alone = old is not None and len(old.membership.everyone) == 1
        if old and old.copy != label.copy and (old.generation != label.generation or was_alone):
            # It may hold the only record of writes that the new copy lacks.
            era = f"-era-{old.era}" if old.generation == label.generation else ""
            kept = self.folder / f"generation-{old.generation}{era}"
            if (self.folder / old.copy).exists() and not kept.exists():
                (self.folder / old.copy).rename(kept)
        self.tidy()

    def set_aside(self) -> None:
        """Leaves the replica empty, but keeps its copy, which may have writes that no other has."""
        if self.label and self.current:
            self.current.rename(self.folder / f"generation-{self.label.generation}-era-{self.label.era}")
            (self.folder / "label").unlink()
            self.label = None

    def replace_copy(self, copy: Path) -> None:
        """`copy` holds the same writes as the one that counts, and takes its place."""
        if self.label:
            self._write("label", label := replace(self.label, copy=copy.name, series=self.series))
            self.label = label
            self.tidy()

    def shortage(self, size: int | None = None) -> str | None:
        """Why a new copy may not fit. Unless `size` is given, it is as large as the present one."""
        try:
            free = shutil.disk_usage(self.folder).free
            if size is None:
                size = sum(path.stat().st_size for path in self.folder.glob("copy-*/member/snap/db"))
        except OSError:
            return None
        return f"its disk is full ({free:,} bytes free in {self.folder})" if free < size + _LOG_ROOM else None

    def room(self) -> Room | None:
        """None if the disk cannot be measured just now."""
        current = self.current
        try:
            free = shutil.disk_usage(self.folder).free
            held = sum(path.stat().st_size for path in current.glob("member/snap/db")) if current else 0
            if not os.access(self.folder, os.W_OK):
                return Room(-_LOG_ROOM, held, read_only=True)
            # These are deleted before a new copy is begun.
            unfinished = (copy for copy in self.folder.glob("copy-*") if copy != current)
            free += sum(path.stat().st_size for copy in unfinished for path in copy.rglob("*"))
        except OSError:
            return None
        return Room(free - _LOG_ROOM, held)

    def promise(self, era: int) -> None:
        try:
            self._write("promise", era)
        except OSError as error:
            # Waiting would let one full disk block the recovery. This makes it one of the faulty minority.
            log.error("cannot write to %s: %s", self.folder, error.strerror)

    def tidy(self) -> None:
        for copy in self.folder.glob("copy-*"):
            if copy != self.current:
                shutil.rmtree(copy, ignore_errors=True)

    def _write(self, name: str, content: object) -> None:
        write_secret(self.folder / name, codec.seal(name.encode(), content), durable=True)

    def _read(self, name: str) -> bytes | None:
        try:
            return codec.unseal(name.encode(), (self.folder / name).read_bytes())
        except FileNotFoundError:
            return None
        except codec.DamagedError:
            log.error("%s is damaged, and counts as missing", self.folder / name)
            return None

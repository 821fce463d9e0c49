"""The keys under which an origin keeps things.

    files/SHA256/NAME   one stored copy of a file, or a mark on one: that it is doomed, or has been hashed
    files/data/NAME     a mark on bytes that an interrupted publish left with no such copy
    data/ID             the bytes of a copy, unless they fit in one chunk
    holds/VERSION/ID    the hashes that a version needs, written before they are looked up, or a mark on them
    uses/SHA256/HOLD    that hold has this hash
    uses/complete/ID    every hold of that cluster has those entries
    versions/VERSION    the manifest and terms that own a name, for ever, and the list of its delta files
    versions/*.purged   the version of that name has been purged
    versions/*.purging  its purge has begun and not ended, so no further cluster may save it
    versions/*.by-ID    that cluster has saved the version too, although the claim is another's
    saved/ID/VERSION    that site has saved or imported the version, which its restore therefore reads
    spares/VERSION      a second copy of versions/VERSION, written once the name is settled
    backups/ID/...      that cluster's backups of its catalog, encrypted
    catalogs/ID/...     that cluster's lists of what a restore must not undo
    controllers/ID/...  that cluster's list of controllers, once it has changed or a restore has been made
    fleets/ID/...       the site that owns each name in that fleet, and a trace of each invitation
    fleets/ID/guests/   each guest's lists of what a restore must not undo
    fleets/ID/receipts/ each guest's list of trusted sites, as it has signed it
    fleets/ID/names/    the register of that fleet's versions, which shows that a name is free
    imports/...         left by release 0.9.0, as origin/markers.py says
    mirrors/ID/...      in a mirror, that cluster has added it
    promoted/ID/...     that mirror, which is this store, has been made the origin; see marks.py
    device              at the own origin, no object, but the name of the disk that it serves
    hints/HASH          shortcuts for publishers; losing one costs only time
    scopes/HOLDER       at the own origin, the team of a pass's holder, or nothing if it has none
    teams/HASH          at the own origin, a team has this name
    uploaders/HASH/HASH at the own origin, a team has uploaded that copy, and so may read it
    witness             an empty object that sorts last, and so shows that a listing is whole

No copy's key is ever used twice. So a delete that arrives late cannot hit a newer upload, and bytes can be
streamed in before their hash is known, with no rename: only the key under files/ has the hash.
"""

import os
import re
import time
from collections.abc import Iterable, Mapping
from enum import StrEnum

from blake3 import blake3
from msgspec import DecodeError, json, msgpack, structs

from weightline.common.chunks import digest_of
from weightline.records.base import Data
from weightline.records.commands import SaveVersion
from weightline.records.deltas import Delta
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.rulings import Taken
from weightline.records.versions import Archived, Claimant, Terms, Version

FORMAT = "v1"
FILES = f"{FORMAT}/files"
DATA = f"{FORMAT}/data"
DATA_MARKS = f"{FILES}/data"
HOLDS = f"{FORMAT}/holds"
USES = f"{FORMAT}/uses"
VERSIONS = f"{FORMAT}/versions"
SAVED = f"{FORMAT}/saved"
SPARES = f"{FORMAT}/spares"
BACKUPS = f"{FORMAT}/backups"
CATALOGS = f"{FORMAT}/catalogs"
CONTROLLERS = f"{FORMAT}/controllers"
FLEETS = f"{FORMAT}/fleets"
MIRRORS = f"{FORMAT}/mirrors"
PROMOTED = f"{FORMAT}/promoted"
DEVICE = f"{FORMAT}/device"
IMPORTS = f"{FORMAT}/imports"
HINTS = f"{FORMAT}/hints"
SCOPES = f"{FORMAT}/scopes"
TEAMS = f"{FORMAT}/teams"
UPLOADERS = f"{FORMAT}/uploaders"
WITNESS = f"{FORMAT}/witness"

ABANDONED_S = 7 * 24 * 3600
"""An interrupted publish can be resumed for this long."""

_CHECKSUM = b',"checksum":"'
_SAVER = ".by-"
_HASHED = "hashed-"
_MARK = "doomed"
"""Sorts before every Kind: a listing in pages that misses a removed mark also misses the removed copy."""
_ID, _HASH, _COUNT = "[0-9a-f]{28}", "[0-9a-f]{64}", "[1-9][0-9]{0,17}"
_COPY = re.compile(
    rf"{FILES}/({_HASH})/(inline|linked|stored)\.({_ID})\.(0|{_COUNT})\.({_COUNT})\.((?:{_HASH})?)"
)


class Kind(StrEnum):
    INLINE = "inline"
    """The object is the file itself, of one chunk at most."""
    LINKED = "linked"
    """The object is a Record that points into someone else's versioned bucket."""
    STORED = "stored"
    """The object is a Record, and the bytes are under data/."""


class ObjectLink(Data):
    bucket_url: str
    key: str
    version: str
    settings: dict[str, str] = {}
    """Where the bucket is, as far as its URL does not say. Never a credential."""


class Record(Data):
    chunk_list: bytes
    link: ObjectLink | None = None
    hints: tuple[str, ...] = ()
    etags: tuple[str, ...] = ()
    """Those of the bytes in each store that they were uploaded to."""

    @classmethod
    def read(cls, digest: str, content: bytes) -> "Record | None":
        """None if it is damaged. A purge deletes the hints, so no other key passes for one."""
        try:
            record = msgpack.decode(content, type=cls)
        except (DecodeError, UnicodeDecodeError):
            return None
        hints = tuple(filter(is_hint, record.hints))
        return structs.replace(record, hints=hints) if digest_of(record.chunk_list) == digest else None


class Claim(Data):
    """All that is settled for good when a version is saved."""

    manifest: Manifest
    gpus: int
    warm: int | None = None
    cluster: str = ""
    """The cluster that was about to commit it. 0.5.0 does not say."""
    terms: Terms = Terms()
    site: str = ""
    at: float = 0.0
    delta: Delta | None = None
    team: str = ""
    published_from: str = ""
    published_by: str = ""

    @classmethod
    def of(cls, version: Version) -> "Claim":
        by = version.claimant
        settled = version.manifest, version.gpus, by.warm, by.cluster, version.terms
        return cls(
            *settled, by.site, by.at, version.delta, by.team, version.published_from, version.published_by
        )

    def to_save(self, warm: int | None, retired: bool = False, purged: bool = False) -> SaveVersion:
        by = Claimant(self.cluster, self.site, self.at, self.warm, self.team)
        save = SaveVersion(self.manifest, self.gpus, warm, purged, retired, self.terms, by, self.delta)
        return structs.replace(save, published_from=self.published_from, published_by=self.published_by)

    @property
    def taken(self) -> Taken:
        return Taken.of(self.manifest.version, Archived.of(self.manifest), self.terms, self.site, self.at)

    def encoded(self) -> bytes:
        """JSON whose last field is a checksum of all before it. Releases up to 0.5.0 ignore that."""
        # The encoder leaves out a default only if it is the very same object, so equal claims could differ.
        given = {f.name: value for f in structs.fields(self) if (value := getattr(self, f.name)) != f.default}
        fields = json.encode(given).removesuffix(b"}")
        return b'%s%s%s"}' % (fields, _CHECKSUM, blake3(fields).hexdigest(16).encode())

    @classmethod
    def read(cls, key: str, content: bytes) -> "Claim | None":
        """None if the record is damaged. One of an earlier release has no checksum."""
        fields, found, checksum = content.rpartition(_CHECKSUM)
        if found and checksum != b'%s"}' % blake3(fields).hexdigest(16).encode():
            return None
        try:
            claim = json.decode(content, type=cls)
        except (DecodeError, UnicodeDecodeError):
            return None
        return claim if version_key(claim.manifest.version) == key else None


def has_checksum(claim: bytes) -> bool:
    return _CHECKSUM in claim


class StoredCopy(Data):
    """One stored copy of a file.

    All of this is spelt out in the copy's key, so that a listing is enough to build a manifest.
    """

    sha256: str
    kind: Kind
    id: str
    bytes: int
    chunk_bytes: int
    hash: str
    """The file's digest. For an inline copy, its whole chunk list."""
    unfit: bool = False
    """It is damaged, or a purge may delete it at any time, so no new version may count on it."""
    marked: bool = False
    hashed_in: tuple[str, ...] = ()
    """The ids of the stores in which it has been read back. A provider may replicate another store's mark.

    The marks of origin/etags.py are among them.
    """

    @property
    def key(self) -> str:
        return f"{FILES}/{self.sha256}/{self.kind}.{self.id}.{self.bytes}.{self.chunk_bytes}.{self.hash}"

    @property
    def mark_key(self) -> str:
        return f"{FILES}/{self.sha256}/{_MARK}.{self.id}"

    def hashed_key(self, store: str) -> str:
        return f"{FILES}/{self.sha256}/{_HASHED}{store}.{self.id}"

    @property
    def digest(self) -> str:
        return digest_of(bytes.fromhex(self.hash)) if self.kind is Kind.INLINE else self.hash

    def entry(self, path: str) -> FileEntry:
        return FileEntry(path, self.bytes, self.sha256, self.chunk_bytes, self.digest)


def marked_file(key: str) -> str | None:
    """The file's SHA-256, if this key under files/ is a mark."""
    sha256, _, name = key.removeprefix(f"{FILES}/").partition("/")
    return sha256 if name.startswith(f"{_MARK}.") else None


def copy_at(key: str) -> StoredCopy | None:
    """None for a mark, and for a key that we did not make."""
    if not (found := _COPY.fullmatch(key)):
        return None
    return StoredCopy(found[1], Kind(found[2]), found[3], int(found[4]), int(found[5]), found[6])


def copies_in(sizes: Mapping[str, int]) -> dict[str, list[StoredCopy]]:
    """The copies in a listing of files/, by SHA-256. Fit copies come first, then our own, then the newest."""
    copies: dict[str, list[StoredCopy]] = {}
    read_in: dict[str, tuple[str, ...]] = {}
    for key in sorted(sizes):
        if (name := key.rpartition("/")[2]).startswith(_HASHED):
            store, _, copy_id = name.removeprefix(_HASHED).rpartition(".")
            read_in[copy_id] = (*read_in.get(copy_id, ()), store)
        elif copy := copy_at(key):
            marked = copy.mark_key in sizes
            unfit = marked or (copy.kind is Kind.INLINE and sizes[key] != copy.bytes)
            copies.setdefault(copy.sha256, []).append(
                structs.replace(copy, unfit=unfit, marked=marked, hashed_in=read_in.get(copy.id, ()))
            )
    for found in copies.values():
        found.sort(key=lambda copy: (not copy.unfit, copy.kind is not Kind.LINKED, copy.id), reverse=True)
    return copies


def new_id() -> str:
    return f"{time.time_ns() // 1_000_000:012x}{os.urandom(8).hex()}"


def made_at(copy_id: str) -> float:
    """By the clock of whoever made the id."""
    return int(copy_id[:12], 16) / 1000


def data_key(copy_id: str) -> str:
    return f"{DATA}/{copy_id}"


def is_data(key: str) -> bool:
    return bool(re.fullmatch(f"{DATA}/{_ID}", key))


def data_mark_key(copy_id: str) -> str:
    return f"{DATA_MARKS}/{_MARK}.{copy_id}"


def id_in(key: str) -> str | None:
    """The id of the copy that a key under data/ or files/ belongs to. None for a key that we did not make."""
    found = re.search(r"/(?:[a-z]+\.)?([0-9a-f]{28})(?:\.[^/]*)?$", key)
    return found[1] if found else None


def is_mark(key: str) -> bool:
    return key.rpartition("/")[2].startswith(f"{_MARK}.")


def holds_folder(version: str) -> str:
    return f"{HOLDS}/{hashed(version)}"


def hold_mark_key(hold: str) -> str:
    folder, _, hold_id = hold.rpartition("/")
    return f"{folder}/{_MARK}.{hold_id}"


def name_hash_in(key: str) -> str:
    """Of a key under holds/ or versions/."""
    return key.split("/")[2].partition(".")[0]


def version_key(version: str) -> str:
    return f"{VERSIONS}/{hashed(version)}.json"


def spare_key(claim_key: str) -> str:
    return claim_key.replace(VERSIONS, SPARES, 1)


def claims_in(keys: Iterable[str]) -> set[str]:
    """The keys of the claims of which listings of versions/ and spares/ have either copy."""
    return {key.replace(SPARES, VERSIONS, 1) for key in keys if key.endswith(".json")}


def purged_key(version: str) -> str:
    return f"{VERSIONS}/{hashed(version)}.purged"


def purging_key(version: str) -> str:
    return f"{VERSIONS}/{hashed(version)}.purging"


def saver_key(version: str, cluster: str) -> str:
    return f"{VERSIONS}/{hashed(version)}{_SAVER}{cluster}"


def saved_key(version: str, cluster: str) -> str:
    return f"{SAVED}/{cluster}/{hashed(version)}"


def savers_in(keys: Iterable[str]) -> dict[str, set[str]]:
    """The clusters that a listing of versions/ names, by the key of each version's claim."""
    savers: dict[str, set[str]] = {}
    for key in keys:
        name, found, cluster = key.partition(_SAVER)
        if found:
            savers.setdefault(f"{name}.json", set()).add(cluster)
    return savers


def scope_key(holder: str) -> str:
    return f"{SCOPES}/{holder}"


def uploaders_folder(copy: StoredCopy) -> str:
    return f"{UPLOADERS}/{hashed(copy.key)}"


def team_key(team: str) -> str:
    return f"{TEAMS}/{hashed(team)}"


def hint_key(fact: str) -> str:
    return f"{HINTS}/{hashed(fact)}"


def is_hint(key: str) -> bool:
    return bool(re.fullmatch(f"{HINTS}/[0-9a-f]{{40}}", key))


def hashed(text: str) -> str:
    return blake3(text.encode()).hexdigest(20)

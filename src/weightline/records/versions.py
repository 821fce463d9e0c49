"""A saved model version."""

import re
from array import array
from collections.abc import Iterable, Set
from hashlib import sha256
from typing import TYPE_CHECKING, TypeVar, cast
from weakref import ref

import zstandard
from msgspec import Raw, msgpack
from msgspec.structs import force_setattr

from weightline.records.base import Data
from weightline.records.deltas import Delta
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.names import shown
from weightline.records.reasons import Reason

MAX_SOURCE_LENGTH = 1024
MAX_DAMAGE = 20
"""How many damaged files a version names. The origin itself knows of all."""
UNPACKED_AT_ONCE, UNPACKED_BYTES = 512, 64 * 2**20
_OBJECTS_BYTES = 250
"""What a file's entry takes in memory beyond its encoded size."""
SAMPLED_FILES = 8
_idle_compressors: list[zstandard.ZstdCompressor] = []
"""Making one takes a third as long as using it, and two threads cannot share one."""


def without_secrets(source: str) -> str:
    """A source's address as it may be shown for good: a URL has no user, password, query or fragment.

    One on the web has no path either, since that is the secret of a share link.
    """
    scheme, is_url, rest = source.partition("://")
    if is_url:
        host, slash, path = re.split("[?#]", rest)[0].partition("/")
        # Before the @, the hub has a repository and Azure a container.
        if ":" in host.rpartition("@")[0] or not scheme.lower().startswith(("hf", "abfs")):
            host = host.rpartition("@")[2]
        source = f"{scheme}://{host}" + (slash + path) * (scheme.lower() not in ("http", "https"))
    return source.encode(errors="replace").decode()[:MAX_SOURCE_LENGTH]


class Damage(Data):
    """A file of which the origin has no sound copy."""

    path: str
    sha256: str
    marked: bool = False
    """Its bad copies are marked at the origin, so that no publisher counts on them."""
    newest: str = ""
    """A copy with a later id than this is a new upload. Any other counts as sound only once it is read."""


_File = TypeVar("_File", FileEntry, Damage)


def named_in(reason: Reason, files: Iterable[_File]) -> list[_File]:
    """Those that a failed fetch's reason may mean. Its message names the file, in every release."""
    return [file for file in files if f"{file.path} " in reason.message or shown(file.path) in reason.message]


class Archived(Data):
    """What stays in memory of a purged version's manifest."""

    bytes: int
    identity: str
    """A hash of its paths, sizes and SHA-256s."""

    @classmethod
    def of(cls, manifest: Manifest) -> "Archived":
        files = msgpack.encode([(file.path, file.bytes, file.sha256) for file in manifest.files])
        return cls(manifest.bytes, sha256(files).hexdigest())


class PackedManifest:
    """A manifest in a quarter of the memory, with what is asked of every version worked out beforehand."""

    __slots__ = (
        *("__weakref__", "_compressed", "_hashes", "_unpacked"),
        *("bytes", "distinct_bytes", "file_count", "identity", "sample"),
    )

    def __init__(self, manifest: Manifest) -> None:
        try:
            compressor = _idle_compressors.pop()
        except IndexError:
            compressor = zstandard.ZstdCompressor(1)
        # The copy gives back the room that the compressor had set aside.
        self._compressed = bytes(memoryview(compressor.compress(msgpack.encode(manifest))))
        _idle_compressors.append(compressor)
        summary = Archived.of(manifest)
        self.bytes, self.identity, self.file_count = summary.bytes, summary.identity, len(manifest.files)
        sizes = {file.digest: file.bytes for file in manifest.files}
        self.distinct_bytes = sum(sizes.values())
        least = self.distinct_bytes // (len(sizes) * SAMPLED_FILES or 1)
        large = sorted([digest for digest, size in sizes.items() if size > least])
        self.sample = array("q", list(map(hash, large[:SAMPLED_FILES])))
        """For the lowest digests among its large files. Versions that share much almost surely share one."""
        self._hashes = array("q", [hash(file.sha256) for file in manifest.files])
        self._unpacked: Manifest | None = None

    def may_have(self, hashes: Set[int]) -> bool:
        """Whether the built-in `hash` of any file's SHA-256 is among these."""
        return not hashes.isdisjoint(self._hashes)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, PackedManifest) and self._compressed == other._compressed

    def __hash__(self) -> int:
        return hash(self._compressed)

    def __repr__(self) -> str:
        return repr(self.unpacked())

    def encoded(self) -> Raw:
        """As MessagePack. It is the `enc_hook` of whatever encodes a `Version`."""
        return Raw(zstandard.decompress(self._compressed))

    def unpacked(self) -> Manifest:
        if (manifest := self._unpacked) is None:
            manifest = msgpack.decode(encoded := self.encoded(), type=Manifest)
            _lately_unpacked.add(self, len(encoded) + self.file_count * _OBJECTS_BYTES)
            self._unpacked = manifest
        return manifest


class _LatelyUnpacked:
    """Bounds the manifests that stay unpacked. It keeps none alive, so each also goes with its record."""

    def __init__(self) -> None:
        self._members, self._bytes = list[ref[PackedManifest]](), 0

    def add(self, packed: PackedManifest, size: int) -> None:
        """All go at once. That costs a busy one an unpacking now and then, and needs no lock."""
        if len(self._members) >= UNPACKED_AT_ONCE or self._bytes + size > UNPACKED_BYTES:
            members, self._members, self._bytes = self._members, [], 0
            for member in members:
                if (earlier := member()) is not None:
                    earlier._unpacked = None
        self._members.append(ref(packed))
        self._bytes += size


_lately_unpacked = _LatelyUnpacked()


class Terms(Data):
    """What a version's publisher settled for good, beside its bytes."""

    machines: int = 1
    """How many a replica spans by default."""
    parts: tuple[tuple[str, ...], ...] = ()
    """By rank, its paths. Every rank also needs those that none has. It is empty, or has `machines` items."""
    only_in: tuple[str, ...] = ()
    """The sites and regions that may hold it. Empty means every trusted site."""
    guests: tuple[str, ...] = ()
    in_memory: bool = False


class Claimant(Data):
    """Who claimed a version's name at the origin. With this, a lost claim can be written again exactly."""

    cluster: str = ""
    site: str = ""
    at: float = 0.0
    warm: int | None = None
    team: str = ""
    """The one that owned the name then. So whoever learns of the version also learns of its team."""


class Version(Data, tag="version"):
    """The catalog's record of a version: its manifest, and what operators have asked for it."""

    name: str
    manifest: Manifest
    """It is kept as `packed`, and unpacked on demand. Work on all versions should ask only `packed`."""
    gpus: int
    published_at: float
    warm: int | None = None
    """Copies to make ahead of the first start. None leaves it to the scheduler; 0 makes none."""
    warm_requested_at: float = 0.0
    """When `warm` was last set; the request is met once and then lapses."""
    keep: int = 0
    """Copies to keep on disk even while idle."""
    keep_set_at: float | None = None
    """0 if that is not known."""
    retired: bool = False
    purged: bool = False
    origin_broken: bool = False
    """A file is gone or changed at the origin and in any mirror, so the copies on machines are the last."""
    damage: tuple[Damage, ...] = ()
    """Which files. It is empty if that is not known yet."""
    archived: Archived | None = None
    """Set once its manifest has moved to a `PurgedManifest`. `manifest` then lists no files."""
    terms: Terms = Terms()
    warm_labels: dict[str, str] = {}
    """Only the copies on machines that carry these count towards `warm`."""
    keep_labels: dict[str, str] = {}
    claimant: Claimant = Claimant()
    barred: bool = False
    """Its terms do not admit this site, which therefore only knows of it."""
    uncleared: bool = False
    """A rule of this site has purged it, and its files have yet to be deleted at the origin."""
    delta: Delta | None = None
    purged_by_rule: bool = False
    after_restore: bool = False
    """It was first published after the last restore, so no machine that is unheard since has it."""
    republished_at: float = 0.0
    """Its place among its name's tags, if it was published here under an earlier claim."""
    taken_in_at: float = 0.0
    """The latest place that it can have, if it came from another's claim and no publish has settled that."""
    published_from: str = ""
    published_by: str = ""
    """Both are its claim's, so the first publish settles them. Only controllers of 0.9.0 keep them."""

    if TYPE_CHECKING:

        @property
        def packed(self) -> PackedManifest: ...

    def __post_init__(self) -> None:
        if isinstance(given := cast(object, self.packed), Manifest):
            force_setattr(self, "packed", PackedManifest(given))

    @property
    def bytes(self) -> int:
        return (self.archived or self.packed).bytes

    @property
    def digest(self) -> str:
        return (self.archived or self.packed).identity

    def has_bytes_of(self, manifest: Manifest) -> bool:
        return self.digest == Archived.of(manifest).identity

    @property
    def hub_source(self) -> str:
        """`ORG/MODEL@COMMIT`, and the folder in which the hub has its files. Empty if it is not the hub's."""
        scheme, _, source = self.published_from.partition("://")
        if scheme != "hf":
            return ""
        is_one_file = self.packed.file_count == 1
        return source.removesuffix(f"/{self.manifest.files[0].path}") if is_one_file else source

    @property
    def place(self) -> float:
        """Among its name's tags. The claim came first, whatever the clock of a later publish said."""
        return max(self.republished_at, self.claimant.at) or self.published_at

    @property
    def model(self) -> str:
        return self.name.rpartition(":")[0]


if not TYPE_CHECKING:
    # msgspec goes by a field's slot and not by its name, so making, replacing and decoding work as ever.
    Version.packed, Version.manifest = Version.manifest, property(lambda version: version.packed.unpacked())


class PurgedManifest(Data, tag="purged"):
    """The manifest of a purged version that no machine holds. It is kept out of the controllers' memory."""

    name: str
    manifest: Manifest
    delta: Delta | None = None

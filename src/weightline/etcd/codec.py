"""Records as etcd keys and values.

A record's key is `TAG/NAME`. Its value is MessagePack and a CRC-32C of key and value, since etcd checks its
log but not its database.
"""

from typing import Any, get_args

from google_crc32c import extend
from google_crc32c import value as crc32c
from msgspec import msgpack
from msgspec.structs import asdict, replace

from weightline.etcd.gossip import Membership
from weightline.records.base import Data
from weightline.records.catalog import CATALOG_FORMAT, Change, Deletion, Fence, LiveRecord, Record
from weightline.records.machines import Enrolment
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import PackedManifest

HEADER_KEY = b"header"
FENCE_KEY = b"fence"
RECEIPT_KEY = b"receipt"
"""Random for each commit, so that one which was sent twice knows its own work."""
DELETIONS_KEY = b"deletions"
"""Written by each transaction that deletes records, with a checksum of each one's key."""
CENSUS_KEY = b"census"
ALL_KEYS = (b"\0", b"\xff")


class Header(Data):
    format: int
    generation: int
    membership: Membership
    voters_needed: int
    """With fewer etcd voters a write could be acknowledged by a minority, so the catalog stays closed."""
    era: int = 0
    serials: dict[str, str] = {}
    """Of each controller's etcd certificate, for the day that it is replaced and can no longer be asked."""
    cluster: str = ""
    """Random, and kept through restores. A catalog gets it when its format is raised to 2."""
    recovering: bool = False
    """Writes were lost, and the versions that only the origin remembers have yet to be saved again."""
    predecessors: frozenset[str] = frozenset()
    """The clusters that it went on from, in a takeover or a drill."""
    has_lost_writes: bool = False
    """It has been restored at some time, so other sites may run starts that it has forgotten."""


class _Format(Data):
    format: int


class _StoredEnrolment(Enrolment, tag="enrolment"):
    lost_key: str = ""
    """Release 0.6.0 kept apart the key of a machine that had enrolled after a lost cluster's backup."""


def _decode_enrolment(body: bytes) -> Enrolment:
    fields = asdict(msgpack.decode(body, type=_StoredEnrolment))
    lost_key, enrolment = fields.pop("lost_key"), Enrolment(**fields)
    if lost_key and lost_key not in enrolment.revoked:
        return replace(enrolment, released_key=lost_key, unheard=True)
    return enrolment


class DamagedError(WeightlineError):
    """A stored value failed its check."""

    def __init__(self, key: bytes) -> None:
        super().__init__(Code.CATALOG_UNAVAILABLE, f"this replica's copy of {key!r} is damaged")


KINDS: tuple[type[Record], ...] = get_args(Record)
PREFIXES: dict[type, bytes] = {kind: f"{kind.__struct_config__.tag}/".encode() for kind in KINDS}
LIVE_PREFIXES = tuple(PREFIXES[kind] for kind in get_args(LiveRecord))
_KINDS_BY_TAG = {prefix[:-1]: kind for kind, prefix in PREFIXES.items()}
_DECODERS: dict[type[Record], Any] = {kind: msgpack.Decoder(kind).decode for kind in KINDS}
_DECODERS[Enrolment] = _decode_enrolment
_encode = msgpack.Encoder(enc_hook=PackedManifest.encoded).encode


def key_of(kind: type[Any], name: str) -> bytes:
    return PREFIXES[kind] + name.encode()


def parse_key(key: bytes) -> tuple[type[Record] | None, str]:
    """The kind is None for keys that hold no record, or one that only a later release knows."""
    tag, _, name = key.partition(b"/")
    return _KINDS_BY_TAG.get(tag), name.decode(errors="replace")


def seal(key: bytes, content: object) -> bytes:
    body = _encode(content)
    return body + int.to_bytes(extend(crc32c(key), body), 4)


def write_of(change: Change) -> tuple[bytes, bytes | None]:
    """Its key and the new value, which is None for a deletion."""
    if type(change) is Deletion:
        return key_of(change.kind, change.name), None
    key = PREFIXES[type(change)] + change.name.encode()
    return key, seal(key, change)


def list_deletions(keys: list[bytes]) -> bytes:
    """The value for `DELETIONS_KEY`."""
    return seal(DELETIONS_KEY, list(map(crc32c, keys)))


def check_deletions(keys: list[bytes], listed: bytes) -> None:
    checksums = set(msgpack.decode(unseal(DELETIONS_KEY, listed), type=list[int]))
    for key in keys:
        if crc32c(key) not in checksums:
            raise DamagedError(key)


def unseal(key: bytes, value: bytes) -> bytes:
    if not _is_sealed(key, value):
        raise DamagedError(key)
    return value[:-4]


def _is_sealed(key: bytes, value: bytes) -> bool:
    return bool(extend(crc32c(key), value[:-4]) == int.from_bytes(value[-4:]))


def check(key: bytes, value: bytes) -> None:
    """Passes over keys that someone else has put, but not over one of ours whose tag is damaged."""
    if key in (HEADER_KEY, FENCE_KEY) or key.partition(b"/")[0] in _KINDS_BY_TAG:
        unseal(key, value)
    elif not _is_sealed(key, value):
        tags = (HEADER_KEY, FENCE_KEY, *PREFIXES.values())
        if any(_is_sealed(tag + key[len(tag) :], value) for tag in tags):
            raise DamagedError(key)


def decode(kind: type[Any], key: bytes, value: bytes) -> Any:
    return _DECODERS[kind](unseal(key, value))


def decode_fence(value: bytes) -> Fence:
    return msgpack.decode(unseal(FENCE_KEY, value), type=Fence)


def decode_header(value: bytes) -> Header:
    body = unseal(HEADER_KEY, value)
    check_format("the catalog", body)
    return msgpack.decode(body, type=Header)


def check_format(what: str, body: bytes, code: Code = Code.BAD_CONFIG) -> None:
    if (stored := msgpack.decode(body, type=_Format).format) > CATALOG_FORMAT:
        raise WeightlineError(
            code,
            f"{what} has format {stored}, and this release reads up to {CATALOG_FORMAT}; upgrade Weightline",
        )


def prefix_range(prefix: bytes) -> tuple[bytes, bytes]:
    # No UTF-8 text has this byte.
    return prefix, prefix + b"\xff"


def end_of_branch(key: bytes, depth: int) -> bytes:
    """Where the keys end that begin with so many of this one's bytes."""
    return prefix_range((key + b"\0")[:depth])[1]

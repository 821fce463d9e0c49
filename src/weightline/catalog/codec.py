"""Records as etcd keys and values. A record's key is `TAG/NAME`, and its value is MessagePack."""

from typing import Any, get_args

from msgspec import msgpack

from weightline.catalog.news import Membership
from weightline.records.base import Data
from weightline.records.catalog import CATALOG_FORMAT, Fence, Record
from weightline.records.reasons import Code, WeightlineError

HEADER_KEY = b"header"
FENCE_KEY = b"fence"
RECEIPT_KEY = b"receipt"
"""Random for each commit, so that one which was sent twice knows its own work."""
ALL_KEYS = (b"\0", b"\0")


class Header(Data):
    format: int
    generation: int
    membership: Membership
    voters_needed: int
    """With fewer etcd voters a write could be acknowledged by a minority, so the catalog stays closed."""


class _Format(Data):
    format: int


KINDS: tuple[type[Record], ...] = get_args(Record)
PREFIXES = {kind: f"{kind.__struct_config__.tag}/".encode() for kind in KINDS}
_KINDS_BY_TAG = {prefix[:-1]: kind for kind, prefix in PREFIXES.items()}
_DECODERS: dict[type[Record], Any] = {kind: msgpack.Decoder(kind).decode for kind in KINDS}

encode = msgpack.Encoder().encode
decode_fence = msgpack.Decoder(Fence).decode


def key_of(kind: type[Any], name: str) -> bytes:
    return PREFIXES[kind] + name.encode()


def parse_key(key: bytes) -> tuple[type[Record] | None, str]:
    """The kind is None for keys that hold no record, or one that only a later release knows."""
    tag, _, name = key.partition(b"/")
    return _KINDS_BY_TAG.get(tag), name.decode()


def decode(kind: type[Any], value: bytes) -> Any:
    return _DECODERS[kind](value)


def decode_header(value: bytes) -> Header:
    check_format("the catalog", value)
    return msgpack.decode(value, type=Header)


def check_format(what: str, value: bytes) -> None:
    if (stored := msgpack.decode(value, type=_Format).format) > CATALOG_FORMAT:
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"{what} has format {stored}, and this release reads up to {CATALOG_FORMAT}; upgrade Weightline",
        )


def prefix_range(prefix: bytes) -> tuple[bytes, bytes]:
    # No UTF-8 text has this byte.
    return prefix, prefix + b"\xff"

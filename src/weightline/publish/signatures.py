"""Holds files to an OpenSSF model signature: a Sigstore bundle whose signed statement lists their hashes.

`model_signing` itself reads only local folders, whereas these files may stream from a source or a store.
"""

import asyncio
import hashlib
import os
from collections.abc import AsyncGenerator, Collection, Iterable, Mapping, Sequence
from contextlib import aclosing, suppress
from pathlib import Path
from typing import Any

import msgspec
from blake3 import blake3
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import load_pem_public_key

from weightline.common.chunks import Buffer, chunk_bytes_for, digest_of
from weightline.origin.download import read_right
from weightline.origin.stores import Stores
from weightline.origin.tasks import in_parallel
from weightline.publish.hashing import Hasher
from weightline.publish.layouts.base import Finding
from weightline.publish.selection import Selection, way_to
from weightline.publish.sources.base import Source, SourceFile, changed
from weightline.publish.storing import PART_BYTES
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError

Key = ec.EllipticCurvePublicKey

NAME = "model.sig"
BAD_SIGNATURE = "bad_signature"
_MOST_BYTES = 64 * 1024**2
_PAYLOAD_TYPE, _PREDICATE_TYPE = "application/vnd.in-toto+json", "https://model_signing/signature/v1.0"
_HASH_OF_CURVE = {"secp256r1": hashes.SHA256(), "secp384r1": hashes.SHA384(), "secp521r1": hashes.SHA512()}
_HASHERS: dict[str, Any] = {"sha256": hashlib.sha256, "blake2b": hashlib.blake2b, "blake3": blake3}


class _Signed(msgspec.Struct):
    sig: bytes


class _Envelope(msgspec.Struct, rename="camel"):
    payload: bytes
    payload_type: str
    signatures: list[_Signed]


class _Bundle(msgspec.Struct, rename="camel"):
    dsse_envelope: _Envelope


class _Resource(msgspec.Struct):
    name: str
    digest: Any


class _Serialization(msgspec.Struct):
    hash_type: str
    shard_size: float = 0
    ignore_paths: list[str] = []


class _Predicate(msgspec.Struct):
    serialization: _Serialization
    resources: list[_Resource]


class _Statement(msgspec.Struct, rename="camel"):
    subject: tuple[_Resource]
    predicate_type: str
    predicate: _Predicate


def read_key(path: str | os.PathLike[str]) -> Key:
    with suppress(OSError, ValueError, UnsupportedAlgorithm):
        key = load_pem_public_key(Path(path).expanduser().read_bytes())
        if isinstance(key, Key) and key.curve.name in _HASH_OF_CURVE:
            return key
    message = (
        f"--signed-by {shown(os.fspath(path))} is no PEM file with a public key on P-256, P-384 or P-521"
    )
    raise WeightlineError(Code.BAD_REQUEST, message)


class Signature:
    """With a key, the files must be just those that were signed. Without, none may differ from the list."""

    def __init__(self, content: Buffer, key: Key | None) -> None:
        try:
            envelope = msgspec.json.decode(content, type=_Bundle).dsse_envelope
            statement = msgspec.json.decode(envelope.payload, type=_Statement)
            if (envelope.payload_type, statement.predicate_type) != (_PAYLOAD_TYPE, _PREDICATE_TYPE):
                raise ValueError
            way = statement.predicate.serialization
            self._hasher, self._shard_bytes = _HASHERS[way.hash_type], max(0, int(way.shard_size))
            self.shards: dict[str, dict[int, str]] = {}
            """By path and offset."""
            for each in statement.predicate.resources:
                path, start, _ = each.name.rsplit(":", 2) if self._shard_bytes else (each.name, "0", "")
                # A model that is one file has no folder for its name to be relative to.
                path = statement.subject[0].name if path == "." else path
                self.shards.setdefault(path, {})[int(start)] = each.digest
        except (ValueError, KeyError, RecursionError):
            raise _refusal(NAME, "is not an OpenSSF model signature of version 1") from None
        if key and not any(_is_signed(envelope, each.sig, key) for each in envelope.signatures):
            raise _refusal(NAME, "was not signed with the key of --signed-by, or has been changed since")
        self._ignored, self._key = {*way.ignore_paths, NAME}, key
        self.is_plain = self._hasher is hashlib.sha256 and not self._shard_bytes

    def require_same_paths(self, sizes: Mapping[str, int]) -> None:
        if lacking := self.shards.keys() - sizes.keys():
            raise _refusal(min(lacking), f"is signed, but missing or left out{_advice(min(lacking))}")
        for path in sorted(sizes.keys() - self.shards.keys()):
            # An empty file has no shard.
            if self._ignored.isdisjoint(way_to(path)) and (sizes[path] or not self._shard_bytes):
                raise _refusal(path, f"is not among the files that {NAME} signs")

    def compare(self, path: str, found: dict[int, str]) -> None:
        if self.shards.get(path, found) != found:
            advice = f"; if it was changed on purpose, sign again or add --exclude {NAME}" * (not self._key)
            raise _refusal(path, f"has other bytes than {NAME} lists{advice}")

    async def check(
        self, path: str, size: int, parts: AsyncGenerator[Buffer], chunk_bytes: int = 0
    ) -> tuple[str, str]:
        """Returns the SHA-256 and the chunks' digest of the bytes that it has seen."""
        own, step, done = Hasher(size, lambda _: None, chunk_bytes), self._shard_bytes or size, 0
        if self._shard_bytes and len(self.shards[path]) != -(-size // step):
            self.compare(path, {})
        hashers = {} if self._shard_bytes else {0: self._hasher()}

        def feed(data: memoryview) -> None:
            nonlocal done
            while data:
                piece, data = data[: step - done % step], data[step - done % step :]
                hashers.setdefault(done - done % step, self._hasher()).update(piece)
                done += len(piece)

        async with aclosing(own.tap(parts)) as tapped:
            async for part in tapped:
                if not self.is_plain:
                    await asyncio.to_thread(feed, memoryview(part))
        seen = await own.result()
        self.compare(
            path, {0: seen.sha256} if self.is_plain else {n: h.hexdigest() for n, h in hashers.items()}
        )
        return seen.sha256, digest_of(seen.chunk_list)


class SourceCheck:
    """Checks a source that has a signature among its chosen files, or must have one."""

    def __init__(self, source: Source, key: Key | None) -> None:
        self._source, self._key = source, key
        self._signature: Signature | None = None
        self._seen: dict[str, tuple[str, str | None]] = {}

    async def open(self, files: Sequence[SourceFile]) -> None:
        file = next((file for file in files if file.path == NAME and file.bytes <= _MOST_BYTES), None)
        if self._key and not file:
            raise _refusal(NAME, "is missing or left out, and --signed-by needs it")
        if file:
            (content,) = await self._source.read_whole([file])
            self._seen[NAME] = hashlib.sha256(content).hexdigest(), None
            # Other tools also call their signatures so.
            with suppress(*(() if self._key else (WeightlineError,))):
                self._signature = Signature(content, self._key)
        if self._key and self._signature:
            self._signature.require_same_paths({file.path: file.bytes for file in files})

    def findings(self, listed: Collection[str], selection: Selection) -> list[Finding]:
        """What only a default leaves out counts too, since that version could never pass its signature."""
        signed = sorted(self._signature.shards) if self._signature else ()
        return [
            Finding(NAME, f"lists {shown(path)}, which is {state}{_advice(path)}", path)
            for path in signed
            if selection.allows(path) and not (path in listed and selection.wants(path))
            for state in ["hidden" if path in listed else "missing"]
        ]

    async def before_upload(self, files: Sequence[SourceFile], dry_run: bool) -> Collection[str]:
        """Returns the paths that it has read. With no key, remote files are left to the upload's hashes."""
        if not (signature := self._signature):
            return ()
        signed = [file for file in files if file.path in signature.shards]
        for file in signed if signature.is_plain else ():
            if file.sha256:
                signature.compare(file.path, {0: file.sha256})

        async def read(file: SourceFile) -> None:
            parts = self._source.parts(file, PART_BYTES, 4)
            self._seen[file.path] = await signature.check(file.path, file.bytes, parts)

        if not (self._key or self._source.local) and signature.is_plain:
            signed = [file for file in signed if dry_run and not file.sha256]
        await in_parallel(read, signed, 8)
        return {file.path for file in signed}

    def after_upload(self, entries: Iterable[FileEntry]) -> None:
        """What the origin holds must be what was checked. Machines go by the chunks' digest."""
        for entry in entries if self._signature else ():
            if seen := self._seen.get(entry.path):
                # A copy that an early release stored may have chunks of another size.
                is_comparable = seen[1] and entry.chunk_bytes == chunk_bytes_for(entry.bytes)
                if seen[0] != entry.sha256 or (is_comparable and seen[1] != entry.digest):
                    raise changed(entry.path)
            elif self._signature:
                self._signature.compare(entry.path, {0: entry.sha256})


async def check_stored(stores: Stores, manifest: Manifest, key: Key) -> None:
    """Reads every signed file from the stores. Machines verify their copies by the same chunks' digest."""

    async def parts(file: FileEntry) -> AsyncGenerator[Buffer]:
        """Checked against the manifest first, so that rot is not taken for a forgery."""
        hashes, step = (
            await stores.chunk_list(file),
            max(1, PART_BYTES // file.chunk_bytes) * file.chunk_bytes,
        )
        for start in range(0, file.bytes, step):
            yield await read_right(stores, file, hashes, start, min(step, file.bytes - start))

    async def check(file: FileEntry) -> None:
        seen = await signature.check(file.path, file.bytes, parts(file), file.chunk_bytes)
        if seen != (file.sha256, file.digest):
            raise _refusal(file.path, "is saved with the checksums of other bytes than were signed")

    files = {file.path: file for file in manifest.files}
    if NAME not in files or files[NAME].bytes > _MOST_BYTES:
        raise _refusal(NAME, f"is not among the files of {manifest.version}")
    signature = Signature(b"".join([part async for part in parts(files[NAME])]), key)
    signature.require_same_paths({path: file.bytes for path, file in files.items()})
    await in_parallel(check, [files[path] for path in signature.shards], 8)


def _is_signed(envelope: _Envelope, signature: bytes, key: Key) -> bool:
    kind, payload = envelope.payload_type.encode(), envelope.payload
    signed = b"DSSEv1 %d %b %d %b" % (len(kind), kind, len(payload), payload)
    with suppress(InvalidSignature):
        key.verify(signature, signed, ec.ECDSA(_HASH_OF_CURVE[key.curve.name]))
        return True
    return False


def _advice(path: str) -> str:
    return "; if it is no part of the model, sign again with --ignore-paths" * ("/." in f"/{path}")


def _refusal(path: str, problem: str) -> WeightlineError:
    return WeightlineError(Code.BAD_SOURCE, f"{shown(path)} {problem}", BAD_SIGNATURE)

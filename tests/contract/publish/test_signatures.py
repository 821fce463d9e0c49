"""Signatures that the real `model_signing` has written, against the bytes of a source and of the origin."""

import base64
import hashlib
import json
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import pytest
from cryptography.hazmat.primitives.asymmetric import ec
from model_signing.hashing import Config
from msgspec.structs import replace

from tests.support.origin.audits import rot
from tests.support.origin.stand_in import noise, write_folder
from tests.support.publish.publishing import check, published
from tests.support.publish.signing import new_key, sign
from weightline.common.chunks import hash_chunks
from weightline.origin.stores import Stores
from weightline.publish.plan import Incomplete
from weightline.publish.signatures import check_stored, read_key
from weightline.publish.sources.folder import Folder
from weightline.publish.upload import upload
from weightline.records.manifests import Manifest
from weightline.records.reasons import WeightlineError

FILES = {"weights.dat": noise(9_000_000), "sub/a:1.txt": b"a", "empty": b"", ".gitattributes": b"*"}
WAYS = {
    "sha256": Config,
    "blake2": lambda: Config().use_file_serialization(hashing_algorithm="blake2"),
    "blake3": lambda: Config().use_file_serialization(hashing_algorithm="blake3"),
    "shards": lambda: Config().use_shard_serialization(shard_size=3_000_001),
}


@pytest.fixture
def key(tmp_path):
    return new_key(tmp_path / "ours.pub")


@pytest.fixture
def model(tmp_path, key):
    return sign(write_folder(tmp_path / "m", FILES), key)


def flip(path, at=8_500_000):
    content = bytearray(path.read_bytes())
    content[at] ^= 1
    path.write_bytes(content)


def manifest_of(entries):
    return Manifest(1, "m:1", tuple(entries))


@pytest.mark.parametrize("way", WAYS)
async def test_one_changed_bit_is_refused_with_a_key_and_without(origin, tmp_path, key, way):
    model = sign(write_folder(tmp_path / "m", FILES), key, WAYS[way]())
    entries = await upload(str(model), origin.writer(), signed_by=read_key(key))
    await check_stored(Stores(origin.reader()), manifest_of(entries), read_key(key))
    flip(model / "weights.dat")
    for signed_by in (read_key(key), None):
        with pytest.raises(WeightlineError, match=r"'weights.dat' has other bytes than model.sig lists"):
            await upload(str(model), origin.writer(), signed_by=signed_by)
    changed = await upload(str(model), origin.writer(), exclude=["model.sig"])
    mixed = [*changed, *(each for each in entries if each.path == "model.sig")]
    with pytest.raises(WeightlineError, match="has other bytes"):
        await check_stored(Stores(origin.reader()), manifest_of(mixed), read_key(key))


async def test_a_version_that_states_the_signed_hash_for_other_bytes_is_refused(origin, model, key):
    right = await upload(str(model), origin.writer())
    flip(model / "weights.dat")
    wrong = (await upload(str(model), origin.writer(), exclude=["model.sig"]))[-1]
    for lie in (replace(wrong, sha256=right[-1].sha256), replace(right[-1], digest=wrong.digest)):
        with pytest.raises(WeightlineError):
            await check_stored(Stores(origin.reader()), manifest_of([*right[:-1], lie]), read_key(key))


async def test_the_signed_bytes_must_be_those_that_machines_would_accept(origin, model, key):
    """A store could serve one file to this check, and to machines another that has the manifest's digest."""
    *others, weights = await upload(str(model), origin.writer())

    async def read(file, start, length, at_once):
        yield Path(model, file.path).read_bytes()[start : start + length]

    async def chunk_list(file):
        return hash_chunks(Path(model, file.path).read_bytes(), file.chunk_bytes)

    stores = Mock(read=read, chunk_list=chunk_list)
    await check_stored(stores, manifest_of([*others, weights]), read_key(key))
    forged = manifest_of([*others, replace(weights, digest=others[0].digest)])
    with pytest.raises(WeightlineError, match="checksums of other bytes"):
        await check_stored(stores, forged, read_key(key))


@pytest.mark.parametrize("path", ["weights.dat", "model.sig"])
async def test_rot_in_the_store_is_not_taken_for_a_forgery(origin, model, key, path):
    entries = await upload(str(model), origin.writer())
    rot(origin.holding(Path(model, path).read_bytes()))
    with pytest.raises(WeightlineError, match="has changed at the origin"):
        await check_stored(Stores(origin.reader()), manifest_of(entries), read_key(key))


@pytest.mark.parametrize("curve", [ec.SECP256R1, ec.SECP384R1, ec.SECP521R1])
async def test_only_the_signers_key_passes(tmp_path, key, curve):
    model = sign(write_folder(tmp_path / "m", {"w": b"w"}), signer := new_key(tmp_path / "signer.pub", curve))
    plan = await check(model, {}, signed_by=read_key(signer))
    assert "model.sig" in plan.files[-1].evidence
    with pytest.raises(WeightlineError, match="not signed with the key"):
        await check(model, {}, signed_by=read_key(key))


async def test_a_list_that_was_edited_to_fit_is_refused(model, key):
    bundle = json.loads((model / "model.sig").read_text())
    old, new = (hashlib.sha256(each).hexdigest().encode() for each in (b"a", b"b"))
    payload = base64.b64decode(bundle["dsseEnvelope"]["payload"]).replace(old, new)
    bundle["dsseEnvelope"]["payload"] = base64.b64encode(payload).decode()
    await check(model, {"model.sig": json.dumps(bundle).encode(), "sub/a:1.txt": b"b"})
    with pytest.raises(WeightlineError, match="has been changed since"):
        await check(model, {}, signed_by=read_key(key))


@pytest.mark.parametrize(
    ("more", "options", "said"),
    [
        ({"modeling.py": b"import os"}, {}, "not among the files"),
        ({}, {"exclude": ["sub"]}, "is signed, but missing or left out"),
        ({}, {"exclude": ["model.sig"]}, "--signed-by needs it"),
        ({"model.sig": b"-----BEGIN PGP SIGNATURE-----"}, {}, "not an OpenSSF"),
        ({"model.sig": b""}, {}, "not an OpenSSF"),
    ],
)
async def test_a_key_asks_for_just_the_signed_files_and_nothing_waives_that(model, key, more, options, said):
    await check(model, more, **options)
    with pytest.raises(WeightlineError, match=said):
        await check(model, {}, signed_by=read_key(key), allow_incomplete=True, **options)


async def test_without_a_key_a_missing_file_is_a_finding(model):
    (model / "empty").unlink()
    with pytest.raises(Incomplete, match="lists 'empty', which is missing"):
        await check(model, {})
    await check(model, {}, accept=["empty"])


async def test_what_the_signer_ignored_may_change_and_a_model_may_be_one_file(tmp_path, key):
    ignoring = Config().set_ignored_paths(paths=["notes"])
    model = sign(write_folder(tmp_path / "m", {"w": b"w", "notes/a.md": b"a"}), key, ignoring)
    await check(model, {"notes/a.md": b"b"}, signed_by=read_key(key))
    single = sign(write_folder(tmp_path / "single", {"w": b"w"}) + "/w", key)
    await check(single, {}, signed_by=read_key(key))
    with pytest.raises(WeightlineError, match="has other bytes"):
        await check(single, {"w": b"x"})


async def test_a_remote_source_is_held_to_its_bytes_and_not_to_the_hashes_that_it_states(
    origin, model, key, monkeypatch
):
    await published(origin, str(model))
    flip(model / "weights.dat")
    monkeypatch.setattr(Folder, "local", False)
    monkeypatch.setattr(Folder, "fingerprint", lambda *_: nothing())
    for dry_run in (False, True):
        with pytest.raises(WeightlineError, match="has other bytes"):
            await upload(str(model), origin.writer(), dry_run=dry_run)
    listing, signed = Folder.files, hashlib.sha256(FILES["weights.dat"]).hexdigest()

    async def stating(self):
        return [replace(f, sha256=signed) if f.path == "weights.dat" else f for f in await listing(self)]

    monkeypatch.setattr(Folder, "files", stating)
    with pytest.raises(WeightlineError, match="has other bytes"):
        await upload(str(model), origin.writer(), signed_by=read_key(key))


async def nothing():
    return None


def test_a_file_that_is_no_public_key_is_refused(key, tmp_path):
    for path in ("", tmp_path / "none", key.with_suffix(".key")):
        with pytest.raises(WeightlineError, match="no PEM file with a public key"):
            read_key(path)


async def test_a_signed_folder_is_saved_so_that_it_passes_its_signature_or_is_refused(origin, tmp_path):
    key, entries = new_key(tmp_path / "ours.pub"), None
    model = sign(write_folder(tmp_path / "m", {"w": b"weights", ".eval_results/score": b"1"}), key)
    with suppress(WeightlineError):
        entries = await upload(str(model), origin.writer())
    entries = entries or await upload(str(model), origin.writer(), include=["*", ".*"])
    await check_stored(Stores(origin.reader()), Manifest(1, "m:1", tuple(entries)), read_key(key))


async def test_an_unsigned_file_of_gits_is_refused_unless_the_signer_ignored_it(origin, tmp_path):
    key, nothing = new_key(tmp_path / "ours.pub"), Config()
    nothing.set_ignored_paths(paths=[], ignore_git_paths=False)
    model = sign(write_folder(tmp_path / "m", {"w": b"weights"}), key, nothing)
    (model / ".gitattributes").write_text("*")
    with pytest.raises(WeightlineError, match=r"\.gitattributes"):
        await upload(str(model), origin.writer(), include=["*", ".*"], signed_by=read_key(key))


@pytest.mark.parametrize("is_required", [False, True])
async def test_signed_notes_of_a_download_get_the_advice_to_sign_again(origin, tmp_path, is_required):
    key, files = new_key(tmp_path / "ours.pub"), {"w": b"weights", ".cache/huggingface/note": b"1"}
    model, required = sign(write_folder(tmp_path / "m", files), key), read_key(key) if is_required else None
    with pytest.raises(WeightlineError, match="sign again with --ignore-paths"):
        await upload(str(model), origin.writer(), signed_by=required)

"""The delta codec loses nothing, is small where training has left little changed, and trusts no input."""

import ctypes
import hashlib
import math
import subprocess
from pathlib import Path

import numpy as np
import pytest

from tests.support.origin.stand_in import noise
from tests.support.publish.deltas import delta_file, nudged
from tests.support.transfer.delta_codec import DeltaCodec
from weightline.common.chunks import chunk_bytes_for, digest_of, hash_chunks
from weightline.lab.weights import trained, weights, with_changes
from weightline.records.manifests import FileEntry
from weightline.transfer import native
from weightline.transfer.delta_batch import BatchMaker, Excerpt, FailedTrial
from weightline.transfer.delta_files import ZEROS, DeltaIndex, Span
from weightline.transfer.native import Instructions

MIB = 1 << 20


def record_of(base: bytes, target: bytes) -> bytes:
    """Checks that every instruction set makes it, and rebuilds the target from it."""
    (record,) = {DeltaCodec(each).make(base, target) for each in Instructions}
    for each in Instructions:
        DeltaCodec(each).apply(base, record, memoryview(rebuilt := bytearray(len(target))))
        assert rebuilt == target
    return record


def bytes_to_name_places(base: bytes, target: bytes, kind: str) -> tuple[float, int]:
    """For a coder that knows only how many values have changed. Also returns that number."""
    differs = np.frombuffer(base, kind) != np.frombuffer(target, kind)
    share = differs.mean()
    return -len(differs) * (share * math.log2(share) + (1 - share) * math.log2(1 - share)) / 8, differs.sum()


@pytest.mark.parametrize(
    ("values", "drift"),
    [("bf16", 1e-7), ("bf16", 2e-6), ("f16", 3e-8), ("f16", 3e-7), ("fp8", 3e-6), ("fp8", 3e-5)],
)
def test_a_step_of_training_costs_less_than_the_bare_places_and_signs(values, drift):
    base, target = weights(values, MIB, 1), trained(values, MIB, 1, drift)
    places, changes = bytes_to_name_places(base, target, "u1" if values == "fp8" else "<u2")
    assert len(record_of(base, target)) < places + changes / 8


@pytest.mark.parametrize("share", [0.001, 0.01, 0.1])
def test_new_low_bytes_in_noise_cost_little_more_than_their_entropy(share):
    target = with_changes(base := noise(MIB), share, 1)
    places, changes = bytes_to_name_places(base, target, "<u2")
    assert len(record_of(base, target)) < 1.2 * (places + changes)


def test_values_at_odd_offsets_cost_no_more():
    base, target = weights("bf16", MIB, 1), trained("bf16", MIB, 1, 1e-6)
    assert len(record_of(base[1:], target[1:])) < 1.02 * len(record_of(base, target))


def test_a_chunk_that_is_unlike_its_base_is_packed_or_plain():
    assert len(record_of(noise(MIB), weights("bf16", MIB, 1))) < 0.69 * MIB
    assert len(record_of(bytes(MIB), weights("bf16", MIB, 1))) < 0.69 * MIB
    assert len(record_of(noise(MIB, 1), noise(MIB, 2))) == MIB + 4
    assert len(record_of(noise(MIB), noise(MIB))) == 4


def test_the_format_is_what_origins_already_hold():
    """If only the maker's choices have changed, keep one of the earlier records here and apply it."""
    base = np.frombuffer(hashlib.shake_128(b"base").digest(MIB), "<u2") & 0x83FF | 0x3C00
    dice = np.frombuffer(hashlib.shake_128(b"dice").digest(MIB), "<u2")
    target = base + (dice < 600) * (dice % 7 - 3)
    target[-100_000:] = dice[-100_000:] & 0x81FF | 0x3800
    assert hashlib.sha256(record_of(base.tobytes(), target.tobytes())).hexdigest()[:16] == "9e999cd7f9492bea"


def test_a_record_must_be_used_up_exactly():
    record = record_of(base := noise(MIB), nudged(base, 0.01))
    for wrong in (record[:-1], record + b"\0", b""):
        with pytest.raises(ValueError, match="malformed"):
            DeltaCodec().apply(base, wrong, memoryview(bytearray(MIB)))
    with pytest.raises(ValueError, match="cannot have a base of"):
        DeltaCodec().apply(base[1:], record, memoryview(bytearray(MIB)))


def test_damaged_records_under_the_sanitizers(tmp_path: Path):
    folder, program = Path(native.__file__).parent, tmp_path / "fuzz"
    sources = folder / "delta.c", Path(__file__).with_name("fuzz_delta.c"), native.library()._name
    flags = "-O1", "-fsanitize=address,undefined,bounds-strict", "-fno-sanitize-recover=all"
    subprocess.run(["gcc", *flags, "-I", folder, "-o", program, *sources], check=True)
    short, refused = map(int, subprocess.check_output([program, "1", "1000"]).split())
    assert short > 300 and refused > 5000


def test_a_maker_that_goes_wrong_fails_its_trial(tmp_path: Path, monkeypatch):
    """This one says that nothing has changed."""
    folder, installed = Path(native.__file__).parent, native.library()
    (tmp_path / "wrong.c").write_text(
        "long wrong(long i, void *s, void *b, void *t, long n, char *r) { return *r = 0, 1; }"
    )
    sources = folder / "delta_batch.c", tmp_path / "wrong.c", installed._name
    subprocess.run(
        ["gcc", "-shared", "-fPIC", "-Ddelta_make=wrong", "-o", tmp_path / "so", *sources], check=True
    )
    faulty = ctypes.CDLL(tmp_path / "so").delta_make_batch
    faulty.argtypes, faulty.restype = installed.delta_make_batch.argtypes, ctypes.c_int64
    monkeypatch.setattr(installed, "delta_make_batch", faulty)
    assert BatchMaker().make([[Excerpt(0, 100)]] * 2, bytes(200), 100) == (b"\0\0", [1, 1])
    with pytest.raises(FailedTrial):
        BatchMaker().make([[Excerpt(0, 100)]] * 2, bytes(199) + b"!", 100)


def entry_of(data: bytes) -> FileEntry:
    step = chunk_bytes_for(len(data))
    return FileEntry("w", len(data), "", step, digest_of(hash_chunks(data, step)))


def index_of(delta: bytes, base: bytes, target: bytes) -> DeltaIndex:
    bases = {(entry := entry_of(base)).digest: entry}
    return DeltaIndex.read(lambda at, length: delta[at : at + length], len(delta), entry_of(target), bases)


def test_an_index_says_what_to_join_for_each_chunk():
    target = b"header" + nudged(base := noise(100_000), 0.01) + b"end"
    index, digest = index_of(delta_file(base, target, 6), base, target), entry_of(base).digest
    assert index.recipe(0).spans == [Span(ZEROS, 0, 6), Span(digest, 0, 65_530)]
    assert index.recipe(1).spans == [Span(digest, 65_530, 34_470), Span(ZEROS, 0, 3)]


def test_an_index_that_is_damaged_or_for_other_files_is_refused():
    target = nudged(base := noise(200_000), 0.01)
    delta = delta_file(base, target)
    for at in range(index_of(delta, base, target).offsets[0]):
        for bit in (1, 128):
            with pytest.raises(ValueError):
                index_of(delta[:at] + bytes([delta[at] ^ bit]) + delta[at + 1 :], base, target)
    for wrong in (
        (delta[:-1], base, target),
        (b"", base, target),
        (delta, target, target),
        (delta, base, base),
    ):
        with pytest.raises(ValueError):
            index_of(*wrong)

"""The codec for floating-point weights."""

import subprocess
from pathlib import Path
from random import Random

import pytest
from blake3 import blake3
from hypothesis import given, settings
from hypothesis import strategies as st

from weightline.lab.weights import weights
from weightline.transfer import codec
from weightline.transfer.codec import FloatCodec
from weightline.transfer.native import Instructions

CODECS = [FloatCodec(each) for each in Instructions]
MIB = 1 << 20


def pack(plain: bytes, by: FloatCodec = CODECS[-1]) -> bytes:
    room = memoryview(bytearray(len(plain)))
    return room[: by.pack(plain, room[: int(len(plain) * 0.98)])].tobytes()


def unpack(packed: bytes, size: int, by: FloatCodec = CODECS[-1]) -> bytes:
    by.unpack(packed, into := memoryview(bytearray(size)))
    return into.tobytes()


@pytest.mark.parametrize("shift", range(4))
@pytest.mark.parametrize(("values", "share"), [("bf16", 0.68), ("f32", 0.845), ("f16", 0.87), ("fp8", 0.88)])
def test_weights_shrink_wherever_they_begin(values, share, shift) -> None:
    plain = (bytes(shift) + weights(values, MIB, shift))[:MIB]
    packed = pack(plain)
    assert 0 < len(packed) <= share * MIB
    assert unpack(packed, MIB) == plain


def test_each_part_of_a_mixed_chunk_gains_what_it_can() -> None:
    quarter = MIB // 4
    plain = Random(1).randbytes(quarter) + weights("bf16", quarter, 1) + weights("f32", quarter, 1)
    plain += Random(2).randbytes(quarter)
    assert len(pack(plain)) / MIB == pytest.approx((1 + 0.673 + 0.837 + 1) / 4, abs=0.005)
    assert unpack(pack(plain), MIB) == plain


def test_random_and_four_bit_data_travel_plain() -> None:
    rng = Random(3)
    nibbles = [min(15, max(0, round(rng.gauss(7.5, 2.7)))) for _ in range(1 << 17)]
    assert pack(bytes(a << 4 | b for a, b in zip(nibbles[::2], nibbles[1::2], strict=True))) == b""
    assert [pack(rng.randbytes(size)) for size in (0, 1, 5000, 65536, MIB)] == [b""] * 5


STRETCH = st.tuples(
    st.sampled_from(["bf16", "f16", "f32", "fp8", "zeros", "random"]), st.integers(0, 400_000)
)


@settings(max_examples=60, deadline=None, derandomize=True)
@given(st.lists(STRETCH, max_size=4))
def test_every_instruction_set_writes_and_reads_the_same_bytes(stretches) -> None:
    makers = {"zeros": bytes, "random": Random(4).randbytes}
    plain = b"".join(makers[kind](n) if kind in makers else weights(kind, n, n) for kind, n in stretches)
    [packed] = {pack(plain, by) for by in CODECS}
    assert len(packed) < len(plain) or not packed
    if packed:
        assert {unpack(packed, len(plain), by) for by in CODECS} == {plain}


def test_the_format_belongs_to_its_name() -> None:
    """Peers agree on the name alone, so a frame that one release packs must mean the same to the next."""
    noise = blake3(b"weights").digest(2 * 300_000)
    skewed = bytes(0x3C + (byte & -byte).bit_length() | byte & 0x80 for byte in range(256))
    plain = bytearray(noise)
    plain[1::2] = noise[1::2].translate(skewed)
    assert (FloatCodec.name, blake3(pack(bytes(plain))).hexdigest(8)) == (
        "exponent-tiers-1",
        "9799e5ffa6fea361",
    )


def test_a_frame_of_the_wrong_length_is_refused() -> None:
    packed = pack(weights("bf16", MIB, 5))
    for frame, size in ((packed[:-1], MIB), (packed + b"\0", MIB), (packed, MIB - 1), (b"", MIB)):
        with pytest.raises(ValueError, match="lengths"):
            unpack(frame, size)


def test_damaged_frames_under_the_sanitizers(tmp_path: Path) -> None:
    folder, program = Path(codec.__file__).parent, tmp_path / "fuzz"
    sources = folder / "codec.c", Path(__file__).with_name("fuzz_codec.c")
    flags = "-O1", "-g", "-fsanitize=address,undefined", "-fno-sanitize-recover=all"
    subprocess.run(["gcc", *flags, "-I", folder, "-o", program, *sources], check=True)
    packed, refused = map(int, subprocess.check_output([program, "1", "150"]).split())
    assert packed > 30 and refused > 300

"""Runs of chunks between a file and a connection."""

import errno
import os
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from random import Random

import pytest

from weightline.common.chunks import hash_chunks
from weightline.lab.weights import weights
from weightline.records.manifests import FileEntry
from weightline.transfer import chunks
from weightline.transfer.chunks import Run
from weightline.transfer.codec import FloatCodec
from weightline.transfer.frames import HEADER, Frame, Kind
from weightline.transfer.native import Instructions, Room, fastest, library
from weightline.transfer.pump import Flow

CHUNK = 32768


def run_of(data: bytes, chunk_bytes: int = CHUNK, instructions: Instructions = Instructions.AVX512) -> Run:
    entry = FileEntry("w", len(data), "", chunk_bytes, "")
    return Run(entry, 0, -(-len(data) // chunk_bytes), min(instructions, fastest()), Room())


@pytest.fixture
def target(tmp_path: Path) -> Iterator[int]:
    with open(tmp_path / "target", "w+b") as file:
        yield file.fileno()


@pytest.fixture
def flows() -> Iterator[tuple[Flow, Flow]]:
    """A sealed connection, whose buffers take all that these tests send."""
    near, far = socket.socketpair()
    with near, far:
        pair = Flow(near), Flow(far)
        for end, flow in zip((near, far), pair, strict=True):
            end.setblocking(False)
            flow.seal_with(bytes(range(16)))
            flow.make_room(2 * CHUNK)
        yield pair


@pytest.mark.parametrize("instructions", Instructions)
def test_a_chunk_of_any_size_is_checked_as_the_blake3_package_would(instructions, target) -> None:
    rng = Random(6)
    for size in (size for bits in range(1, 23) for size in ((1 << bits) - 1, 1 << bits, 3 << bits >> 1)):
        chunk = memoryview(bytearray(rng.randbytes(size + 1)))[1:]
        hashes = hash_chunks(chunk, size)
        (run := run_of(chunk, size, instructions)).store(target, hashes, [chunk], None)
        assert (run.chunks, run.is_wrong) == (1, False)
        right = bytes(chunk)
        chunk[rng.randrange(size)] ^= 1 << rng.randrange(8)
        (run := run_of(chunk, size, instructions)).store(target, hashes, [chunk], None)
        assert (run.chunks, run.is_wrong) == (0, True)
        assert os.pread(target, size, 0) == right


def test_a_run_may_mix_packed_and_plain_chunks(tmp_path, target, flows) -> None:
    data = weights("bf16", CHUNK, 1) + Random(1).randbytes(CHUNK) + weights("f32", CHUNK, 2) + b"tail"
    (tmp_path / "source").write_bytes(data)
    sent, stored = run_of(data), run_of(data)
    sent.starved_s = 0.5
    sent.send(str(tmp_path / "source"), flows[0])
    stored.store(target, hash_chunks(data, CHUNK), [], flows[1])
    assert (sent.chunks, stored.chunks, stored.starved_s, stored.plain_bytes) == (4, 4, 0.5, len(data))
    assert sent.wire_bytes == stored.wire_bytes == pytest.approx((0.68 + 1 + 0.84) * CHUNK, rel=0.03)
    assert os.pread(target, 2 * len(data), 0) == data


def test_a_chunk_that_would_shrink_by_under_two_percent_is_sent_plain(tmp_path, flows) -> None:
    data = weights("bf16", 8 * CHUNK, 1) + Random(3).randbytes(248 * CHUNK)
    assert 0.98 * len(data) < FloatCodec().pack(data, memoryview(bytearray(len(data)))) < len(data)
    (tmp_path / "source").write_bytes(data)
    (run := run_of(data, len(data))).send(str(tmp_path / "source"), flows[0])
    assert run.wire_bytes == len(data)


@pytest.mark.parametrize(
    "other",
    [Frame(Kind.MESSAGE, b"note"), Frame(Kind.NOT_AVAILABLE, b""), Frame(Kind.PIECE, bytes(CHUNK + 1))],
    ids=["message", "refusal", "long"],
)
def test_a_run_leaves_any_other_frame_for_the_stream(target, flows, other) -> None:
    data, (near, far) = Random(2).randbytes(3 * CHUNK), flows
    for frame in (Frame(Kind.PIECE, data[:CHUNK]), other, Frame(Kind.PIECE, data[CHUNK : 2 * CHUNK])):
        near.queue(frame)
    near.send(5)
    (run := run_of(data)).store(target, hash_chunks(data, CHUNK), [], far)
    assert (run.chunks, run.is_wrong, os.fstat(target).st_size) == (1, False, CHUNK)
    assert far.buffer[0] == other.kind and far.buffer[HEADER.size : far.end - far.tag_bytes] == other.body


def test_a_frame_that_was_changed_in_a_run_fails_every_later_call(target, flows) -> None:
    data, (near, far) = Random(3).randbytes(2 * CHUNK), flows
    near.queue(Frame(Kind.PIECE, data[:CHUNK]))
    near.queue(Frame(Kind.PIECE, data[CHUNK:]))
    near.buffer[near.end - 1] ^= 1
    near.send(5)
    (run := run_of(data)).store(target, hash_chunks(data, CHUNK), [], far)
    assert run.chunks == 1
    for _ in range(2):
        with pytest.raises(ConnectionError, match="changed on its way"):
            far.receive(1)


def test_any_failure_of_what_moves_the_bytes_is_raised_and_no_frame_counts_as_sent(flows) -> None:
    def run_out_of_memory(flow: Flow, wait_s: float) -> None:
        raise MemoryError

    near, far = flows
    near.queue(Frame(Kind.PIECE, b"weights"))
    for flow, call in ((near, near.send), (far, far.receive)):
        flow.move_with(run_out_of_memory)
        with pytest.raises(MemoryError):
            call(1)
    assert near.end and not far.end


def test_the_files_errors_are_raised(tmp_path, flows) -> None:
    data = bytes(2 * CHUNK)
    (tmp_path / "short").write_bytes(data[:-1])
    with pytest.raises(OSError, match="wrong size"):
        run_of(data).send(str(tmp_path / "short"), flows[0])
    with open("/dev/full", "wb") as full, pytest.raises(OSError) as raised:
        run_of(data).store(full.fileno(), hash_chunks(data, CHUNK), [data[:CHUNK]], None)
    assert raised.value.errno == errno.ENOSPC


def test_damaged_streams_under_the_sanitizers(tmp_path) -> None:
    """The installed library lends the cipher and the codec, which has a fuzzer of its own."""
    folder, program = Path(chunks.__file__).parent, tmp_path / "fuzz"
    sources = Path(__file__).with_name("fuzz_chunks.c"), folder / "pump.c", folder / "hashes.c"
    flags = "-O1", "-g", "-fsanitize=address,undefined", "-fno-sanitize-recover=all"
    subprocess.run(["gcc", *flags, "-I", folder, "-o", program, *sources, library()._name], check=True)
    whole, cut_off = map(int, subprocess.check_output([program, "1", "500"]).split())
    assert whole > 100 and cut_off > 200


def test_a_chunk_that_could_not_be_written_is_not_blamed_on_the_next(target, flows) -> None:
    data, (near, far) = Random(4).randbytes(2 * CHUNK), flows
    near.queue(Frame(Kind.PIECE, data[:CHUNK]))
    near.queue(Frame(Kind.PIECE, data[CHUNK:]))
    near.send(5)
    run, hashes = run_of(data), hash_chunks(data, CHUNK)
    with open("/dev/full", "wb") as full, pytest.raises(OSError):
        run.store(full.fileno(), hashes, [], far)
    run.store(target, hashes, [], far)
    assert (run.chunks, run.is_wrong) == (0, False)


def test_frames_are_sealed_as_libsodium_seals_them(flows) -> None:
    """Its `crypto_aead_aegis128l_encrypt` gave these, with the header as associated data, for nonces 0, 1."""
    for _ in range(2):
        flows[0].queue(Frame(Kind.PIECE, b"weights", 0.5))
    assert flows[0].buffer[: flows[0].end].hex() == (
        "01000000073f000000dd5850ba87b2e031b436c2ea1b898f7ccbe41986bf00522723e3391a81e294121b66638753c229"
        "01000000073f000000396d751bb723bc6e57b296497ca383f42d9dad335251c6b6c0c3b12e7bd2c93b30a283ba5a4805"
    )

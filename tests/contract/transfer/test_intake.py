"""The native threads that receive, check and write chunks, and the loop that sends them."""

import errno
import os
import socket
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from pathlib import Path
from random import Random
from types import SimpleNamespace

import pytest

from tests.support.clusters.local import eventually
from weightline.common.chunks import digest_of, hash_chunks
from weightline.lab.weights import weights
from weightline.records.manifests import FileEntry
from weightline.transfer.codec import FloatCodec
from weightline.transfer.cores import CoreBudget
from weightline.transfer.files import ArrivingFile, StoredFile
from weightline.transfer.frames import ENCODINGS, HEADER, Frame, Kind
from weightline.transfer.intake import Crew, Halt, Intake, Job, Outcome
from weightline.transfer.link import Direction
from weightline.transfer.native import Instructions, fastest, library
from weightline.transfer.outlet import Outlet
from weightline.transfer.pump import Flow
from weightline.transfer.served import ServedFiles
from weightline.transfer.stripes import Piece
from weightline.transfer.wire import CHUNK_LIST, Hello

CHUNK = 32768


class Ends:
    """Both ends of one file's journey, with nothing of an agent around them."""

    def __init__(self, folder: Path, exits: ExitStack, data: bytes, chunk_bytes: int = CHUNK) -> None:
        self.chunk_list = hash_chunks(data, chunk_bytes)
        self.entry = FileEntry("w", len(data), "", chunk_bytes, digest_of(self.chunk_list))
        self.source, self.target = folder / "source", folder / "target"
        self.source.write_bytes(data)
        self.target.write_bytes(b"")
        self.file = ArrivingFile(self.entry, self.target, lambda *_: None)
        config = SimpleNamespace(link_bytes_per_s=None, rack_bytes_per_s=None, rack="r")
        self.context = SimpleNamespace(
            inbound=Direction(config, inbound=True),
            outbound=Direction(config, inbound=False),
            served=ServedFiles(),
            cores=CoreBudget(64),
            encodings=ENCODINGS,
        )
        self.crew, self._exits = Crew(self.context, "r"), exits

    def job(self, first: int = 0) -> Job:
        chunks = [first] if first == CHUNK_LIST else range(first, self.file.chunk_count)
        return Job([Piece(0, 0, self.file, chunk, self.file.piece_bytes(chunk)) for chunk in chunks])

    def start(self, flow: Flow | None, *jobs: Job) -> None:
        self.intake = intake = Intake(self.crew, flow)
        self._exits.callback(lambda: (intake.stop(), jobs))
        for job in jobs:
            intake.add(job)

    def store(self, source: Flow | bytes) -> Job:
        """Returns once the job has an outcome or the intake has halted."""
        self.file.learn(self.chunk_list)
        job, self.starved_s = self.job(), 0.0
        self.start(source if isinstance(source, Flow) else None, job)
        if not isinstance(source, Flow):
            self.intake.fill(job, memoryview(source))
        while not (job.outcome or self.intake.halt):
            self.starved_s += self.crew.wait(0, 0, 1).starved_s
        self.starved_s += self.crew.wait(0, 0, 0).starved_s
        return job

    def send(self, flow: Flow, hello: Hello, starved_s: float = 0.0) -> None:
        with closing(Outlet(self.context, flow)) as outlet:
            outlet.greet(hello)
            outlet.starved_s = starved_s
            outlet.send(StoredFile(self.entry, [str(self.source)], bytes), self.file.chunk_count)


@pytest.fixture
def ends_of(tmp_path: Path, flows: tuple[Flow, Flow]) -> Iterator[Callable[..., Ends]]:
    with ExitStack() as exits:
        yield lambda *arguments: Ends(tmp_path, exits, *arguments)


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
def test_a_chunk_of_any_size_is_checked_as_the_blake3_package_would(instructions, ends_of) -> None:
    rng = Random(6)
    for size in (size for bits in range(1, 23) for size in ((1 << bits) - 1, 1 << bits, 3 << bits >> 1)):
        chunk = memoryview(bytearray(rng.randbytes(size + 1)))[1:]
        ends = ends_of(right := bytes(chunk), size)
        ends.crew.instructions = min(instructions, fastest())
        assert ends.store(chunk).outcome == Outcome.STORED
        chunk[rng.randrange(size)] ^= 1 << rng.randrange(8)
        assert ends.store(chunk).outcome == Outcome.WRONG
        assert ends.target.read_bytes() == right


def test_a_run_may_mix_packed_and_plain_chunks(ends_of, flows) -> None:
    data = weights("bf16", CHUNK, 1) + Random(1).randbytes(CHUNK) + weights("f32", CHUNK, 2) + b"tail"
    (ends := ends_of(data)).send(flows[0], Hello("r", ENCODINGS), starved_s=0.5)
    assert flows[0].buffer[0] == Kind.ENCODED
    job, sent = ends.store(flows[1]), ends.context.outbound
    assert (job.stored, ends.starved_s, sent.plain_bytes) == (4, 0.5, len(data))
    assert sent.wire_bytes == job.wire_bytes == pytest.approx((0.68 + 1 + 0.84) * CHUNK, rel=0.03)
    assert ends.target.read_bytes() == data


def test_a_chunk_that_would_shrink_by_under_two_percent_is_sent_plain(ends_of, flows) -> None:
    data = weights("bf16", 8 * CHUNK, 1) + Random(3).randbytes(248 * CHUNK)
    assert 0.98 * len(data) < FloatCodec().pack(data, memoryview(bytearray(len(data)))) < len(data)
    (ends := ends_of(data, len(data))).send(flows[0], Hello("r", ENCODINGS))
    assert ends.context.outbound.wire_bytes == len(data)


@pytest.mark.parametrize(
    "other",
    [
        Frame(Kind.MESSAGE, b"note"),
        Frame(Kind.NOT_AVAILABLE, b""),
        Frame(Kind.PIECE, bytes(CHUNK + 1)),
        Frame(Kind.ENCODED + len(ENCODINGS), bytes(CHUNK)),
    ],
    ids=["message", "refusal", "long", "unknown encoding"],
)
def test_any_other_frame_is_left_for_the_stream(ends_of, flows, other) -> None:
    data, (near, far) = Random(2).randbytes(3 * CHUNK), flows
    for frame in (Frame(Kind.PIECE, data[:CHUNK]), other, Frame(Kind.PIECE, data[CHUNK : 2 * CHUNK])):
        near.queue(frame)
    near.send(5)
    job = (ends := ends_of(data)).store(far)
    assert (job.stored, ends.intake.halt, ends.target.stat().st_size) == (1, Halt.OTHER_FRAME, CHUNK)
    assert far.buffer[0] == other.kind and far.buffer[HEADER.size : far.end - far.tag_bytes] == other.body


def test_a_frame_that_was_changed_in_a_run_fails_every_later_call(ends_of, flows) -> None:
    data, (near, far) = Random(3).randbytes(2 * CHUNK), flows
    near.queue(Frame(Kind.PIECE, data[:CHUNK]))
    near.queue(Frame(Kind.PIECE, data[CHUNK:]))
    near.buffer[near.end - 1] ^= 1
    near.send(5)
    assert ends_of(data).store(far).stored == 1
    for _ in range(2):
        with pytest.raises(ConnectionError, match="changed on its way"):
            far.receive(1)


def test_chunks_that_come_before_their_list_wait_for_a_right_one(ends_of) -> None:
    ends = ends_of(data := Random(5).randbytes(2 * CHUNK))
    *lists, chunks = *(ends.job(CHUNK_LIST) for _ in range(3)), ends.job()
    ends.start(None, *lists, chunks)
    for job, body in ((chunks, data), (lists[0], bytes(64)), (lists[1], ends.chunk_list[:-1])):
        ends.intake.fill(job, memoryview(body), may_overtake=True)
    eventually(lambda: lists[0].outcome == lists[1].outcome == Outcome.WRONG)
    assert not (chunks.outcome or ends.file.holds(CHUNK_LIST) or ends.target.read_bytes())
    ends.intake.fill(lists[2], memoryview(ends.chunk_list))
    eventually(lambda: chunks.outcome == Outcome.STORED)
    assert ends.target.read_bytes() == data


def test_a_range_passes_a_late_one_only_if_it_may(ends_of) -> None:
    ends = ends_of(data := Random(5).randbytes(3 * CHUNK))
    ends.file.learn(ends.chunk_list)
    ends.start(None, *(jobs := [Job([piece]) for piece in ends.job().pieces]))
    for chunk in (1, 2):
        ends.intake.fill(jobs[chunk], memoryview(data)[chunk * CHUNK :], may_overtake=chunk == 2)
    eventually(lambda: jobs[2].outcome == Outcome.STORED)
    assert not jobs[1].outcome
    ends.intake.fill(jobs[0], memoryview(data))
    eventually(lambda: jobs[1].outcome == Outcome.STORED)
    assert ends.target.read_bytes() == data


def test_huge_pages_are_taken_without_harm_to_what_a_tmpfs_holds(ends_of) -> None:
    step = 1 << 20
    ends = ends_of(data := Random(7).randbytes(45 * step + 5), step)
    with open(os.memfd_create("target"), "r+b", buffering=0) as ends.file.handle:
        ends.file.prepare()
        ends.file.learn(ends.chunk_list)
        jobs = [Job(ends.job().pieces[first:end]) for first, end in ((13, 14), (39, 46), (0, 13), (14, 39))]
        ends.start(None, *jobs)
        for job in jobs:
            ends.intake.fill(job, memoryview(data)[job.first * step :])
        eventually(lambda: all(job.outcome == Outcome.STORED for job in jobs))
        assert os.pread(ends.file.handle.fileno(), len(data) + 1, 0) == data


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


def test_a_file_that_is_too_short_to_send_is_an_error(ends_of, flows) -> None:
    os.truncate((ends := ends_of(bytes(2 * CHUNK))).source, 2 * CHUNK - 1)
    with pytest.raises(OSError, match="wrong size"):
        ends.send(flows[0], Hello("r"))


def test_a_chunk_that_could_not_be_written_is_neither_held_nor_blamed_on_its_source(ends_of, flows) -> None:
    (ends := ends_of(Random(4).randbytes(2 * CHUNK))).send(flows[0], Hello("r"))
    with open("/dev/full", "wb") as ends.file.handle, pytest.raises(OSError) as raised:
        job = ends.store(flows[1])
        ends.intake.mend_write()
    assert (raised.value.errno, ends.intake.halt) == (errno.ENOSPC, Halt.UNWRITTEN)
    assert (job.stored, job.outcome, ends.file.holds(0)) == (0, Outcome.UNDER_WAY, False)


SEALED = {
    1: "01000000073f000000dd5850ba87b2e031b436c2ea1b898f7ccbe41986bf00522723e3391a81e294121b66638753c229"
    "01000000073f000000396d751bb723bc6e57b296497ca383f42d9dad335251c6b6c0c3b12e7bd2c93b30a283ba5a4805",
    2: "01000000073f000000678730d3c0c5d9dfba06bc8a4a9c336b5a34acc72cd03474b7a560f9bf0f45637a6b06f9fef954"
    "01000000073f00000005ae684766f67edc380638517adeb3eb552050fe506d2336046257f8f0b23a2b57c34a4e885726",
    4: "01000000073f0000005f80aae98f00e8603a0b636a57db41b3a7ff94d8d52675076490aba0607958affdfe91d362d625"
    "01000000073f0000003e6d71f82164dd361149ba3f3f818289c7fef0c3b5feceff7919cdb29ea6fb37c649f7b7e5980e",
}


@pytest.mark.parametrize("lanes", SEALED)
def test_frames_are_sealed_as_libaegis_seals_them(flows, lanes) -> None:
    """It gave these, with the header as associated data, for nonces 0 and 1. libsodium has the first."""
    if lanes > library().pump_can_seal():
        pytest.skip("this processor lacks the instructions")
    flows[0].seal_with(bytes(range(16)), lanes)
    for _ in range(2):
        flows[0].queue(Frame(Kind.PIECE, b"weights", 0.5))
    assert flows[0].buffer[: flows[0].end].hex() == SEALED[lanes]

"""Cutting a version into stripes, and handing out its chunks."""

import math
from pathlib import Path
from random import Random

import pytest

from weightline.common.chunks import chunk_bytes_for
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.plans import StripeState
from weightline.transfer.files import ArrivingFile
from weightline.transfer.requests import Requests
from weightline.transfer.stripe_events import Observed
from weightline.transfer.stripes import Allowance, Piece, Stripes
from weightline.transfer.wire import Keepalive


def stripes_of(
    sizes: list[int], count: int = 2, allowance: Allowance | None = None
) -> tuple[Stripes, list[ArrivingFile]]:
    entries = tuple(
        FileEntry(f"f{i}", size, "", chunk_bytes_for(size), f"d{i}") for i, size in enumerate(sizes)
    )
    files = {entry.digest: ArrivingFile(entry, Path(entry.path), lambda *_: Keepalive()) for entry in entries}
    for file in files.values():
        file.chunk_list = b""
    return Stripes(Manifest(1, "m:1", entries), files, count, allowance), list(files.values())


@pytest.mark.parametrize("seed", range(30))
def test_each_chunk_is_out_with_one_feed_at_a_time_and_none_is_missed(seed: int) -> None:
    rng = Random(seed)
    stripes, files = stripes_of(
        [rng.choice([0, 1, 65_537, rng.randrange(10**9)]) for _ in range(rng.randint(1, 4))],
        rng.randint(2, 9),
    )
    assert sum(stripes.lacking_bytes) == sum(file.entry.bytes for file in files)
    out: list[Piece] = []
    while any(stripes.lacking_bytes):
        number, helper = rng.sample(range(stripes.count), 2)
        if piece := stripes.claim(number) if rng.random() < 0.5 else stripes.claim_last(number, helper, 0):
            assert piece not in out and not piece.file.held[piece.chunk]
            out.append(piece)
        if out and (len(out) > 5 or not piece):
            piece = out.pop(rng.randrange(len(out)))
            stripes.give_back(piece) if rng.random() < 0.2 else stripes.hold(piece.file, piece.chunk)
    assert all(all(file.held) for file in files)


def test_a_helper_cannot_keep_the_last_chunk_from_its_own_feed() -> None:
    stripes, _ = stripes_of([10**6])
    last = stripes.claim_last(0, 1, 0)
    assert last is not None
    while stripes.claim(0):
        pass
    stripes.give_back(last)
    assert stripes.claim_last(0, 1, 0) is None
    assert stripes.claim(0) == last


@pytest.mark.parametrize("room", [3_000_000, 8_000_000, 90_000_000])
def test_a_head_start_is_shared_evenly_even_if_one_stripe_asks_first(room: int) -> None:
    stripes, _ = stripes_of([12_000_000] * 20, 4, Allowance(room))
    got = [sum(piece.size for piece in iter(lambda n=n: stripes.claim(n), None)) for n in range(4)]
    assert sum(got) <= room and min(got) > 0.75 * room / 4


@pytest.mark.parametrize(("page", "room"), [(4096, 30_000_000), (2**21, 16_000_000)])
def test_a_head_start_counts_the_huge_pages_that_its_writes_may_take(page: int, room: int) -> None:
    allowance = Allowance(room)
    allowance.page_bytes = page
    stripes, [file] = stripes_of([203_000_000 // 4], 3, allowance)
    taken, step = 0, file.entry.chunk_bytes
    for number in range(3):
        chunks = [piece.chunk for piece in iter(lambda n=number: stripes.claim(n), None)]
        start, end = chunks[0] * step, (chunks[-1] + 1) * step
        taken += end + -end % 2**21 - (start - start % page)
    assert room / 2 < taken <= room


def test_a_head_start_is_not_spent_while_its_pieces_are_on_their_way() -> None:
    stripes, _ = stripes_of([12_000_000], 2, allowance := Allowance(1_000_000))
    while stripes.claim(0, is_idle=False):
        pass
    assert allowance.spent_at == math.inf
    assert stripes.claim(0) is None and allowance.spent_at < math.inf


def test_no_chunk_of_another_stripe_is_asked_for_behind_one_that_the_source_may_lack() -> None:
    """Two machines that feed each other would each hold the chunk that the other waits for."""
    stripes, _ = stripes_of([10**6])
    requests, others = Requests(stripes, 0), Observed([StripeState(10**6)] * 2, [None, None])
    own, _ = requests.top_up(10**7, others, 0.0)
    assert {piece.stripe for piece in own} == {0}
    requests.settle([True] * len(own), 0.0)
    assert {piece.stripe for piece in requests.top_up(10**7, others, 0.0)[0]} == {1}

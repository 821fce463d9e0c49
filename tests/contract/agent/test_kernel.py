"""System calls made by hand."""

import os

import psutil

from weightline.agent import kernel


def test_trimming_gives_back_what_was_freed_below_a_block_in_use():
    blocks = [b"x" * size for size in [100_000] * 500]
    highest = max(blocks, key=id)
    blocks[:] = [highest]
    before = psutil.Process().memory_info().rss
    kernel.trim_heap()
    assert psutil.Process().memory_info().rss < before - 30e6


def test_caching_a_page_beyond_the_end_or_of_a_pipe_does_no_harm(tmp_path):
    (tmp_path / "short").write_bytes(b"x")
    with open(tmp_path / "short", "rb") as file:
        kernel.cache_huge_page(file.fileno(), 2**21)
        assert file.read() == b"x"
    out, into = os.pipe()
    with open(out, "rb") as reading, open(into, "wb", buffering=0) as writing:
        kernel.cache_huge_page(out, 0)
        writing.write(b"x")
        assert reading.read(1) == b"x"

"""A read of a slow disk shows progress often, so that nobody takes the disk for one that hangs."""

from types import SimpleNamespace

import pytest

from tests.support.origin.stand_in import noise
from weightline.agent.store import rereading
from weightline.common.chunks import digest_of, hash_chunks
from weightline.common.rate_limiter import RateLimiter
from weightline.records.manifests import FileEntry

MIB = 2**20


@pytest.mark.parametrize(
    ("span_s", "sizes"), [(30, [2 * MIB] * 3 + [5]), (0, [2 * MIB, 2 * MIB, 2 * MIB + 5])]
)
def test_spans_stay_small_while_they_are_slow(tmp_path, monkeypatch, span_s, sizes):
    (path := tmp_path / "w").write_bytes(content := noise(6 * MIB + 5))
    chunk_list, seen, hash_span = hash_chunks(content, MIB), [], rereading.hash_span
    monkeypatch.setattr(rereading, "THREADS", 1)
    monkeypatch.setattr(rereading, "time", SimpleNamespace(monotonic=lambda: span_s * len(seen)))
    monkeypatch.setattr(
        rereading, "hash_span", lambda span, buffer: seen.append(span) or hash_span(span, buffer)
    )
    entry = FileEntry("w", len(content), "", MIB, digest_of(chunk_list))
    reading = rereading.Pass(RateLimiter(None), from_disk=True)
    assert reading.chunk_lists([(str(path), entry)]) == {str(path): chunk_list}
    assert [stop - start for _, start, stop, *_ in seen] == sizes

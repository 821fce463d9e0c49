import time
from pathlib import Path

import pytest

from weightline.common.rate_limiter import RateLimiter


def test_an_idle_link_saves_up_only_20_ms() -> None:
    limiter = RateLimiter(1_000)
    before = time.monotonic()
    first, second = limiter.reserve(100_000), limiter.reserve(50_000)
    assert first >= before + 100 - 0.0201
    assert second - first == pytest.approx(50)


def test_limiters_on_one_slot_of_a_file_queue_together(tmp_path: Path) -> None:
    one, same, other = (RateLimiter.shared(1_000, str(tmp_path / "rack"), slot) for slot in (0, 0, 1))
    first = one.reserve(50_000)
    assert same.reserve(1_000) == pytest.approx(first + 1)
    assert other.reserve(1_000) < first


def test_no_rate_means_no_wait() -> None:
    assert RateLimiter(None).reserve(10**12) <= time.monotonic()

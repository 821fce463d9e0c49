"""Rates that Python and the native threads keep to together. caps.h has the same fields."""

from weightline.common.rate_limiter import RateLimiter
from weightline.transfer.native import Shared, fields, library, pointer


class Cap(Shared):
    """It takes the limiter over, and the caller keeps it."""

    _fields_ = fields("free_at", "per_s")

    def __init__(self, limiter: RateLimiter) -> None:
        super().__init__(pointer(limiter.free_at.cast("B")), limiter.bytes_per_s or 0)
        self._limiter = limiter

    def reserve(self, count: float) -> float:
        return float(library(keep_gil=True).cap_reserve(self.address, count))

"""How long a wait goes on while no controller serves."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from weightline.records.reasons import PASSING, WeightlineError

PATIENCE_S = 60.0


class Patience:
    """For a loop that polls."""

    def __init__(self) -> None:
        self._served_at = time.monotonic()

    @contextmanager
    def through_outages(self) -> Iterator[None]:
        """Leaves the block quietly at a passing error, unless nothing has been served for PATIENCE_S."""
        try:
            yield
        except WeightlineError as error:
            if error.reason.code not in PASSING or time.monotonic() - self._served_at >= PATIENCE_S:
                raise
        else:
            self._served_at = time.monotonic()

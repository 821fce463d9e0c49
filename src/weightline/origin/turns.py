"""Taking turns with other sites at proving that the origin has files."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from dataclasses import dataclass

from blake3 import blake3

from weightline.records.manifests import FileEntry
from weightline.records.proofs import Attempt, Turn

RENEW_S = 1.0
PATIENCE = (10.0, 100e6)
"""Another's read is awaited for so long, plus its time at this rate."""
PATIENCE_AHEAD = 10
"""Ahead of need it is so many times longer, since such a read gives way to fetches."""


@dataclass
class SharedProof:
    """One need for a proof. Another's read spares the caller the long read, but not its own last look."""

    files: Sequence[FileEntry]
    ask: Callable[[Attempt], Awaitable[Turn]]
    """It gives a plain Turn if nobody answers, and takes a moment before it says to wait."""
    tell: Callable[[Attempt], object]
    lost_among: Callable[[bool], Coroutine[None, None, tuple[str, ...]]]
    """Looks at the origin, and if told to reads it too."""
    counts_s: Callable[[], float]
    progress: Callable[[], int]
    on_waiting: Callable[[int], object]
    ahead: bool = False

    async def run(self) -> Turn:
        """Gives what is lost, or else for how long the proof counts."""
        name = blake3("".join(sorted({file.sha256 for file in self.files})).encode()).hexdigest(16)
        now = asyncio.get_running_loop().time
        began_at, patience_s = now(), PATIENCE[0] + sum(file.bytes for file in self.files) / PATIENCE[1]
        patience_s *= PATIENCE_AHEAD if self.ahead else 1
        while True:
            turn = await self.ask(Attempt(name, (asked_at := now()) - began_at, patience_s))
            if turn.counts_s is not None:
                if lost := await self.lost_among(False):
                    self.tell(Attempt(name, failed=True))
                    return Turn(lost=lost)
                return Turn(counts_s=max(0.0, turn.counts_s - (now() - asked_at)))
            if not turn.wait:
                return await self._read(name)
            self.on_waiting(turn.progress)

    async def _read(self, name: str) -> Turn:
        now = asyncio.get_running_loop().time
        began_at = now()
        reading, outcome = asyncio.create_task(self.lost_among(True)), Turn()
        try:
            while not (await asyncio.wait([reading], timeout=RENEW_S))[0]:
                self.tell(Attempt(name, progress=self.progress()))
            outcome = Turn(lost=lost) if (lost := reading.result()) else Turn(counts_s=self.counts_s())
            return outcome
        finally:
            reading.cancel()
            self.tell(
                Attempt(name, now() - began_at, counts_s=outcome.counts_s, failed=outcome.counts_s is None)
            )
            await asyncio.wait([reading])

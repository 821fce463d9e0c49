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


@dataclass
class SharedProof:
    """One need for a proof. The caller looks at the origin itself, and this spares it only the long read."""

    files: Sequence[FileEntry]
    ask: Callable[[Attempt], Awaitable[Turn]]
    """It gives a plain Turn if nobody answers, and takes a moment before it says to wait."""
    tell: Callable[[Attempt], object]
    read: Callable[[], Coroutine[None, None, Turn]]
    """Gives what is lost, or for how long the read counts."""
    read_bytes: Callable[[], int]
    on_waiting: Callable[[int], object]

    async def run(self) -> Turn:
        name = blake3("".join(sorted({file.sha256 for file in self.files})).encode()).hexdigest(16)
        now = asyncio.get_running_loop().time
        began_at, patience_s = now(), PATIENCE[0] + sum(file.bytes for file in self.files) / PATIENCE[1]
        while (asked_at := now()) < began_at + patience_s:
            turn = await self.ask(Attempt(name, asked_at - began_at))
            if turn.counts_s is not None:
                return Turn(counts_s=max(0.0, turn.counts_s - (now() - asked_at)))
            if not turn.wait:
                break
            self.on_waiting(turn.read_bytes)
        reading, outcome = asyncio.create_task(self.read()), Turn()
        try:
            while not (await asyncio.wait([reading], timeout=RENEW_S))[0]:
                self.tell(Attempt(name, read_bytes=self.read_bytes()))
            outcome = reading.result()
            return outcome
        finally:
            reading.cancel()
            self.tell(Attempt(name, counts_s=outcome.counts_s, failed=outcome.counts_s is None))
            await asyncio.wait([reading])

"""The delta codec of transfer/delta.c, one chunk at a time. The product calls it in batches."""

from weightline.common.chunks import Buffer
from weightline.transfer.native import Instructions, Room, fastest, library, pointer


class DeltaCodec:
    """For one thread. It suits BF16, F16 and FP8 numbers in any file, and loses nothing of other bytes."""

    def __init__(self, at_most: Instructions = Instructions.AVX512) -> None:
        self.instructions = min(at_most, fastest())
        self._scratch, self._record = Room(), Room()
        self._scratch.reserve(library().delta_scratch_bytes())

    def make(self, base: Buffer, target: Buffer) -> bytes:
        """The record that turns `base` into `target`, which is as long."""
        size = _common_size(base, target)
        record = self._record.reserve(library(keep_gil=True).delta_room(size))
        length = library().delta_make(
            self.instructions, self._scratch.address, pointer(base), pointer(target), size, pointer(record)
        )
        return bytes(record[:length])

    def apply(self, base: Buffer, record: Buffer, into: memoryview) -> None:
        """Fills `into`, which may be `base`, or raises ValueError. Only a hash shows that it is right."""
        size, scratch = _common_size(base, into), self._scratch.address
        if library().delta_apply(
            self.instructions, scratch, pointer(base), pointer(record), len(record), pointer(into), size
        ):
            raise ValueError("the delta's record is malformed")


def _common_size(base: Buffer, target: Buffer) -> int:
    if len(base) != len(target):
        raise ValueError(f"a chunk of {len(target)} bytes cannot have a base of {len(base)}")
    return len(base)

"""The codec for floating-point weights. codec.c has the format."""

from collections.abc import Sequence

from weightline.common.chunks import Buffer
from weightline.transfer.native import Instructions, Job, fastest, run_each

LEAST_GAIN = 0.02
"""A chunk that shrinks by less travels plain, which spares every receiver a pass over it."""


class FloatCodec:
    """A `packing.Codec` that finds BF16, F16, F32 and FP8 numbers in any file, and codes their exponents."""

    name = "exponent-tiers-1"

    def __init__(self, at_most: Instructions = Instructions.AVX512) -> None:
        self.instructions = min(at_most, fastest())

    def pack(self, chunks: Sequence[Buffer], into: memoryview) -> list[int]:
        if len(into) < sum(map(len, chunks)):
            raise ValueError("there must be room for the plain bytes")
        jobs = [(chunk, into[: int(len(chunk) * (1 - LEAST_GAIN))]) for chunk in chunks]
        return run_each("codec_pack", self.instructions, jobs, abut=True)

    def unpack(self, jobs: Sequence[Job]) -> None:
        if any(run_each("codec_unpack", self.instructions, jobs)):
            raise ValueError("its lengths do not add up")

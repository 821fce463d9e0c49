"""The codec for floating-point weights. codec.c has the format."""

from enum import IntEnum

from weightline.common.chunks import Buffer
from weightline.transfer.native import library, pointer

LEAST_GAIN = 0.02
"""A chunk that shrinks by less travels plain, which spares every receiver a pass over it."""


class Instructions(IntEnum):
    PORTABLE = 0
    AVX2 = 1
    AVX512 = 2


class FloatCodec:
    """A `packing.Codec` that finds BF16, F16, F32 and FP8 numbers in any file, and codes their exponents."""

    name = "exponent-tiers-1"

    def __init__(self, at_most: Instructions = Instructions.AVX512) -> None:
        self._native = library()
        self.instructions = Instructions(min(at_most, self._native.codec_fastest()))

    def pack(self, plain: Buffer, into: memoryview) -> int:
        room = min(len(into), int(len(plain) * (1 - LEAST_GAIN)))
        return int(
            self._native.codec_pack(self.instructions, pointer(plain), len(plain), pointer(into), room)
        )

    def unpack(self, packed: Buffer, into: memoryview) -> None:
        if self._native.codec_unpack(
            self.instructions, pointer(packed), len(packed), pointer(into), len(into)
        ):
            raise ValueError("its lengths do not add up")

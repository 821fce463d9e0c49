"""The codec for floating-point weights. codec.c has the format, and encodings.c calls it for transfers."""

from weightline.common.chunks import Buffer
from weightline.transfer.frames import EXPONENT_TIERS
from weightline.transfer.native import Instructions, fastest, library, pointer


class FloatCodec:
    """Finds BF16, F16, F32 and FP8 numbers in any file, and codes their exponents."""

    name = EXPONENT_TIERS
    """A sender packs only for a receiver whose codec has the same name."""

    def __init__(self, at_most: Instructions = Instructions.AVX512) -> None:
        self.instructions = min(at_most, fastest())

    def pack(self, chunk: Buffer, into: memoryview) -> int:
        """The packed length, or 0 if the chunk gains nothing or would not fit."""
        return int(
            library().codec_pack(self.instructions, pointer(chunk), len(chunk), pointer(into), len(into))
        )

    def unpack(self, packed: Buffer, into: memoryview) -> None:
        """Fills `into` exactly, or raises ValueError. Only the chunk's hash shows that it is right."""
        if library().codec_unpack(self.instructions, pointer(packed), len(packed), pointer(into), len(into)):
            raise ValueError("its lengths do not add up")

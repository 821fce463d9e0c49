"""The codec for floating-point weights. codec.c has the format, and chunks.c calls it for transfers."""

from weightline.common.chunks import Buffer
from weightline.transfer.native import Instructions, fastest, library, pointer

PATIENCE_CHUNKS = 8
"""After so many of a file's chunks in a row have not shrunk, only one run in SAMPLE_RUNS is tried."""
SAMPLE_RUNS = 8


class FloatCodec:
    """Finds BF16, F16, F32 and FP8 numbers in any file, and codes their exponents."""

    name = "exponent-tiers-1"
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


class Sampler:
    """Says which of one connection's runs to try packing, so that files that do not shrink cost little."""

    def __init__(self) -> None:
        self.share = 1.0
        """The share of its plain size that the last sampled run took once packed."""
        self._digest = ""
        self._misses = self._runs = 0

    def is_worth_trying(self, digest: str) -> bool:
        if digest != self._digest:
            self._digest, self._misses = digest, 0
        self._runs += 1
        return self._misses < PATIENCE_CHUNKS or not self._runs % SAMPLE_RUNS

    def tried(self, chunks: int, share: float) -> None:
        self.share = share
        self._misses = 0 if share < 1 else self._misses + chunks

"""Synthetic weights whose values spread as a trained model's do, so that they pack about as well."""

import numpy as np

from weightline.lab.workloads.model import Values

_ROW = 1024
_ROW_SCALE_SPREAD = 0.3
"""Rows differ in scale. With this much, BF16 packs to 0.67, as published models do (journal/codec.md)."""
_WIDTHS = {"bf16": 2, "f16": 2, "f32": 4, "fp8": 1}


def weights(values: Values, size: int, seed: int) -> bytes:
    return convert(_numbers(np.random.default_rng(seed), values, size), values)[:size]


def trained(values: Values, size: int, seed: int, drift: float) -> bytes:
    """The same weights, each moved by about `drift` before it is rounded. So small ones change most."""
    numbers = _numbers(rng := np.random.default_rng(seed), values, size)
    return convert(numbers + drift * rng.standard_normal(len(numbers), np.float32), values)[:size]


def _numbers(rng: np.random.Generator, values: Values, size: int) -> np.ndarray:
    rows = size // (_WIDTHS[values] * _ROW) + 1
    numbers = rng.standard_normal((rows, _ROW), np.float32)
    numbers *= rng.lognormal(np.log(0.02), _ROW_SCALE_SPREAD, (rows, 1)).astype(np.float32)
    return numbers.ravel()


def with_changes(data: bytes, share: float, seed: int) -> bytes:
    """Gives that share of its 16-bit values another low byte, as a step of training does."""
    rng, changed = np.random.default_rng(seed), np.frombuffer(data, np.uint8).copy()
    count = len(data) // 2
    places = rng.choice(count, int(share * count + rng.random()), replace=False)
    changed[2 * places] ^= rng.integers(1, 256, len(places), np.uint8)
    return changed.tobytes()


def convert(numbers: np.ndarray, values: Values) -> bytes:
    """32-bit floats in another type. FP8 is E4M3, scaled so that the largest number just fits."""
    if values == "f32":
        return numbers.tobytes()
    if values == "f16":
        return numbers.astype(np.float16).tobytes()
    if values == "bf16":
        return ((numbers.view(np.uint32) + 0x8000) >> 16).astype(np.uint16).tobytes()
    # The last factor moves the exponent's bias from 127 to 7.
    bits = (numbers * np.float32(448 / np.abs(numbers).max()) * np.float32(2.0**-120)).view(np.uint32)
    return bytes(((bits >> 24 & 0x80) | ((bits + 0x80000) >> 20 & 0x7F)).astype(np.uint8))

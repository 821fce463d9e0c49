"""Sizes and rates as people write them."""

import re

from weightline.records.reasons import Code, WeightlineError

_QUANTITY = re.compile(
    r"(\d+(?:\.\d*)?(?:e\+?\d{1,2})?|\.\d+)\s*(?:([kmgtp])(i?))?(b|bytes?|bits?)?(/s)?", re.I
)


def parse_bytes(text: str | int | float) -> int:
    """Reads `4GB`, `128MiB`, `125MB/s`, `100Gbit/s`, `100Gbps` or a plain number of bytes."""
    plain = str(text).strip().replace("_", "").replace("Bps", "B/s").replace("bps", "bit/s")
    match = _QUANTITY.fullmatch(plain)
    if match is None:
        raise WeightlineError(
            Code.BAD_REQUEST, f"{text!r} is not a size or rate; write it like 4GB, 128MiB or 125MB/s"
        )
    number, prefix, binary, unit, per_second = match.groups()
    if unit == "b" and per_second and prefix and prefix.isupper():
        raise WeightlineError(Code.BAD_REQUEST, f"{text!r} is ambiguous; write {prefix}B/s or {prefix}bit/s")
    scale = (1024 if binary else 1000) ** ("kmgtp".index(prefix.lower()) + 1) if prefix else 1
    return round(float(number) * scale / (8 if unit and unit.lower().startswith("bit") else 1))


def format_bytes(count: float) -> str:
    for unit in ("B", "kB", "MB", "GB", "TB"):
        if abs(count) < 999.5:
            return f"{count:.3g} {unit}"
        count /= 1000
    return f"{count:.3g} PB"

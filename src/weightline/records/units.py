"""Sizes, rates and durations as people write them. Options and files are all read through this."""

import re
from math import isfinite

from weightline.records.reasons import Code, WeightlineError

Typed = str | int | float

_QUANTITY = re.compile(
    r"(?P<number>\d+(?:\.\d*)?(?:e\+?\d{1,2})?|\.\d+)\s*(?:(?P<prefix>[kmgtp])(?P<binary>i?))?"
    r"(?P<unit>b|bytes?|bits?)?(?P<per_second>/s(?:ec)?)?",
    re.IGNORECASE,
)
_DURATION = re.compile(r"(\d+(?:\.\d+)?)\s*(ms|s|m|min|h|d)?")
_SECONDS_IN = {"ms": 0.001, "m": 60, "min": 60, "h": 3600, "d": 86_400}
_SMALLEST_DISK = 100_000
_LOWEST_RATE = 1_000


def parse_bytes(text: Typed) -> int:
    """Reads a size: `4GB`, `128MiB`, `160Mi` or a whole number of bytes."""
    quantity = _match(text)
    if quantity["per_second"]:
        raise _refusal(text, "is a rate; write a size, like 4GB")
    if not quantity["prefix"] and not float(quantity["number"]).is_integer():
        raise _refusal(text, f"is not a whole number of bytes; add a unit, as in {quantity['number']}GB")
    return _bytes_in(quantity)


def parse_disk(text: Typed) -> int:
    """Reads a disk's size. One of a few bytes was meant in some other unit."""
    if (count := parse_bytes(text)) < _SMALLEST_DISK:
        raise _refusal(text, f"is only {format_bytes(count)}; add a unit, as in 3.5TB")
    return count


def parse_rate(text: Typed) -> int:
    """Reads bytes a second: `125MB/s`, `100Gbit/s`, `100Gbps` or a plain number.

    Networks are sold in bits and disks in bytes, so `100G` and `100Gb` are refused as ambiguous.
    """
    quantity = _match(text)
    number, prefix, binary, unit, _ = quantity.groups()
    if unit == "b" or (prefix and not binary and not unit):
        stem = f"{number}{(prefix or '').upper()}{(binary or '').lower()}"
        raise _refusal(text, f"is ambiguous; write {stem}bit/s or {stem}B/s")
    if (count := _bytes_in(quantity)) < _LOWEST_RATE:
        raise _refusal(text, f"is only {format_bytes(count)}/s; add a unit, as in 100Gbit/s")
    return count


def parse_setting(key: str, text: Typed) -> int:
    """Reads a size or a rate, whichever a setting of that name holds."""
    if key.endswith("_per_s"):
        return parse_rate(text)
    return parse_disk(text) if key.endswith("disk_bytes") else parse_bytes(text)


def parse_seconds(text: Typed) -> float:
    """Reads a duration: `90s`, `15m`, `1h`, `7d` or a number of seconds."""
    match = _DURATION.fullmatch(str(text).strip())
    if match and isfinite(seconds := float(match[1]) * _SECONDS_IN.get(match[2], 1)):
        return seconds
    raise _refusal(text, 'is not a duration; give seconds, or write it like "90s", "15m" or "1h"')


def format_bytes(count: float) -> str:
    for unit in ("B", "kB", "MB", "GB", "TB"):
        if abs(count) < 999.5:
            return f"{count:.3g} {unit}"
        count /= 1000
    return f"{count:.3g} PB"


def _match(text: Typed) -> re.Match[str]:
    plain = str(text).strip().replace("_", "").replace("Bps", "B/s").replace("bps", "bit/s")
    if match := _QUANTITY.fullmatch(plain):
        return match
    raise _refusal(text, "is not a size or rate; write it like 4GB, 128MiB or 125MB/s")


def _bytes_in(quantity: re.Match[str]) -> int:
    number, prefix, binary, unit, _ = quantity.groups()
    scale = (1024 if binary else 1000) ** ("kmgtp".index(prefix.lower()) + 1) if prefix else 1
    return round(float(number) * scale / (8 if unit and unit.lower().startswith("bit") else 1))


def _refusal(text: Typed, problem: str) -> WeightlineError:
    return WeightlineError(Code.BAD_REQUEST, f"{text!r} {problem}")

"""Reading the logs that a trial's nodes wrote."""

import re
from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime
from typing import Any

import msgspec

from weightline.lab.workloads.summary import percentile

Line = dict[str, Any]


def entries(text: str) -> list[Line]:
    """A node's lines get `at`, their Unix time."""
    found = [msgspec.json.decode(line) for line in text.splitlines() if line[:1] == "{" and line[-1:] == "}"]
    for line in found:
        if "time" in line:
            line["at"] = datetime.fromisoformat(line["time"]).timestamp()
    return found


def spread(values: Iterable[float], digits: int = 3) -> str:
    shares, values = {"least": 0.0, "median": 0.5, "p90": 0.9, "p99": 0.99, "most": 1.0}, list(values)
    return ", ".join(f"{name} {percentile(values, s):.{digits}f}" for name, s in shares.items() if values)


def generalised(message: str) -> str:
    return re.sub(r"\S*\d\S*", "N", message)[:170]


def is_complaint(line: Line) -> bool:
    return line["level"] != "info" or line["message"].startswith(("leaving", "cannot"))


def flowing_s(fetched: Line) -> float:
    """How long before the fetch's end the stripe that began last had its first chunk."""
    firsts = defaultdict[int, float](float)
    for stripe, _, _, first_ago_s, _ in fetched["sources"]:
        firsts[stripe] = max(firsts[stripe], first_ago_s)
    return min(firsts.values())

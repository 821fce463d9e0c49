"""What a site has received from each other site and the origin, and sent to them, by its agents' reports."""

import math
from dataclasses import dataclass

from weightline.records.crossings import Flow
from weightline.records.reports import Report

RATE_SPAN_S = 2.0


@dataclass
class Total:
    bytes: int = 0
    _recent_bytes: float = 0.0
    _at: float = -math.inf

    def add(self, count: int, now: float) -> None:
        self.bytes += count
        self._recent_bytes, self._at = self.bytes_per_s(now) * RATE_SPAN_S + count, now

    def bytes_per_s(self, now: float) -> float:
        return self._recent_bytes * math.exp(min(self._at - now, 0) / RATE_SPAN_S) / RATE_SPAN_S


class Flows:
    """Each controller adds up for itself. One that restarts begins from the running agents' counts."""

    def __init__(self) -> None:
        self.received: dict[str, Total] = {}
        self.sent: dict[str, Total] = {}

    @property
    def received_bytes(self) -> int:
        return sum(total.bytes for total in self.received.values())

    @property
    def sent_bytes(self) -> int:
        return sum(total.bytes for total in self.sent.values())

    def hear(self, last: Report | None, report: Report, now: float) -> None:
        earlier = last.flows if last and last.incarnation == report.incarnation else ()
        if earlier == report.flows:
            return
        counted = {flow.site: flow for flow in earlier}
        for flow in report.flows:
            old = counted.get(flow.site, Flow(flow.site))
            for totals, count in (
                (self.received, flow.received_bytes - old.received_bytes),
                (self.sent, flow.sent_bytes - old.sent_bytes),
            ):
                if count > 0 and last:
                    totals.setdefault(flow.site, Total()).add(count, now)
                elif count > 0:
                    totals.setdefault(flow.site, Total()).bytes += count

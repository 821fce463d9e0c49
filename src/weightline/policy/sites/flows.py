"""What a site has received from each other site and the origin, and sent to them, by its agents' reports."""

from collections import Counter

from weightline.records.reports import Report


class Flows:
    """Each controller adds up for itself. One that restarts begins from the running agents' counts."""

    def __init__(self) -> None:
        self.received = Counter[str]()
        self.sent = Counter[str]()

    def hear(self, last: Report | None, report: Report) -> None:
        counted = last.flows if last and last.incarnation == report.incarnation else ()
        if counted != report.flows:
            for sign, flows in ((-1, counted), (1, report.flows)):
                for flow in flows:
                    self.received[flow.site] += sign * flow.received_bytes
                    self.sent[flow.site] += sign * flow.sent_bytes

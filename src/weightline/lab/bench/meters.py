"""Counting the bytes that machines fetch and the origin sends."""

import ssl
import threading
from collections.abc import Iterable
from contextlib import suppress
from http.client import HTTPException
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

from prometheus_client.parser import text_string_to_metric_families

from weightline.client import Client, ClusterFile, WeightlineError
from weightline.records.views import MachineState, MachineView

_ORIGIN_COUNTER = "weightline_origin_sent_bytes_total"


class Meters:
    """Totals of the nodes' byte counters.

    Each begins again with its process, so the steps between readings are added up.
    """

    def __init__(self, client: Client, cluster: ClusterFile) -> None:
        self.fetched_bytes = 0
        self.wire_bytes = 0
        self.origin_bytes = 0
        """Stays 0 if the origin is real object storage."""
        self._client = client
        self._cluster = cluster
        tls = HTTPSHandler(context=ssl.create_default_context(cafile=cluster.ca_file))
        self._opener = build_opener(ProxyHandler({}), tls)
        self._last: dict[tuple[str, str], int] = {}
        self._restarting: set[tuple[str, str]] = set()
        self._lock = threading.Lock()

    def read(self) -> list[MachineView]:
        """Returns the machines, or none while there is no catalog."""
        self.read_origin()
        machines = []
        with suppress(WeightlineError):
            machines = list(self._client.machines())
        with self._lock:
            for machine in machines:
                if machine.state is not MachineState.SILENT:
                    self.fetched_bytes += self._step(machine.name, machine.fetched_bytes)
                    self.wire_bytes += self._step(machine.name, machine.wire_bytes, "wire")
        return machines

    def read_origin(self) -> None:
        origin = self._cluster.origin or ""
        if not origin.startswith("http"):
            return
        token = self._cluster.origin_token or self._cluster.token
        request = Request(f"{origin.rstrip('/')}/metrics", headers={"Authorization": f"Bearer {token}"})
        with suppress(OSError, HTTPException), self._opener.open(request, timeout=1) as reply:
            families = text_string_to_metric_families(reply.read().decode())
            sent = sum(s.value for family in families for s in family.samples if s.name == _ORIGIN_COUNTER)
            with self._lock:
                self.origin_bytes += self._step("origin", round(sent))

    def begin(self) -> None:
        self.read()
        self.fetched_bytes = self.wire_bytes = self.origin_bytes = 0

    def expect_restart(self, names: Iterable[str]) -> None:
        with self._lock:
            self._restarting.update((name, kind) for name in names for kind in ("plain", "wire"))

    def _step(self, name: str, reading: int, kind: str = "plain") -> int:
        counter = name, kind
        last = self._last.get(counter, 0)
        if reading < last:
            # Otherwise it is an older reading, from a controller that is a moment behind.
            if counter not in self._restarting:
                return 0
            self._restarting.remove(counter)
            last = 0
        self._last[counter] = reading
        return reading - last

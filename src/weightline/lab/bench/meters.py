"""Counting the bytes that machines fetch and read, and that the origin sends."""

import re
import ssl
import threading
import time
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

from prometheus_client.parser import text_string_to_metric_families

from weightline.client import Client, ClusterFile, WeightlineError
from weightline.records.views import MachineState, MachineView

_ORIGIN_COUNTER = "weightline_origin_sent_bytes_total"
_READ_BYTES = re.compile(r"^weightline_agent_reread_bytes_total (\S+)", re.MULTILINE)
_READING = re.compile(r'^weightline_agent_copy_work\{\w+="verifying"\} [1-9]', re.MULTILINE)


class Meters:
    """Totals of the nodes' byte counters.

    Each begins again with its process, so the steps between readings are added up.
    """

    def __init__(self, client: Client, cluster: ClusterFile, of_origin: bool = True) -> None:
        """Of the sites that share an origin, only one counts what it sends."""
        self.fetched_bytes = 0
        self.wire_bytes = 0
        self.origin_bytes = 0
        """Stays 0 if the origin is real object storage."""
        self._client = client
        self._cluster = cluster
        self._origin = (cluster.origin or "") if of_origin else ""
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
        origin = self._origin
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


class DiskReads:
    """What the agents of a local cluster have read back from their disks, to check it."""

    def __init__(self, urls: Mapping[str, str]) -> None:
        """`urls` are by machine."""
        self.read_bytes = 0
        self._urls = urls
        self._opener = build_opener(ProxyHandler({}))
        self._last: dict[str, int] = {}
        self._lock = threading.Lock()

    def begin(self) -> None:
        self._read(self._urls)
        self.read_bytes = 0

    def expect_restart(self, names: Iterable[str]) -> None:
        """Takes their last counts, in the background, since a paused agent must not put off its death."""
        agents = [name for name in names if name in self._urls]
        reading = threading.Thread(target=self._read, args=(agents,), daemon=True)
        reading.start()
        reading.join(0.2)
        with self._lock:
            self._last |= dict.fromkeys(agents, 0)

    def finish(self, patience_s: float) -> None:
        """An agent counts a read when it ends, so this waits a while for those that are under way."""
        deadline, busy = time.monotonic() + patience_s, list(self._urls)
        while (busy := self._read(busy)) and time.monotonic() < deadline:
            time.sleep(0.2)

    def _read(self, names: Iterable[str]) -> list[str]:
        """Returns those that are reading now."""
        names = list(names)
        with ThreadPoolExecutor(4) as pool:
            return [name for name, busy in zip(names, pool.map(self._read_one, names), strict=True) if busy]

    def _read_one(self, name: str) -> bool:
        try:
            with self._opener.open(f"{self._urls[name]}/metrics", timeout=1) as reply:
                text = reply.read().decode()
        except (OSError, HTTPException):
            return False
        count = round(sum(map(float, _READ_BYTES.findall(text))))
        with self._lock:
            self.read_bytes += max(0, count - self._last.get(name, 0))
            self._last[name] = count
        return bool(_READING.search(text))

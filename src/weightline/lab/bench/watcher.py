"""Looks at the cluster throughout a run, and feeds the checks."""

import itertools
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

from weightline.client import Client, WeightlineError
from weightline.lab.bench.checks import Checks
from weightline.lab.bench.meters import Meters
from weightline.lab.disks import used_bytes
from weightline.records.views import MachineState

_POLL_S = 1.0
_DISKS_A_POLL = 50


class Watcher:
    """Follows the event stream and polls the cluster during a run."""

    def __init__(
        self, client: Client, checks: Checks, meters: Meters, disks: Mapping[str, Path], sites: int = 1
    ) -> None:
        """`disks` are the machines' folders, if they are on this machine. Each site has its own watcher."""
        self._disks_a_poll = min(len(disks), max(1, _DISKS_A_POLL // sites))
        self._client = client
        self._checks = checks
        self._meters = meters
        self._disks = disks
        self._turns = itertools.cycle(disks)
        self._caps: dict[str, int] = {}
        self._over = threading.Event()
        self._failure: BaseException | None = None

    @contextmanager
    def watching(self) -> Iterator[None]:
        self._stream = self._client.events()
        for work in (self._listen, self._poll):
            threading.Thread(target=self._repeat, args=(work,), daemon=True).start()
        try:
            yield
        finally:
            self._over.set()
            self._stream.close()
        # A run that nobody watched must not pass for one without violations.
        if self._failure:
            raise self._failure
        for machine in self._disks:
            self._measure_disk(machine)

    def _repeat(self, work: Callable[[], None]) -> None:
        try:
            while not self._over.is_set():
                work()
                self._over.wait(_POLL_S)
        except BaseException as error:
            self._failure = error

    def _listen(self) -> None:
        try:
            for start in self._stream:
                self._checks.see_event(start)
        except WeightlineError:
            self._checks.missed_events()
        while not self._over.is_set():
            try:
                self._stream = self._client.events()
                return
            except WeightlineError:
                self._over.wait(_POLL_S)

    def _poll(self) -> None:
        machines = self._meters.read()
        for machine in machines:
            self._caps[machine.name] = machine.disk_bytes
            self._checks.see_disk(machine.name, machine.used_bytes, machine.disk_bytes)
        for name in itertools.islice(self._turns, self._disks_a_poll):
            self._measure_disk(name)
        known, asked_s = self._checks.live(), time.monotonic()
        try:
            starts = list(self._client.starts(state="queued,placed"))
            self._checks.see_list(known, starts, asked_s, time.monotonic())
            ready = {m.name for m in machines if m.state is MachineState.READY}
            copies = list(self._client.copies())
            # After an outage the stream can lag by more than a poll, so the catalog says what still runs.
            known |= {start.id: start for start in self._client.lookup(self._checks.seemed_unpinned)}
            self._checks.see_copies(known, copies, ready)
        except WeightlineError:
            self._checks.missed_list()

    def _measure_disk(self, machine: str) -> None:
        # A walk is no snapshot: it can count an evicted file and the one that took its place.
        cap = self._caps.get(machine)
        if cap is not None and used_bytes(self._disks[machine]) > cap:
            self._checks.see_disk(machine, min(used_bytes(self._disks[machine]) for _ in range(2)), cap)

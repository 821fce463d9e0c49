"""Finds broken promises in what a client sees. It does no I/O."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from weightline.lab.bench.replicas import PlayedReplica
from weightline.lab.workloads.model import Model, PublishEvent, StartEvent, Workload
from weightline.records.reasons import Code
from weightline.records.starts import ENDED_STATES, State
from weightline.records.views import CopyView, StartView

SILENCE_S = 10.0
_LIMITER_SLACK_S = 0.02
_LEAST_PACKED = 0.65
"""The least that packing can leave of synthetic weights. BF16 packs best, to 0.67."""
_RANKS = {state: min(rank, 4) for rank, state in enumerate(State)}
_ON_GPUS = (State.PLACED, State.RUNNING, State.STOPPING)


class Checks:
    """Takes a run's events, lists and disk sizes, and collects the promises that they break."""

    def __init__(self, site: str = "") -> None:
        self._site = site
        self.violations: dict[tuple[str, str], str] = {}
        """By kind and subject, so that one lasting violation counts once."""
        self._latest: dict[str, StartView] = {}
        self._live: dict[str, StartView] = {}
        self._gpus: dict[tuple[str | None, int], str] = {}
        self._unchanged: dict[str, tuple[object, float]] = {}
        self.seemed_unpinned: set[str] = set()

    def live(self) -> dict[str, StartView]:
        return dict(self._live)

    def see_event(self, start: StartView) -> None:
        """Takes every change, in the order of the event stream."""
        if earlier := self._latest.get(start.id):
            self._check_order(earlier, start)
        self._latest[start.id] = start
        if start.state in ENDED_STATES:
            self._live.pop(start.id, None)
        else:
            self._live[start.id] = start
        # Another site's starts are heard of in any order, and that site's own checks cover its GPUs.
        if start.state in (State.PLACED, State.RUNNING) and self._site in ("", start.site or self._site):
            for gpu in start.gpus:
                other = self._live.get(self._gpus.get((start.machine, gpu), ""))
                if other and other.id != start.id and other.state in _ON_GPUS:
                    self._add("gpu_used_twice", start.id, f"GPU {gpu} of {start.machine} is {other.id}'s")
                self._gpus[start.machine, gpu] = start.id
        if start.reason and start.reason.code is Code.SERVER_EXITED:
            self._add("server_failed", start.id, start.reason.message)

    def missed_events(self) -> None:
        self._live.clear()

    def see_list(
        self, known: Mapping[str, StartView], starts: Iterable[StartView], asked_s: float, answered_s: float
    ) -> None:
        """`known` is what `live` gave before the list was asked for."""
        unchanged: dict[str, tuple[object, float]] = {}
        for start in starts:
            if start.id in known:
                self._check_order(known[start.id], start)
            if start.state is State.QUEUED and start.reason is None:
                sign = (start.machine, start.progress and (start.progress.phase, start.progress.done_bytes))
                last_sign, since_s = self._unchanged.get(start.id, (None, answered_s))
                unchanged[start.id] = (sign, since_s if sign == last_sign else answered_s)
                if asked_s - unchanged[start.id][1] > SILENCE_S:
                    self._add("silent_start", start.id, f"no progress and no reason on {start.machine}")
        self._unchanged = unchanged

    def missed_list(self) -> None:
        self._unchanged = {}

    def see_copies(
        self, known: Mapping[str, StartView], copies: Iterable[CopyView], ready: Collection[str]
    ) -> None:
        """Checks that running starts have pins.

        A server's end shows in its pins a moment before it shows in its start, so only a second sighting
        counts.
        """
        pins = {(pin, copy.machine, copy.version) for copy in copies for pin in copy.pins}
        unpinned = {
            start.id
            for start in known.values()
            if start.state is State.RUNNING
            and start.machine in ready
            and (start.id, start.machine, start.version) not in pins
            and self._latest[start.id].state is State.RUNNING
        }
        for start_id in unpinned & self.seemed_unpinned:
            self._add("running_unpinned", start_id, f"{known[start_id].machine} lists no pin for it")
        self.seemed_unpinned = unpinned

    def see_disk(self, machine: str, used_bytes: int, cap_bytes: int) -> None:
        if used_bytes > cap_bytes:
            self._add("disk_over_cap", machine, f"holds {used_bytes:,} bytes of {cap_bytes:,}")

    def see_waits(
        self, workload: Workload, replicas: Iterable[PlayedReplica], copyable_from_s: Mapping[str, float]
    ) -> None:
        """Checks that no copy arrived faster than its links allow, which only a broken benchmark can show."""
        users = Counter(file for model in workload.models for file in model.distinct_files())
        own_bytes = {
            model.version: max(
                sum(size for file, size in _least_wire_bytes(part).items() if users[file] == 1)
                for part in model.of_members()
            )
            for model in workload.models
        }
        own_bytes |= {e.saved_as: 0 for e in workload.events if isinstance(e, PublishEvent) and e.name}
        for replica in replicas:
            if replica.settled and replica.ready_s is not None and isinstance(replica.event, StartEvent):
                took_s = replica.ready_s - copyable_from_s[replica.event.version]
                least_s = own_bytes[replica.event.version] / workload.fleet.path_bytes_per_s(
                    replica.settled.site
                    if replica.event.anywhere and workload.fleet.sites
                    else replica.event.site
                )
                if took_s < least_s - _LIMITER_SLACK_S:
                    self._add("beat_the_floor", replica.settled.id, f"{took_s:.3f} s, not {least_s:.3f} s")

    def _check_order(self, earlier: StartView, later: StartView) -> None:
        went_back = _RANKS[later.state] < _RANKS[earlier.state] or later.attempt < earlier.attempt
        ended_twice = earlier.state in ENDED_STATES and later.state is not earlier.state
        moved_late = earlier.state in _ON_GPUS and later.machine != earlier.machine
        if went_back or ended_twice or moved_late:
            forms = (f"{s.state} on {s.machine} (attempt {s.attempt})" for s in (earlier, later))
            self._add("went_backwards", later.id, ", then ".join(forms))

    def _add(self, kind: str, subject: str, detail: str) -> None:
        self.violations.setdefault((kind, subject), detail)


def _least_wire_bytes(model: Model) -> dict[tuple[int, int], float]:
    """The fewest bytes in which each distinct file can travel. One with a base could be a delta."""
    return {
        (file.content, file.bytes): file.bytes * (1 if file.values == "random" else _LEAST_PACKED)
        for file in model.files
        if file.base is None
    }

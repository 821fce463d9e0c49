"""Everything that the web console shows, in one call."""

import heapq
from collections import defaultdict
from dataclasses import dataclass, field

from weightline.controller.api.context import Api
from weightline.controller.api.fleet import get_cluster
from weightline.controller.api.routes import Lane, Routes
from weightline.records.reasons import Reason
from weightline.records.reports import Phase
from weightline.records.starts import Start, State
from weightline.records.views import Body, ClusterView, DeploymentView, MachineState, StartView, View

MAX_ROWS = 100
BURST_S = 120.0
"""A running replica counts towards a burst if it was asked for at most this long before one that waits."""

routes = Routes()


class SnapshotQuery(Body):
    version: str | None = None
    machine: str | None = None
    filter: str = ""


class WorkRow(View, array_like=True):
    version: str
    phase: Phase
    done_bytes: int
    total_bytes: int
    bytes_per_s: int
    sources: tuple[str, ...]


class MachineRow(View, array_like=True):
    name: str
    rack: str
    state: MachineState
    gpus: int
    free_gpus: int
    disk_bytes: int
    used_bytes: int
    copies: int
    running: int
    waiting: int
    work: list[WorkRow]


class VersionRow(View):
    version: str
    bytes: int
    copies: int
    running: int
    note: str | None


class BurstRow(View):
    """`progress` sums the fetched share of the replicas that are not yet ready."""

    version: str
    replicas: int
    ready: int
    progress: float
    age_s: float
    reason: Reason | None


class VersionFocus(View):
    version: str
    holders: list[str]
    serving: list[str]
    waiting: list[str]


class MachineDetail(View):
    name: str
    labels: dict[str, str]
    starts: list[StartView]
    versions: list[str]


class Snapshot(View):
    cluster: ClusterView
    machine_fields: tuple[str, ...]
    work_fields: tuple[str, ...]
    machines: list[MachineRow]
    bursts: list[BurstRow]
    deployments: list[DeploymentView]
    versions: list[VersionRow]
    matching_versions: int
    focus: VersionFocus | None
    detail: MachineDetail | None


@dataclass
class _Activity:
    """One version's live starts, and how many machines are fetching it."""

    running: list[Start] = field(default_factory=list)
    waiting: list[Start] = field(default_factory=list)
    progress: float = 0.0
    reason: Reason | None = None
    fetching: int = 0


@routes("GET /v1/console", "read", Lane.LIST)
async def read_snapshot(api: Api, query: SnapshotQuery) -> Snapshot:
    """What the web console draws. Its shape may change in any release."""
    cluster = await get_cluster(api)
    state, survey = api.state, _Survey(api)
    machines = await api.pacer.collect(map(survey.machine, list(state.machines)))
    await api.pacer.collect(map(survey.count, list(state.starts.values())))
    sought = query.filter.strip().lower()
    ranks = await api.pacer.collect(
        survey.rank(name) for name in list(state.versions) if sought in name.lower()
    )
    deployments = await api.pacer.collect(map(api.render.deployment, list(state.deployments.values())))
    busy = [name for name, activity in survey.activity.items() if activity.waiting or activity.fetching]
    bursts = await api.pacer.collect(map(survey.burst, busy))
    return Snapshot(
        cluster=cluster,
        machine_fields=MachineRow.__struct_fields__,
        work_fields=WorkRow.__struct_fields__,
        machines=machines,
        bursts=heapq.nsmallest(MAX_ROWS, bursts, key=lambda burst: (-burst.replicas, burst.version)),
        deployments=heapq.nsmallest(
            MAX_ROWS, deployments, key=lambda d: (d.up_to_date == d.replicas, d.name)
        ),
        versions=[row for *_, name in heapq.nlargest(MAX_ROWS, ranks) if (row := survey.version(name))],
        matching_versions=len(ranks),
        focus=survey.focus(query.version) if query.version else None,
        detail=survey.detail(query.machine) if query.machine else None,
    )


class _Survey:
    """The state moves on between slices, so anything named may be gone."""

    def __init__(self, api: Api) -> None:
        self._api = api
        self._state = api.state
        self.activity: defaultdict[str, _Activity] = defaultdict(_Activity)

    def machine(self, name: str) -> MachineRow | None:
        if (record := self._state.machines.get(name)) is None:
            return None
        view = self._api.render.machine(record)
        states = [start.state for start in self._state.starts_on.get(name, {}).values()]
        report = self._api.core.telemetry.reports.get(name)
        heard = report and view.state not in (MachineState.SILENT, MachineState.DEAD)
        work = []
        for job in report.work if report and heard else ():
            sources = job.detail.sources if job.detail else ()
            work.append(
                WorkRow(
                    job.version, job.phase, job.done_bytes, job.total_bytes, int(job.bytes_per_s), sources
                )
            )
            if job.phase is Phase.FETCHING:
                self.activity[job.version].fetching += 1
        return MachineRow(
            name=name,
            rack=view.rack,
            state=view.state,
            gpus=view.gpus,
            free_gpus=view.free_gpus,
            disk_bytes=view.disk_bytes,
            used_bytes=view.used_bytes,
            copies=view.copies,
            running=states.count(State.RUNNING),
            waiting=states.count(State.QUEUED) + states.count(State.PLACED),
            work=work,
        )

    def count(self, start: Start) -> None:
        activity = self.activity[start.spec.version]
        if start.state is State.RUNNING:
            activity.running.append(start)
        elif start.state is not State.STOPPING:
            activity.waiting.append(start)
            progress, reason = self._api.core.telemetry.progress(start, 1, self._api.core.monotonic())
            activity.reason = activity.reason or reason
            if progress and progress.phase is Phase.VERIFYING:
                activity.progress += 1
            elif progress and progress.total_bytes:
                activity.progress += progress.done_bytes / progress.total_bytes

    def burst(self, version: str) -> BurstRow:
        activity, now = self.activity[version], self._api.core.now()
        since = min((start.created_at for start in activity.waiting), default=None)
        ready = 0 if since is None else sum(start.created_at >= since - BURST_S for start in activity.running)
        age_s = max(0.0, now - (since or now))
        return BurstRow(
            version, ready + len(activity.waiting), ready, activity.progress, age_s, activity.reason
        )

    def rank(self, name: str) -> tuple[int, int, float, str] | None:
        if (version := self._state.versions.get(name)) is None:
            return None
        activity = self.activity.get(name)
        starts = len(activity.running) + len(activity.waiting) if activity else 0
        return starts, len(self._state.holders.get(name, ())), version.published_at, name

    def version(self, name: str) -> VersionRow | None:
        if (version := self._state.versions.get(name)) is None:
            return None
        view = self._api.render.version(version, with_files=False)
        notes = {"purged": view.purged, "retired": view.retired, "origin broken": view.origin_broken}
        note = next((note for note, applies in notes.items() if applies), None)
        return VersionRow(name, view.bytes, view.copies, len(self.activity[name].running), note)

    def focus(self, version: str) -> VersionFocus:
        activity = self.activity[version]
        return VersionFocus(
            version=version,
            holders=list(self._state.holders.get(version, ())),
            serving=[start.machine for start in activity.running if start.machine],
            waiting=[start.machine for start in activity.waiting if start.machine],
        )

    def detail(self, name: str) -> MachineDetail | None:
        if (machine := self._state.machines.get(name)) is None:
            return None
        render = self._api.render
        return MachineDetail(
            name=name,
            labels=machine.spec.labels,
            starts=[render.start(start) for start in self._state.starts_on.get(name, {}).values()],
            versions=[copy.version for copy in render.copies(name, None)],
        )

"""The console's view of the present: machines, bursts, deployments and versions, in one call."""

import heapq
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import islice, starmap

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from weightline.controller.api.attached import count_able, summary
from weightline.controller.api.bursts import Burst, Bursts, without_failures_made_good
from weightline.controller.api.context import Api
from weightline.controller.api.fleet import get_cluster
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.teams import team_views
from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.records.anywhere import SITE_UNREACHABLE
from weightline.records.attachment_views import AttachmentView
from weightline.records.attachments import Target
from weightline.records.deployments import Deployment
from weightline.records.limits import MAX_PAGE_ITEMS
from weightline.records.names import part_of, version_of
from weightline.records.parts import copy_names
from weightline.records.reasons import Reason
from weightline.records.reports import CopyWork, Phase
from weightline.records.starts import PREEMPTED, RELOADING, Start, State, start_id
from weightline.records.teams import TeamView
from weightline.records.views import (
    AttachmentState,
    Body,
    ClusterView,
    DeploymentView,
    MachineState,
    ReleaseView,
    StartView,
    View,
)

MAX_ROWS = 100
RELEASES_SHOWN = 5
ATTACHMENTS_SHOWN = 5
MAX_AGE_S = 2.0
BURSTS_SHOWN_S = 1800.0
"""How long after its request a burst with failures stays in view."""
MOST_RECENT_STARTS = 20_000
SCAN_BATCH = 500
_WAITING = (State.QUEUED, State.PLACED)

routes = Routes()


class SnapshotQuery(Body):
    focus: str | None = None
    """A version. Another team's is no refusal here, but simply does not exist."""
    machine: str | None = None
    filter: str = ""


class WorkRow(View, array_like=True):
    version: str
    phase: Phase
    done_bytes: int
    total_bytes: int
    bytes_per_s: int
    sources: tuple[str, ...]
    part: int | None = None
    base: str = ""


class MachineRow(View, array_like=True):
    name: str
    rack: str
    state: str
    """A MachineState, or `set aside` for a ready machine whose store or starts have failed."""
    gpus: int
    free_gpus: int
    disk_bytes: int
    used_bytes: int
    copies: int
    running: int
    in_doubt: int
    """Servers that are not counted as running, because the machine is silent or a health check fails."""
    waiting: int
    work: list[WorkRow]
    custody: int
    drain_by: float | None = None
    has_others: bool = False
    """It has starts that the token may not see."""
    reloading: int = 0
    fetches: int = 0
    """They take room on its disk already."""
    standbys: int = 0
    """They are in none of the other counts, unless they are in doubt."""
    cordoned_gpus: tuple[int, ...] = ()
    set_aside_gpus: tuple[int, ...] = ()
    store_failure: str | None = None


class VersionRow(View):
    version: str
    bytes: int
    copies: int
    running: int
    note: str | None
    last_used_at: float | None = None
    """Only while it has no server."""
    retained: int | None = None
    """How many of its name's tags are."""
    base: str | None = None
    delta_bytes: int | None = None
    has_others: bool = False
    """Starts that the token may not see use it."""


class BurstRow(View):
    """`progress` sums the fetched share of the waiting replicas. With no replicas, it is being warmed."""

    version: str
    ready: int = 0
    waiting: int = 0
    failed: int = 0
    progress: float = 0.0
    age_s: float = 0.0
    """Since the request, or, once none waits, since the last failure."""
    eta_s: float | None = None
    reason: Reason | None = None
    """What holds up those that wait."""
    failure: Reason | None = None
    in_doubt: int = 0
    copies: int = 0
    fetches: int = 0
    """While it is being warmed: the whole copies, and the coming ones that `progress` sums."""
    loading: int = 0
    """In the place of warming: the replicas that run already, and wait to load it."""
    further: list[str] = []
    """The other versions that the waiting replicas need."""
    elsewhere: int = 0
    """How many of the waiting replicas are in other sites."""
    for_others: bool = False
    """In the place of warming: starts that the token may not see wait for it."""


class DeploymentRow(View):
    """`outgoing` counts the replicas of each version that a roll is replacing."""

    deployment: DeploymentView
    outgoing: dict[str, int]
    releases: list[ReleaseView] = []
    attachments: list[AttachmentView] = []
    """A few of them: first those that have failed, and last those that are attached."""
    failed_attachments: int = 0
    in_doubt: int = 0

    @property
    def rank(self) -> tuple[bool, bool, str]:
        view = self.deployment
        return not (view.halted or self.failed_attachments), view.settled, view.name


class VersionFocus(View):
    version: str
    holders: list[str]
    serving: list[str]
    waiting: list[str]
    exists: bool = True
    published: str | UnsetType = UNSET
    """By whom and from where."""


class MachineDetail(View):
    name: str
    labels: dict[str, str]
    starts: list[StartView]
    versions: list[str]
    parts: list[int | None]
    """For each of `versions`: the rank, if the copy is not whole."""


class Snapshot(View):
    cluster: ClusterView
    machine_fields: tuple[str, ...]
    work_fields: tuple[str, ...]
    machines: list[MachineRow]
    bursts: list[BurstRow]
    deployments: list[DeploymentRow]
    versions: list[VersionRow]
    matching_versions: int
    focus: VersionFocus | None
    detail: MachineDetail | None
    site: str | None = None
    teams: list[TeamView] = []
    team: str = ""
    """That of the token. The rest then leaves out what is other teams'."""
    further_members: int = 0
    """By how many the running servers outnumber their replicas."""


@dataclass
class _Activity:
    """One version's live starts, and the fetches of it."""

    running: list[Start] = field(default_factory=list)
    waiting: list[Start] = field(default_factory=list)
    loading: list[Start] = field(default_factory=list)
    """Launched replicas that are to get it as an attachment, or by a reload."""
    fetches: list[CopyWork] = field(default_factory=list)


@routes("GET /v1/console", "read", Lane.LIST)
async def read_snapshot(api: Api, query: SnapshotQuery, viewer: Viewer = WHOLE_FLEET) -> Snapshot:
    """What the web console draws. Its shape may change in any release."""
    cluster = await get_cluster(api, viewer)
    await api.live_indexed.wait()
    await api.core.await_fleet()
    survey = await api.shared.get(("survey", viewer.team), _Survey(api, viewer).take, MAX_AGE_S)
    sought = query.filter.strip().lower()
    ranks = await api.pacer.collect(
        survey.rank(name)
        for name in list(api.state.versions)
        if sought in name.lower() and viewer.may_use(name)
    )
    teams = team_views(api.state, (name for name in api.state.teams if viewer.team in ("", name)))
    return Snapshot(
        cluster=cluster,
        machine_fields=MachineRow.__struct_fields__,
        work_fields=WorkRow.__struct_fields__,
        machines=survey.machines,
        bursts=survey.bursts,
        deployments=survey.deployments,
        versions=[row for *_, name in heapq.nlargest(MAX_ROWS, ranks) if (row := survey.version(name))],
        matching_versions=len(ranks),
        focus=survey.focus(query.focus) if query.focus else None,
        detail=survey.detail(query.machine) if query.machine else None,
        site=api.render.site,
        teams=heapq.nsmallest(MAX_ROWS, teams, key=lambda team: (-team.used_gpus, team.name)),
        team=viewer.team,
        further_members=survey.further_members,
    )


class _Survey:
    """One pass over the fleet, which open consoles share.

    The state moves on between slices, so anything named may be gone.
    """

    def __init__(self, api: Api, viewer: Viewer) -> None:
        self._api, self._viewer = api, viewer
        self._state = api.state
        self._in_doubt: set[str] = set()
        self._used_by_others: set[str] = set()
        self._awaited_by_others: set[str] = set()
        self._elsewhere: dict[str, Start] = {}
        self.further_members = 0
        self.activity: defaultdict[str, _Activity] = defaultdict(_Activity)
        self.machines: list[MachineRow] = []
        self.bursts: list[BurstRow] = []
        self.deployments: list[DeploymentRow] = []

    async def take(self) -> "_Survey":
        collect, state = self._api.pacer.collect, self._state
        self.machines = await collect(map(self.machine, list(state.machines)))
        await collect(map(self.count, list(state.starts.values())))
        await self.ask_other_sites()
        rows = await collect(map(self.deployment, list(state.deployments.values())))
        settled = {row.deployment.name for row in rows if row.deployment.settled}
        rows = [await self.with_attachments(row) if row.deployment.attachments else row for row in rows]
        shown = heapq.nsmallest(MAX_ROWS, rows, key=lambda row: row.rank)
        self.deployments = await collect(map(self.with_releases, shown))
        bursts = await self.recent_bursts(settled)
        bursts = heapq.nsmallest(MAX_ROWS, bursts, key=lambda each: (-len(each.waiting), -each.since))
        failures = await self._api.read_starts([burst.last_failure[1] for burst in bursts if burst.failed])
        reasons = {start.name: start.reason for start in failures}
        self.bursts = [await self.burst(burst, reasons) for burst in bursts]
        warming = (name for name, each in self.activity.items() if each.fetches and not each.waiting)
        self.bursts += map(self.warming, heapq.nsmallest(MAX_ROWS, warming))
        return self

    def machine(self, name: str) -> MachineRow | None:
        if (record := self._state.machines.get(name)) is None or self._api.render.is_joining(record):
            return None
        view = self._api.render.machine(record)
        own = self.starts_on(name)
        starts = [start for start in own if not _stands_by(self._state.replica_of(start))]
        states = [start.state for start in starts]
        replicas = [self._state.replica_of(start) for start in starts if start.state is State.RUNNING]
        running, reloading = sum(map(_runs, replicas)), sum(map(_reloads, replicas))
        report = self._api.core.telemetry.reports.get(name)
        heard = report and view.state not in (MachineState.SILENT, MachineState.DEAD)
        jobs, work = report.work if report and heard else (), []
        for job in jobs:
            if not self._viewer.may_use(job.version):
                continue
            sources = job.detail.sources if job.detail else ()
            work.append(
                WorkRow(
                    version_of(job.version),
                    job.phase,
                    job.done_bytes,
                    job.total_bytes,
                    int(job.bytes_per_s),
                    sources,
                    part_of(job.version),
                    version_of(job.base) if self._viewer.may_use(job.base) else "",
                )
            )
            if job.phase is Phase.FETCHING:
                self.activity[version_of(job.version)].fetches.append(job)
        return MachineRow(
            name=name,
            rack=view.rack,
            state="set aside" if view.set_aside and view.state is MachineState.READY else view.state,
            gpus=view.gpus,
            free_gpus=view.free_gpus,
            disk_bytes=view.disk_bytes,
            used_bytes=view.used_bytes,
            copies=view.copies,
            running=running,
            in_doubt=len(replicas) - running - reloading,
            waiting=states.count(State.QUEUED) + states.count(State.PLACED),
            work=work,
            custody=view.custody,
            drain_by=view.drain_by,
            has_others=view.starts > len(own),
            standbys=len(own) - len(starts),
            reloading=reloading,
            cordoned_gpus=view.cordoned_gpus,
            set_aside_gpus=view.set_aside_gpus,
            store_failure=view.store_failure,
            fetches=sum(job.phase is Phase.FETCHING for job in jobs),
        )

    def starts_on(self, machine: str) -> list[Start]:
        return list(filter(self._viewer.has, self._state.starts_on.get(machine, {}).values()))

    def count(self, start: Start) -> None:
        if start.member or _stands_by(start):
            return
        bindings = self._state.bindings_on.get(start.name, {}).values()
        has = {*map(version_of, start.spec.versions), *(each.version for each in bindings if each.is_loaded)}
        coming = {each.version for each in bindings if each.is_arriving}
        coming = coming.union([version_of(start.next_version)] if start.next_version else ()) - has
        if not self._viewer.has(start):
            self._used_by_others |= has
            self._awaited_by_others |= coming | has if start.state in _WAITING else coming
            return
        for version in has:
            if start.is_serving:
                self.activity[version].running.append(start)
            elif start.state in _WAITING:
                self.activity[version].waiting.append(start)
        for version in coming:
            self.activity[version].loading.append(start)
        if _is_in_doubt(start):
            self._in_doubt.add(start.name)
        if start.group and _runs(start):
            self.further_members += len(start.machines) - 1

    async def ask_other_sites(self) -> None:
        """Only a start's own site knows how far it has come."""
        remotes = list(self._state.remote_starts.values())
        starts = await self._api.pacer.collect(
            r.start if self._viewer.has(r.start) else None for r in remotes
        )
        self._in_doubt.update(start.name for start in starts if _is_in_doubt(start))
        waiting = [start for start in starts if start.state in _WAITING]
        for first in range(0, len(waiting), MAX_PAGE_ITEMS):
            asked = await self._api.remotes.up_to_date(waiting[first : first + MAX_PAGE_ITEMS])
            self._elsewhere |= {start.name: start for start in asked}

    def deployment(self, deployment: Deployment) -> DeploymentRow | None:
        if not self._viewer.owns(deployment.name):
            return None
        starts = self._state.starts_of_deployment.get(deployment.name, {}).values()
        view, outgoing = self._api.render.deployment(deployment), outgoing_versions(deployment, starts)
        return DeploymentRow(view, outgoing, in_doubt=sum(map(_is_in_doubt, starts)))

    def with_releases(self, row: DeploymentRow) -> DeploymentRow:
        record = self._state.deployments.get(row.deployment.name)
        releases = self._api.render.releases(record) if record else ()
        return replace(row, releases=list(islice(releases, RELEASES_SHOWN)))

    async def with_attachments(self, row: DeploymentRow) -> DeploymentRow:
        state, target = self._state, Target(row.deployment.name)
        able = count_able(state, target)
        views = await self._api.pacer.collect(
            summary(state, target, each.alias, able) for each in state.attached_to(target)
        )
        await self._api.pacer.yield_turn()
        order = {AttachmentState.FAILED: 0, AttachmentState.ATTACHED: 2}
        views.sort(key=lambda each: (order.get(each.state, 1), each.name))
        failed = sum(each.state is AttachmentState.FAILED for each in views)
        return replace(row, attachments=views[:ATTACHMENTS_SHOWN], failed_attachments=failed)

    async def recent_bursts(self, settled: set[str]) -> list[Burst]:
        """A deployment that has `settled` has made its failures good, so its replicas are left out."""
        index, pacer = self._api.starts, self._api.pacer
        oldest = start_id(self._api.core.now() - BURSTS_SHOWN_S)
        recent: list[str] = []
        while len(recent) < MOST_RECENT_STARTS:
            batch = index.find(
                tuple(State), self._viewer.terms, recent[-1] if recent else "", SCAN_BATCH, True
            )
            recent += (id for id in batch if id >= oldest)
            if not batch or batch[-1] < oldest:
                break
            await pacer.yield_turn()
        waiting = [start.name for activity in self.activity.values() for start in activity.waiting]
        ids = dict.fromkeys(sorted([*recent, *waiting, *self._elsewhere]))
        summaries = ((id, index.summary(id)) for id in ids if id in index)
        starts = await pacer.collect(
            None if s.standby or s.deployment in settled else (id, s) for id, s in summaries
        )
        starts = await pacer.collect(without_failures_made_good(starts, self._state.deployments))
        bursts = Bursts()
        await pacer.collect(starmap(bursts.add, ((id, start, id in self._in_doubt) for id, start in starts)))
        return list(bursts.finish())

    async def burst(self, burst: Burst, reasons: dict[str, Reason | None]) -> BurstRow:
        core = self._api.core
        starts = [
            start for id in burst.waiting if (start := self._elsewhere.get(id) or self._state.live_start(id))
        ]
        needed = {version_of(copy) for start in starts for copy in start.spec.with_versions.values()}
        seen = await self._api.pacer.collect(map(self._api.render.start, starts))
        steps = [view.progress for view in seen if view.progress]
        # A site that does not answer has left its last estimate standing.
        heard = (view for view in seen if not (view.reason and view.reason.cause == SITE_UNREACHABLE))
        estimates = (view.progress.eta_s for view in heard if view.progress)
        return BurstRow(
            version=burst.version,
            ready=burst.ready,
            waiting=len(burst.waiting),
            failed=len(burst.failed),
            progress=sum(
                1 if step.phase == Phase.VERIFYING else step.done_bytes / (step.total_bytes or 1)
                for step in steps
            )
            + sum(view.state is State.RUNNING for view in seen),
            age_s=max(0.0, core.now() - (burst.since if burst.waiting else burst.last_failure[0])),
            eta_s=max(filter(None, estimates), default=None),
            reason=next((view.reason for view in seen if view.reason), None),
            failure=reasons.get(burst.last_failure[1]) if burst.failed else None,
            in_doubt=burst.doubted,
            further=sorted(filter(self._viewer.may_use, needed - {burst.version})),
            elsewhere=sum(start.site not in ("", self._api.render.site) for start in starts),
        )

    def warming(self, version: str) -> BurstRow:
        fetches = self.activity[version].fetches
        return BurstRow(
            version,
            progress=sum(fetch.done_bytes / (fetch.total_bytes or 1) for fetch in fetches),
            eta_s=max(filter(None, (fetch.eta_s for fetch in fetches)), default=None),
            reason=next((fetch.reason for fetch in fetches if fetch.reason), None),
            copies=self._state.count_copies(version),
            fetches=len(fetches),
            loading=len(self.activity[version].loading),
            for_others=version in self._awaited_by_others,
        )

    def rank(self, name: str) -> tuple[int, int, float, str] | None:
        if (version := self._state.versions.get(name)) is None:
            return None
        activity = self.activity.get(name)
        starts = len(activity.running) + len(activity.waiting) + len(activity.loading) if activity else 0
        return starts, self._state.count_copies(name), version.published_at, name

    def version(self, name: str) -> VersionRow | None:
        if (version := self._state.versions.get(name)) is None:
            return None
        view = self._api.render.version(version, with_files=False)
        notes = {"purged": view.purged, "retired": view.retired, "origin broken": view.origin_broken}
        notes |= {
            "not allowed here": version.barred,
            f"only in {', '.join(view.only_in)}": bool(view.only_in),
        }
        note = next((note for note, applies in notes.items() if applies), None)
        running, use = len(self.activity[name].running), self._state.last_uses.get(name)
        used_at, rule = use.at if use and not running else None, self._state.retention.get(version.model)
        row = VersionRow(name, view.bytes, view.copies, running, note, used_at, rule.last if rule else None)
        row = replace(row, has_others=name in self._used_by_others)
        has_base = view.base and self._viewer.may_use(view.base)
        return replace(row, base=view.base, delta_bytes=view.delta_bytes) if has_base else row

    def focus(self, version: str) -> VersionFocus:
        record = self._state.versions.get(version)
        if not (self._viewer.may_use(version) and (record or version in self._state.taken)):
            return VersionFocus(version, [], [], [], exists=False)
        activity = self.activity[version]
        copies = copy_names(record) if record else [version]
        return VersionFocus(
            version=version,
            holders=list({name: None for copy in copies for name in self._state.live_holders(copy)}),
            serving=[machine for start in activity.running for machine in start.machines],
            waiting=[machine for start in activity.waiting + activity.loading for machine in start.machines],
            published=" from ".join(filter(None, (record.published_by, record.published_from)))
            if record
            else UNSET,
        )

    def detail(self, name: str) -> MachineDetail | None:
        if (machine := self._state.machines.get(name)) is None:
            return None
        render, starts = self._api.render, self.starts_on(name)
        copies = [copy for copy in render.copies(name, None) if self._viewer.may_use(copy.version)]
        return MachineDetail(
            name=name,
            labels=machine.spec.labels,
            starts=[render.start(self._state.replica_of(start)) for start in starts],
            versions=[copy.version for copy in copies],
            parts=[copy.part for copy in copies],
        )


def _runs(replica: Start) -> bool:
    """One that is to give way to another has nothing wrong with it."""
    return replica.state is State.RUNNING and (replica.reason is None or replica.reason.cause == PREEMPTED)


def _stands_by(replica: Start) -> bool:
    return replica.stands_aside and not (replica.state is State.RUNNING and replica.trouble)


def _reloads(replica: Start) -> bool:
    return replica.reason is not None and replica.reason.cause == RELOADING.cause


def _is_in_doubt(replica: Start) -> bool:
    return replica.state is State.RUNNING and not (_runs(replica) or _reloads(replica))


def outgoing_versions(deployment: Deployment, starts: Iterable[Start]) -> dict[str, int]:
    outgoing = Counter(start.spec.version for start in starts if start.state is State.RUNNING)
    del outgoing[deployment.target.version]
    if deployment.canary and deployment.last_good:
        del outgoing[deployment.last_good.version]
    return dict(outgoing)

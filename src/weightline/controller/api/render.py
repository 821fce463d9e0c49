"""Turns catalog records and the machines' latest reports into what clients see."""

from collections import Counter
from collections.abc import Iterator

from msgspec import UNSET, msgpack
from msgspec.structs import replace

from weightline.controller.api.attached import Attached
from weightline.controller.core import Core
from weightline.policy.doubts import UNREPORTED, Doubts
from weightline.policy.needs import in_use
from weightline.policy.scheduler.deployments.census import is_out_of_reach
from weightline.policy.telemetry import Progress, runs_outdated_runtime
from weightline.records import views
from weightline.records.attachments import Target
from weightline.records.deployments import UNKNOWN_AT_MOST_S, DeletedDeployments, Deployment, Release
from weightline.records.leases import Purpose
from weightline.records.machines import Duty, Machine, copy_folder
from weightline.records.names import part_of, version_of
from weightline.records.parts import part_names
from weightline.records.reasons import REBOOT_UNPROVEN, Code, Reason
from weightline.records.reports import Phase, Presence
from weightline.records.starts import ENDED_STATES, Start, StartSpec, State, member_id
from weightline.records.teams import team_of
from weightline.records.versions import Version
from weightline.records.views import MachineState

LIVE_STATES = tuple(state for state in State if state not in ENDED_STATES)
_OF_ENDED: dict[str, object] = {"endpoint": None, "ports": {}, "progress": None}
_UNDER_WAY = (State.QUEUED, State.PLACED)
_SLOWEST_FIRST = (Phase.FETCHING, Phase.VERIFYING, *Phase)
_News = tuple[Progress | None, Reason | None]
_decode_view = msgpack.Decoder(views.StartView).decode


class Renderer:
    """Builds the API's views.

    Pins and free GPUs are worked out from the same records as starts, so they cannot disagree.
    """

    def __init__(self, core: Core) -> None:
        self._core = core
        self._state = core.catalog.state
        self.attached = Attached(self._state)
        self.doubts = Doubts(self._state, core.telemetry)
        self._in_use = (0, 0), set[str]()
        self._unknown_until: dict[float, float] = {}

    @property
    def site(self) -> str | None:
        return self._core.sites.me.name if self._state.sites and self._core.sites.me else None

    def start(self, start: Start) -> views.StartView:
        if start.shown:
            return self._remote_start(start)
        members: tuple[views.MemberView, ...] = ()
        if group := start.group:
            by_rank = self._news_of_members(start)
            progress, reason = _together(start, by_rank)
            members = tuple(
                views.MemberView(rank, seat.machine, seat.gpus, seat.state, _shown(seen), seat.model_dir)
                for rank, seat in enumerate(group.seats)
                for seen, _ in [by_rank.get(rank, (None, None))]
            )
        else:
            progress, reason = (None, start.reason) if start.site else self._news(start)
        head = group.seats[0] if group else start
        # By position, which is twice as fast for a long list.
        return views.StartView(
            start.replica_id,
            start.spec.version,
            start.state,
            head.machine,
            start.attempt,
            head.gpus,
            start.endpoint,
            _shown(progress),
            reason,
            start.spec.runtime,
            start.deployment,
            start.model_dir,
            start.fetched,
            start.created_at,
            start.fetched_at,
            start.placed_at,
            start.running_at,
            start.ended_at,
            start.cache_dir,
            start.spec.with_versions,
            start.owner,
            start.source,
            start.spec.part,
            members,
            start.spec.priority,
            start.spec.preemptible,
            site=start.site or self.site,
            attachments=self.attached.of(start),
            launched_as=start.launched_as,
            ports=start.ports,
            wanted_at=start.wanted_at,
            keep_if_damaged=start.spec.keep_if_damaged,
            standby=start.standby,
            activated_at=start.activated_at,
            next_version=start.next_version if start.reload else None,
            reloaded_at=start.reloaded.at if start.reloaded else None,
            team=(team_of(start, self._state.teams) if self._state.teams else start.spec.team) or None,
            may_still_run=self._may_still_run(start) if start.state is State.LOST else UNSET,
            may_still_have=start.lost_with if start.lost_with and self._is_unheard(start) else UNSET,
        )

    def _is_unheard(self, lost: Start) -> bool:
        """Once a server has been adopted, its new start answers for it."""
        return any(
            (machine := self._state.machines.get(name))
            and (member_id(lost.server_id, rank) if lost.group else lost.server_id) in machine.lost
            and not machine.is_given_up
            for rank, name in enumerate(lost.machines)
        )

    def _may_still_run(self, lost: Start) -> bool:
        """Also if it was adopted, and so runs under another id."""
        if lost.site:
            return not lost.shown or _decode_view(lost.shown).may_still_run is not False
        if not lost.machines:
            # A restore has lost its record, so it may be on any machine that has not been heard since.
            return any(
                each.uncounted or any(server.startswith(lost.name) for server in each.lost)
                for each in self._state.machines.values()
            )
        for rank, name in enumerate(lost.machines):
            server = member_id(lost.server_id, rank) if lost.group else lost.server_id
            machine, live = self._state.machines.get(name), self._state.starts_on.get(name, {}).values()
            if (machine and server in machine.lost) or any(each.launched_as == server for each in live):
                return True
            if machine and machine.rival and lost.reason and lost.reason.cause == REBOOT_UNPROVEN:
                return True  # What passed for a reboot was a clone.
        return False

    def _remote_start(self, start: Start) -> views.StartView:
        """What this site has on record holds, whatever the other has said."""
        return replace(
            _decode_view(start.shown),
            id=start.name,
            version=start.spec.version,
            with_versions=start.spec.with_versions,
            state=start.state,
            reason=start.reason,
            created_at=start.created_at,
            site=start.site,
            deployment=None,
            owner=None,
            may_still_run=self._may_still_run(start) if start.state is State.LOST else UNSET,
            team=team_of(start, self._state.teams) or None,
            **({**_OF_ENDED, "ended_at": start.ended_at} if start.ended_at else {}),
        )

    def _news(self, start: Start) -> _News:
        progress, reason = self.progress(start) if start.state in _UNDER_WAY else (None, start.reason)
        telemetry = self._core.telemetry
        if reason is None and start.state in (State.PLACED, State.STOPPING):
            reason = telemetry.unreported(self._state.machines.get(start.machine or ""))
        # An event may be rendered long after its start has moved on.
        if reason is None and start.state is State.PLACED and self._state.starts.get(start.name) == start:
            is_ready = progress and progress.phase is Phase.READY
            reason = None if is_ready else telemetry.overdue(start, self._core.now())
        return progress, reason

    def _news_of_members(self, replica: Start) -> dict[int, _News]:
        by_rank = {}
        for member in self._state.bookings(replica):
            if member.state is replica.state is not State.RUNNING:
                progress, reason = self._news(member)
                by_rank[member.rank] = progress, reason and member.of_rank(reason)
        return by_rank

    def progress(self, start: Start) -> _News:
        if start.group:
            return _together(start, self._news_of_members(start))
        total_bytes = sum(each.bytes for each in map(self._state.holdable, start.spec.versions) if each)
        return self._core.telemetry.progress(start, total_bytes, self._core.monotonic())

    def version(self, version: Version, with_files: bool = True) -> views.VersionView:
        files = version.manifest.files if with_files else ()
        delta = None if version.purged else version.delta
        return views.VersionView(
            version=version.name,
            bytes=version.bytes,
            gpus=version.gpus,
            files=tuple(views.FileView(file.path, file.bytes, file.sha256) for file in files),
            published_at=version.published_at,
            copies=self._state.count_copies(version.name),
            keep=version.keep,
            published_from=version.published_from or None,
            published_by=version.published_by or None,
            keep_labels=version.keep_labels,
            retired=version.retired,
            purged=version.purged,
            origin_broken=version.origin_broken,
            folders=version.manifest.folders if with_files else (),
            only_in=version.terms.only_in,
            allow_guest=version.terms.guests,
            machines=version.terms.machines,
            parts=version.terms.parts if with_files else (),
            part_copies=tuple(map(self._state.count_copies, part_names(version))),
            base=delta.base if delta else None,
            delta_bytes=delta.bytes if delta else None,
            in_memory=version.terms.in_memory,
            last_used_at=self._last_use(version.name),
            digest=version.digest if with_files else None,
            mirrored=self._core.mirrors.is_mirrored(version),
        )

    def _last_use(self, version: str) -> float | None:
        catalog = self._core.catalog
        if self._in_use[0] != (position := (catalog.generation, catalog.revision)):
            self._in_use = position, in_use(self._state)
        if version in self._in_use[1]:
            return self._core.now()
        return last.at if (last := self._state.last_uses.get(version)) else None

    def machine(self, machine: Machine) -> views.MachineView:
        starts = self._state.starts_on.get(machine.name, {})
        report = self._core.telemetry.reports.get(machine.name)
        if report and report.incarnation != machine.incarnation:
            # An earlier process may have had a larger disk.
            report = None
        inventory = self._state.inventories.get(machine.name)
        gpus, free_gpus = machine.spec.gpus, machine.spec.gpus
        if machine.spec.kubernetes:
            free_gpus = machine.node.gpus if machine.node else 0
            gpus = max(gpus, free_gpus)
        booked = {gpu for each in starts.values() if not each.is_dispensable for gpu in each.booked_gpus}
        taken = len(booked | machine.closed_gpus)
        if machine.spec.kubernetes:
            taken += sum(start.spec.gpus or 0 for start in starts.values() if start.owner)
        return views.MachineView(
            name=machine.name,
            rack=machine.spec.rack,
            state=self.machine_state(machine),
            gpus=gpus,
            free_gpus=max(0, free_gpus - taken),
            disk_bytes=machine.spec.disk_cap_bytes,
            used_bytes=report.used_bytes if report else 0,
            fetched_bytes=report.fetched_bytes if report else 0,
            written_bytes=report.written_bytes if report else 0,
            wire_bytes=report.wire_bytes if report else 0,
            copies=len(inventory.versions) if inventory and not machine.dead else 0,
            starts=len(starts),
            labels=machine.spec.labels,
            runtimes=tuple(machine.spec.runtimes),
            set_aside=self._state.is_set_aside(machine.name),
            default_runtime=machine.spec.default_runtime,
            custody=len(self._state.custody_on.get(machine.name, ())),
            room_ready=not (report and report.custody) or report.custody.can_begin(),
            drain_by=machine.deadline.at if machine.deadline else None,
            cordoned_gpus=machine.cordoned_gpus,
            set_aside_gpus=machine.set_aside_gpus if machine.strikes else (),
            store_failure=self._state.store_failure(machine.name) or None,
        )

    def is_joining(self, machine: Machine) -> bool:
        """A new machine is left out of lists and sums until it has said what it holds, or falls silent."""
        is_new = not machine.dead and machine.name not in self._state.inventories
        return is_new and self._core.telemetry.presence(machine.name) is not Presence.SILENT

    def machine_state(self, machine: Machine) -> MachineState:
        if machine.dead:
            return MachineState.DEAD
        telemetry = self._core.telemetry
        # Until a restarted agent has said what it holds, the copies listed for it may be gone.
        news = telemetry.reports.get(machine.name), self._state.inventories.get(machine.name)
        if telemetry.presence(machine.name) is Presence.SILENT or any(
            each is None or each.incarnation != machine.incarnation for each in news
        ):
            return MachineState.SILENT
        return MachineState.READY if machine.duty is Duty.ACTIVE else MachineState(machine.duty.value)

    def copies(self, machine: str, only: str | None, after: str = "") -> Iterator[views.CopyView]:
        """One machine's copies, in order of version."""
        inventory, record = self._state.inventories.get(machine), self._state.machines.get(machine)
        if inventory is None or record is None or record.dead:
            return
        pins: dict[str, tuple[str, ...]] = {}
        for start in self._state.starts_on.get(machine, {}).values():
            for version in start.spec.versions if start.placed_at is not None else ():
                pins[version] = (*pins.get(version, ()), start.replica_id)
        for version, id in dict.fromkeys(self._state.loads_on(machine)):
            if id not in pins.get(version, ()):
                pins[version] = (*pins.get(version, ()), id)
        leases = self._state.leases_on.get(machine, {}).values()
        leased = {lease.version for lease in leases if lease.purpose is Purpose.KEEP}
        starts = self._state.starts_on.get(machine, {}).values()
        needed = {lease.version for lease in leases}.union(pins, *(start.spec.versions for start in starts))
        unsynced = pins.keys() & inventory.unsynced
        versions = (*inventory.versions, *unsynced)
        for version in sorted(versions if only is None else (v for v in versions if version_of(v) == only)):
            if version > after:
                path = f"{inventory.copies_dir}/{copy_folder(version)}"
                pinned_by = tuple(sorted(pins.get(version, ())))
                custody = self._state.custody.get(version)
                kept, in_custody = version in leased, version in self._state.custody_on.get(machine, ())
                is_free = not (kept or in_custody or version in needed)
                in_memory = version in inventory.in_memory
                synced = inventory.outlasts_reboot(version)
                evictable = is_free and custody is not None and custody.marks_others
                yield views.CopyView(
                    version_of(version),
                    machine,
                    path,
                    pinned_by,
                    synced,
                    kept and (synced or not in_memory),
                    in_custody,
                    evictable,
                    part_of(version),
                    in_memory,
                )

    def endpoint(self, start: Start) -> views.StartView:
        view = self.start(start)
        return replace(view, reason=UNREPORTED) if self.doubts.covers(start) else view

    def is_confirmed(self, start: Start) -> bool:
        return start.is_serving and start.name not in self.doubts.replicas

    def is_unconfirmed(self, start: Start) -> bool:
        if start.reason is None or start.state is not State.RUNNING:
            return start.name in self.doubts.replicas
        reasons = {
            (each.reason.code, each.reason.cause) for each in self._state.bookings(start) if each.reason
        }
        # A cause says that it was out of the endpoints before its machine fell silent.
        return reasons == {(Code.MACHINE_SILENT, None)}

    def is_unknown(self, record: Deployment | DeletedDeployments) -> bool:
        """Whether the replicas on record may still be a backup's. No other host's clock has a say in it."""
        if not record.unknown_since:
            return False
        now = self._core.monotonic()
        return now < self._unknown_until.setdefault(record.unknown_since, now + UNKNOWN_AT_MOST_S)

    def deployment(self, deployment: Deployment) -> views.DeploymentView:
        spec, limits = deployment.spec, deployment.limits
        starts = self._state.starts_of_deployment.get(deployment.name, {}).values()
        counts = Counter(start.state for start in starts)
        serving = list(filter(self.is_confirmed, starts))
        staying = [start for start in serving if not start.to_replace]  # While 0.9.0 leads.
        as_specified = [start for start in staying if start.spec == spec]
        pending = sum(not self._is_out_of_reach(deployment, start) for start in starts)
        moved = min(deployment.replicas, deployment.canary or deployment.replicas)
        kept = sum(start.spec == deployment.last_good != spec for start in staying)
        is_as_planned = (len(as_specified), kept) == (moved, deployment.replicas - moved)
        previous = self._previous_release(deployment)
        aside = [s for s in self._state.standbys_of.get(deployment.name, {}).values() if s.running_at]
        pending += sum(start.stands_down and start.trouble is None for start in aside)
        has_arrived = deployment.has_arrived and not self.is_unknown(deployment)
        return views.DeploymentView(
            name=deployment.name,
            version=spec.version,
            replicas=deployment.replicas,
            gpus=spec.gpus,
            runtime=spec.runtime,
            params=spec.params,
            labels=spec.labels,
            max_surge=limits.max_surge,
            max_unavailable=limits.max_unavailable,
            drain_s=limits.drain_s,
            counts={state.value: counts[state] for state in LIVE_STATES},
            up_to_date=sum(not self._is_outdated(start) for start in as_specified),
            halted=deployment.needs_operator,
            reason=deployment.reason,
            updated_at=deployment.updated_at,
            serving=len(serving),
            unconfirmed=sum(map(self.is_unconfirmed, starts)),
            attachments=len(self._state.attached_to(Target(deployment.name))),
            settled=is_as_planned and pending == deployment.replicas and has_arrived,
            etag=deployment.etag,
            with_versions=spec.with_versions,
            min_ready_s=limits.min_ready_s or 0.0,
            canary=deployment.canary,
            serving_version=_serving_version(deployment, serving),
            previous_version=previous.version if previous else None,
            machines=spec.machines or 1,
            same=spec.same,
            priority=spec.priority,
            preemptible=spec.preemptible,
            reload=deployment.reload,
            restored=deployment.restored and "version" not in deployment.named,
            shared_cache=deployment.shared_cache.version if deployment.shared_cache else None,
            reloading=sum(start.has_turn and start.state is State.RUNNING for start in starts),
            standby=deployment.standby,
            standing_by=sum(s.standby and s.state is State.RUNNING and s.trouble is None for s in aside),
            standby_reason=deployment.why_fewer_standbys,
            activations=deployment.activations,
            saved_s=round(deployment.saved_s, 3),
            given=deployment.given.values_in(spec),
        )

    def releases(self, deployment: Deployment) -> Iterator[views.ReleaseView]:
        """Newest first. The replicas of a release that was set more than once count under its latest row."""
        starts = self._state.starts_of_deployment.get(deployment.name, {}).values()
        serving = [start.spec.as_of(deployment.spec) for start in starts if self.is_confirmed(start)]
        current = Release(deployment.spec, deployment.released_at, deployment.last_good == deployment.spec)
        previous = self._previous_release(deployment)
        for release in (current, *reversed(deployment.history)):
            spec = release.spec
            is_previous = (release.served or release.interrupted) and spec == previous
            yield views.ReleaseView(
                version=spec.version,
                gpus=spec.gpus,
                runtime=spec.runtime,
                params=spec.params,
                labels=spec.labels,
                with_versions=spec.with_versions,
                set_at=release.set_at,
                served=release.served,
                serving=serving.count(spec),
                current=release is current,
                previous=is_previous,
                retired=self._is_retired(spec),
                machines=spec.machines or 1,
                same=spec.same,
            )
            serving = [other for other in serving if other != spec]
            previous = None if is_previous else previous

    def _previous_release(self, deployment: Deployment) -> StartSpec | None:
        """A rollback to a retired one is refused. It does not go further back, which nobody would expect."""
        previous = deployment.previous_release
        return None if previous is None or self._is_retired(previous) else previous

    def _is_retired(self, spec: StartSpec) -> bool:
        return any(saved and saved.retired for saved in map(self._state.versions.get, spec.versions))

    def _is_out_of_reach(self, deployment: Deployment, start: Start) -> bool:
        if start.state is State.QUEUED:
            return False
        # A placed start's trouble is not committed.
        trouble, bookings = self._core.telemetry.trouble, self._state.bookings(start)
        troubles = (trouble(each) if each.state is State.PLACED else each.reason for each in bookings)
        return any(is_out_of_reach(deployment, start, each) for each in troubles)

    def _is_outdated(self, start: Start) -> bool:
        if start.group:
            return any(map(self._is_outdated, self._state.bookings(start)))
        machine = self._state.machines.get(start.machine or "")
        return machine is not None and runs_outdated_runtime(machine, self._core.telemetry.holding(start))


def _shown(seen: Progress | None) -> views.ProgressView | None:
    if seen is None:
        return None
    return views.ProgressView(
        seen.phase, seen.done_bytes, seen.total_bytes, seen.eta_s, seen.sources, seen.base
    )


def _together(replica: Start, by_rank: dict[int, _News]) -> _News:
    """A group has all its members' bytes, and the phase of the slowest."""
    steps = [progress for progress, _ in by_rank.values() if progress]
    reason = replica.reason or next((reason for _, reason in by_rank.values() if reason), None)
    if replica.state not in _UNDER_WAY:
        return None, reason
    progress = Progress(
        min((step.phase for step in steps), key=_SLOWEST_FIRST.index, default=Phase.WAITING),
        sum(step.done_bytes for step in steps),
        sum(step.total_bytes for step in steps),
        max((step.eta_s for step in steps if step.eta_s), default=None),
    )
    return progress, reason


def _serving_version(deployment: Deployment, serving: list[Start]) -> str | None:
    good = deployment.last_good
    if not serving or any(start.spec.as_of(deployment.spec) == good for start in serving):
        return good.version if good else None
    return Counter(start.spec.version for start in serving).most_common(1)[0][0]

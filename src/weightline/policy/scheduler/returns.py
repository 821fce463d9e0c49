"""Machines that are heard again after they were declared dead, and the servers that still run on them.

Routers that were cut off with such a machine still use its servers, so none is stopped at once. A
deployment's is adopted, and the deployment then drains whatever it has too much of. Any other has its drain.
An end is final, so an adopted server gets a new start. The machine takes work once no lost server is left.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from weightline.policy.scheduler import roles, roster
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.deletions import was_deleted
from weightline.policy.scheduler.lifecycle import DRAIN_S, Lifecycle
from weightline.policy.scheduler.liveness import Liveness
from weightline.policy.scheduler.starts import Starts
from weightline.records.deployments import Deployment
from weightline.records.machines import Enrolment, Machine, Reprieve
from weightline.records.names import version_of
from weightline.records.reports import UP, Holding, Phase
from weightline.records.starts import Member, State, member_id
from weightline.records.teams import owner_of

AWAIT_MEMBERS_S = 8.0
"""How long a group's server waits for the group's other machines to come back too."""


class Returns:
    def __init__(
        self, cache: SchedulerCache, starts: Starts, lifecycle: Lifecycle, liveness: Liveness
    ) -> None:
        self._cache, self._machines = cache, cache.state.machines
        self._starts, self._lifecycle, self._liveness = starts, lifecycle, liveness
        self._back_since: dict[str, float] = {}
        """Those that are heard, and have a reprieve. A new leader begins their drains again."""

    def lead(self) -> None:
        self._back_since.clear()

    def sweep(self) -> None:
        for name in list(self._back_since):
            self.review(name)

    def review(self, name: str) -> None:
        since_s = self._back_since.pop(name, self._cache.working_now_s)
        if (lost := self._lost_servers(name)) is None:
            return
        for held in lost.values():
            if replica := self._adoptable(name, held):
                self._adopt(replica)
        machine, back_s = self._machines[name], self._cache.working_now_s - since_s
        if lost.keys().isdisjoint(machine.lost):
            machine = replace(machine, lost=(), reprieves={}, adoptable={})
            self._cache.write(replace(machine, dead=False, dead_revision=0))
            return
        reprieves = {
            server: reprieve
            for server, reprieve in machine.reprieves.items()
            if server in lost and back_s < self._length_s(lost[server], reprieve)
        }
        if reprieves != machine.reprieves:
            self._cache.write(replace(machine, reprieves=reprieves))
        if reprieves:
            self._back_since[name] = since_s

    def stop(self, server_id: str, machines: tuple[str, ...]) -> None:
        """Stops a lost replica's servers if they were adopted, and otherwise sees that they never are."""
        for rank, name in enumerate(machines):
            server = member_id(server_id, rank) if machines[1:] else server_id
            if record := self._machines.get(name) or self._cache.state.enrolments.get(name):
                self._never_adopt(record, [server])
            live = self._cache.state.starts_on.get(name, {}).values()
            for start in [each for each in live if each.launched_as == server]:
                self._starts.stop(start)

    def stop_version(self, version: str, team: str) -> None:
        """Sees that none of its lost servers is adopted. Nor is one whose version is not on record."""
        state = self._cache.state
        for machine in [each for each in self._machines.values() if each.reprieves]:
            others = {
                server
                for server, (its_version, deployment) in machine.adoptable.items()
                if its_version != version or team not in ("", owner_of(deployment, state.teams))
            }
            self._never_adopt(machine, [server for server in machine.reprieves if server not in others])
        for enrolment in [each for each in state.unforgotten.values() if each.reprieves]:
            self._never_adopt(enrolment, enrolment.reprieves)

    def _never_adopt(self, record: Machine | Enrolment, servers: Iterable[str]) -> None:
        if ended := {
            each: Reprieve.DRAIN for each in servers if record.reprieves.get(each) is Reprieve.ADOPT
        }:
            self._cache.write(replace(record, reprieves=record.reprieves | ended))

    def _lost_servers(self, name: str) -> dict[str, Holding] | None:
        """None until the machine is heard, and its agent knows that it was declared dead."""
        if (machine := self._machines.get(name)) is None or self._liveness.is_silent(name):
            return None
        if (report := self._cache.report_of(machine)) is None or report.revision <= machine.dead_revision:
            return None
        lost = set(machine.lost)
        return {h.start_id: h for h in report.holdings if h.start_id in lost and h.phase is not Phase.EXITED}

    def _length_s(self, held: Holding, reprieve: Reprieve) -> float:
        if held.member and not roster.may_be_whole(
            self._cache.state, held.member.group, held.member.machines
        ):
            return 0.0
        deleted = self._cache.state.deleted_deployments.tombstones.get(held.deployment or "")
        period = deployment.limits if (deployment := self._deployment_of(held)) else deleted
        drain_s = (period.drain_s if period else DRAIN_S) if held.phase is Phase.READY else 0.0
        return max(drain_s, AWAIT_MEMBERS_S) if held.member and reprieve is Reprieve.ADOPT else drain_s

    def _deployment_of(self, held: Holding) -> Deployment | None:
        name, id = held.deployment or "", held.deployment_id
        return None if id and was_deleted(self._cache, name, id) else self._cache.state.deployments.get(name)

    def _adoptable(self, machine: str, held: Holding) -> dict[str, Holding]:
        """All servers of its replica, by machine and in order of rank. It is adopted whole or not at all."""
        ids, replica = _servers_of(held.member) if held.member else {machine: held.start_id}, {}
        for name, server in ids.items() if self._is_of_use(held) else ():
            found = (self._lost_servers(name) or {}).get(server)
            if found is None or found.phase not in UP:
                return {}
            if self._machines[name].reprieves.get(server) is not Reprieve.ADOPT:
                return {}
            if any(
                set(each.booked_gpus) & set(found.gpus) for each in self._cache.state.starts_on[name].values()
            ):
                return {}
            replica[name] = found
        return replica

    def _is_of_use(self, held: Holding) -> bool:
        """Its deployment may have been deleted meanwhile, or have given its release up."""
        state = self._cache.state
        if (deployment := self._deployment_of(held)) is None:
            return False
        versions = [state.versions.get(version_of(name)) for name in held.spec.versions]
        has_halted = deployment.halted and held.spec.whole.as_of(deployment.spec) != deployment.target
        is_known = deployment.restored or (deployment.may_run(held.spec) and not has_halted)
        return is_known and all(each and not (each.purged or each.barred) for each in versions)

    def _adopt(self, servers: dict[str, Holding]) -> None:
        cache, head = self._cache, next(iter(servers.values()))
        ranking = cache.state.deployments[head.deployment or ""].spec
        launched_as = head.member.group if head.member else head.start_id
        replica = replace(
            self._starts.new(head.spec.whole.ranked_as(ranking), head.deployment),
            state=State.PLACED,
            placed_at=cache.now,
            launched_as=launched_as,
            decisions=(f"its machine came back from the dead, and still ran the server of {launched_as}",),
        )
        replica = roles.in_role(replica, roles.latest(servers.values()))
        for name, held in servers.items():
            machine = self._machines[name]
            lost = tuple(each for each in machine.lost if each != held.start_id)
            reprieves = {each: kind for each, kind in machine.reprieves.items() if each != held.start_id}
            cache.write(replace(machine, dead=False, lost=lost, reprieves=reprieves))
            member = held.member and replace(held.member, group=replica.name)
            start = replace(
                replica,
                name=member_id(replica.name, member.rank) if member else replica.name,
                spec=held.spec.ranked_as(ranking),
                machine=name,
                attempt=held.attempt,
                gpus=held.gpus,
                incarnation=machine.incarnation,
                model_dir=held.model_dir,
                member=member,
                launched_as=held.start_id,
            )
            cache.write(start)
            if all(each.phase is Phase.READY for each in servers.values()):
                self._lifecycle.run(replace(start, reason=held.reason), held)
        if head.member:
            roster.form(cache, replica)


def _servers_of(member: Member) -> dict[str, str]:
    """Those of its whole group, by machine."""
    return {name: member_id(member.group, rank) for rank, name in enumerate(member.machines)}

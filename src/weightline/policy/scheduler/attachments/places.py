"""How many attachments the site and each machine have, and how many of those each team has."""

from collections import defaultdict

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.shares import Shares
from weightline.records.attachments import Attachment, Binding, Target
from weightline.records.limits import MAX_MACHINE_ATTACHMENTS, MAX_SITE_ATTACHMENTS
from weightline.records.starts import Start
from weightline.records.teams import claimant_of, team_of


class Places:
    def __init__(self, cache: SchedulerCache) -> None:
        self._state = cache.state
        self._asked, self._bound = Shares(), Shares()
        self._bound_on: defaultdict[str, Shares] = defaultdict(Shares)
        self._holders: dict[tuple[type, str], str] = {}
        """For whom each record counts, since it may outlast its replica."""
        cache.listen(Attachment, self._attachment_changed)
        cache.listen(Binding, self._binding_changed)

    def has_full_machine(self, replica: Start) -> bool:
        team, machines = team_of(replica, self._state.teams), map(self._bound_on.get, replica.machines)
        return not all(each.has_room(MAX_MACHINE_ATTACHMENTS, team) for each in machines if each)

    def may_bind(self, replica: Start) -> bool:
        has_room = self._bound.has_room(MAX_SITE_ATTACHMENTS, team_of(replica, self._state.teams))
        return has_room and not self.has_full_machine(replica)

    def may_ask(self, target: Target) -> bool:
        team = name if (name := self._claimant(target)) in self._state.teams else ""
        return all(each.has_room(MAX_SITE_ATTACHMENTS, team) for each in (self._asked, self._bound))

    def _claimant(self, target: Target) -> str:
        if target.is_start:
            return claimant_of(start) if (start := self._state.starts.get(target.name)) else ""
        return target.name.partition("/")[0] if "/" in target.name else ""

    def _attachment_changed(self, old: Attachment | None, new: Attachment | None) -> None:
        if old:
            self._asked.add(self._holders.pop((Attachment, old.name)), -1)
        if new:
            self._holders[Attachment, new.name] = holder = self._claimant(new.target)
            self._asked.add(holder, 1)

    def _binding_changed(self, old: Binding | None, new: Binding | None) -> None:
        if old:
            self._count(old, self._holders.pop((Binding, old.name)), -1)
        if new:
            self._holders[Binding, new.name] = holder = self._claimant(Target(new.start, is_start=True))
            self._count(new, holder, 1)

    def _count(self, binding: Binding, holder: str, sign: int) -> None:
        self._bound.add(holder, sign)
        for machine in binding.machines:
            self._bound_on[machine].add(holder, sign)
            if not self._bound_on[machine].total:
                del self._bound_on[machine]

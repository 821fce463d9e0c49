"""The world's faults on servers and groups whose attachments come, change and go."""

import asyncio
from collections import Counter
from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from tests.support.agent.fake_agent import FakeAgent, manifest_of
from tests.support.simulation.catalog import Consensus
from tests.support.simulation.referee import Referee
from tests.support.simulation.world import MB, World, play
from weightline.controller.api.attached import summary
from weightline.records import commands
from weightline.records.attachments import Attachment, Binding, Stage, Target
from weightline.records.catalog import Change, Deletion
from weightline.records.loads import HOOK_REFUSED, Goal, LoadKey, Step, Wanted
from weightline.records.reports import Report
from weightline.records.starts import StartSpec, State

ADAPTERS = [manifest_of(f"lora:{index}", **{f"lora{index}": 2 * MB}) for index in range(4)]
NAMES = "xyz"
POISON = "poison"


class AttachmentReferee(Referee):
    """The fake agents check that each file which a server is given is pinned and verified."""

    def __init__(self) -> None:
        super().__init__()
        self.counts: Counter[str] = Counter()
        self._said: set[tuple[str, LoadKey, Step]] = set()

    def hook_failed(self, server: str) -> None:
        """Its agent must stop it, since it may still have what it was told to unload."""
        self._told_to_stop.add(self.adopted.get(server, server))

    def reported(self, report: Report) -> None:
        super().reported(report)
        self._said.update((held.start_id, x.key, x.step) for held in report.holdings for x in held.loads)

    def check_servers(self, name: str) -> None:
        super().check_servers(name)
        for id, server in self.agents[name].servers.items():
            loaded = [key[0] for key, load in server.loads.items() if load.step is Step.LOADED]
            assert len(loaded) == len(set(loaded)), f"{id} has two versions under one name"

    def committed(self, changes: Sequence[Change]) -> None:
        before = dict(self.state.bindings)
        super().committed(changes)
        for change in changes:
            if type(change) is Binding:
                self.counts[change.stage] += 1
                if change.stage is Stage.ATTACHED:
                    assert self._all_said(change, Step.LOADED), f"{change.name} is shown before it is loaded"
                elif change.stage is Stage.FAILED and change.name in before:
                    self._check_released(change)
            elif type(change) is Deletion and change.kind is Binding and change.name in before:
                self._check_released(before[change.name])

    def _check_released(self, binding: Binding) -> None:
        if binding.start in self.state.starts:
            assert self._all_said(binding, Step.GONE), f"{binding.name} lost its lease too soon"

    def _all_said(self, binding: Binding, step: Step) -> bool:
        """The report from which a lost server is adopted has its earlier id."""
        earlier = {id: server for server, id in self.adopted.items()}
        return all(
            any((each, binding.key(rank), step) in self._said for each in (id, earlier.get(id)))
            for rank, id in enumerate(binding.servers)
        )


class AttachmentWorld(World):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self._poisoned = seed % 10 == 0
        self.referee = AttachmentReferee()
        self.consensus = Consensus(self.network, self.referee.committed)

    def _deployed(self) -> tuple[StartSpec, int]:
        spec, replicas = super()._deployed()
        return (replace(spec, machines=2), 1) if self.rng.random() < 0.2 else (spec, max(1, replicas))

    def _hook_fails(self, agent: FakeAgent, wanted: Wanted) -> bool:
        fails = self.storm is not None and self.rng.random() < 0.1
        if fails and wanted.goal is Goal.GONE:
            self.referee.hook_failed(agent.hooks[-1][0])
            self.referee.harmed.add(agent.hooks[-1][0])
        return fails

    async def _autoscale(self) -> None:
        for machine in self.machines:
            machine.agent.hook_fails = partial(self._hook_fails, machine.agent)
        await asyncio.gather(*(self._insist(commands.SaveVersion(each, 1, 0)) for each in ADAPTERS))
        await super()._autoscale()

    async def _request(self) -> None:
        rng, starts = self.rng, self.referee.state.starts
        if rng.random() < 0.15:
            await super()._request()
            return
        target = Target(rng.choice(list(starts)), True) if starts and rng.random() < 0.3 else Target("chat")
        if rng.random() < 0.25:
            await self._insist(commands.Detach(target, rng.choice(NAMES)))
        else:
            replicas = None if target.is_start else rng.choice([None, 1, 2])
            await self._insist(
                commands.Attach(target, rng.choice(NAMES), rng.choice(ADAPTERS).version, replicas)
            )

    async def _strike(self, kind: str, node: object) -> None:
        if kind == "rot":
            node.agent.corrupt(self.rng.choice(ADAPTERS).files[0].digest, self.rng.random() < 0.5)
        await super()._strike(kind, node)

    async def _converge(self) -> None:
        goal = "every server has what is attached to it, and nothing else"
        await self._until(goal, lambda: self._is_as_asked() or self._remedies())
        while remedies := self._remedies():
            await self._insist(remedies[0])
            await self._until(goal, lambda: self._is_as_asked() or self._remedies())
        if self._poisoned:
            await self._poison()
        await super()._converge()
        assert not (self.referee.state.attachments or self.referee.state.bindings), "a record was left behind"
        self.counts += self.referee.counts

    async def _poison(self) -> None:
        """One of two new attachments ends each server some time after its hook."""
        chat, state = Target("chat"), self.referee.state
        if not any(each.is_serving for each in state.replicas_of(chat)):
            return
        poisoning = asyncio.create_task(self._end_poisoned(self.rng.choice([0.02, 0.5, 3])))
        for alias in self.rng.sample([POISON, "innocent"], 2):
            await self._insist(commands.Attach(chat, alias, self.rng.choice(ADAPTERS).version))

        def is_judged() -> bool:
            bad, good = (state.attachments[chat.attachment(alias)] for alias in (POISON, "innocent"))
            return bad.kills >= 3 and good.trusted and summary(state, chat, good.alias).state == "attached"

        await self._until("an attachment that ends servers is told from one that does not", is_judged)
        poisoning.cancel()
        self.counts["poisonings"] += 1

    async def _end_poisoned(self, every_s: float) -> None:
        while True:
            await asyncio.sleep(every_s)
            for agent in (machine.agent for machine in self.machines):
                for id, server in list(agent.servers.items()):
                    if any(key[0] == POISON and x.step is Step.LOADED for key, x in server.loads.items()):
                        self.referee.harmed.add(id)
                        agent.end_server(id)

    def _remedies(self) -> list[commands.Command]:
        """What the manual leaves to an operator."""
        stops = [commands.StopStarts(damaged)] if (damaged := self._damaged()) else []
        held_back = filter(self._is_held_back, self.referee.state.attachments.values())
        return [*stops, *(commands.Attach(x.target, x.alias, x.version, x.replicas) for x in held_back)]

    def _is_held_back(self, wish: Attachment) -> bool:
        """The replica that refused a new version has gone, and each of the others keeps the old one."""
        bindings = self.referee.state.bindings_of.get(wish.name, {}).values()
        keeping = {x.start for x in bindings if x.version != wish.version and x.stage is Stage.ATTACHED}
        is_refused = wish.reason is not None and wish.reason.cause == HOOK_REFUSED and not wish.proven
        new = [x for x in bindings if x.version == wish.version]
        return bool(is_refused and new) and all(x.stage is Stage.STAGING and x.start in keeping for x in new)

    def _damaged(self) -> tuple[str, ...]:
        """The plain starts that never serve again, and whose reason tells their owner to stop them."""
        plain = (each for each in self.referee.state.starts.values() if not (each.deployment or each.member))
        running = (each for each in plain if each.state is State.RUNNING)
        return tuple(each.name for each in running if each.reason and each.reason.cause == "copy_damaged")

    def _is_as_asked(self) -> bool:
        state = self.referee.state
        views = [summary(state, each.target, each.alias) for each in state.attachments.values()]
        recorded = {(id, x.key(rank)) for x in state.bindings.values() for rank, id in enumerate(x.servers)}
        servers = [server for machine in self.machines for server in machine.agent.servers.values()]
        loaded = [key for server in servers for key, x in server.loads.items() if x.step is Step.LOADED]
        return (
            all(view.state == "attached" for view in views)
            and sum(view.wanted for view in views) == len(state.bindings)
            and sorted(key for _, key in recorded) == sorted(loaded)
        )


def simulate_attachments(seed: int) -> Counter[str]:
    return play(AttachmentWorld(seed), f"--attachments --first {seed} --seeds 1")

"""A fleet that can be backed up and restored. The agents' and the scheduler's code are real."""

from collections import deque
from random import Random

from msgspec.structs import replace

from tests.support.agent.fake_agent import FakeAgent
from tests.support.policy.scheduling import manifest
from weightline.controller.recovery import _detaches_in, _settings_in
from weightline.etcd.lasting import Lasting, facts_in
from weightline.etcd.reconciling import reconcile
from weightline.policy.agent import events
from weightline.policy.orders import adoption_for, indirectly_changed, orders_for
from weightline.policy.scheduler import Scheduler, SchedulerSettings
from weightline.policy.state import CatalogState, machines_in
from weightline.records import commands
from weightline.records.catalog import LiveRecord
from weightline.records.deployments import Deployment, DeploymentChanges
from weightline.records.levels import LEVEL
from weightline.records.loads import Ability, Step
from weightline.records.machines import Inventory, Machine, MachineSpec
from weightline.records.orders import Orders
from weightline.records.reasons import Reason
from weightline.records.reports import Presence, Report

SPEC = MachineSpec("r0", 4, 10**9, 10**9, "127.0.0.1:1", {"engine": ("size", "mode")}, "engine")
SPEC = replace(SPEC, level=LEVEL, abilities={"engine": (Ability.ATTACH,)})
MODELS = tuple(map(manifest, ("a:1", "a:2", "a:3", "sql:1", "sql:2")))
TICK_S = 0.5


class Restores:
    def __init__(self, machines: int = 3, seed: int = 0, old_agents: bool = False) -> None:
        """`old_agents` keep no wishes, as those of 0.7.0 do not."""
        self.now, self.generation, self.revision = 1_000_000.0, 0, 0
        self.cut: set[str] = set()
        self.facts = Lasting()
        self._rng, self._old_agents = Random(seed), old_agents
        self._news: deque[Report | Inventory] = deque()
        self._orders: dict[str, Orders] = {}
        self._due: set[str] = set()
        self._processes = dict.fromkeys((f"m{index}" for index in range(machines)), 0)
        self.agents = {m: FakeAgent(m, 10**9, lambda: self.now, self._news.append) for m in self._processes}
        self.restore([])
        for model in MODELS:
            self.submit(commands.SaveVersion(model, gpus=1, warm=0))
        self.run(2)

    @property
    def chat(self) -> Deployment:
        return self.catalog.deployments["chat"]

    def servers(self) -> dict[str, str]:
        """The version of each process that lives."""
        return {id: s.start.spec.version for agent in self.agents.values() for id, s in agent.servers.items()}

    def versions(self) -> list[str]:
        return sorted(self.servers().values())

    def adapters(self) -> dict[str, str]:
        """By server, the version that it has loaded."""
        servers = (each for agent in self.agents.values() for each in agent.servers.items())
        return {id: key[1] for id, s in servers for key, load in s.loads.items() if load.step is Step.LOADED}

    def ask(self, **changes: object) -> Reason | None:
        return self.submit(commands.ChangeDeployment("chat", DeploymentChanges(**changes), create=True))

    def change(self, **changes: object) -> None:
        assert self.ask(**changes) is None
        self.run(30)

    def back_up(self) -> list[LiveRecord]:
        return [record for table in self.catalog.tables.values() for record in table.values()]

    def restore(self, backup: list[LiveRecord], with_facts: bool = True, awaits_facts: bool = False) -> None:
        self.generation, self.revision, self.catalog = self.generation + 1, 1, CatalogState()
        for record in backup:
            self.catalog.apply(record)
        facts = self.facts if with_facts else Lasting()
        for change in list(reconcile(self.catalog, facts, None, self.now, *[True] * awaits_facts)):
            self.catalog.apply(change)
        self._news.clear()
        self._orders.clear()
        self.scheduler = Scheduler(SchedulerSettings(), self._rng)
        self.scheduler.committed(self.generation, self.revision, self.now)
        self.scheduler.follow(self.catalog, self.now)
        self.scheduler.lead(self.generation, self.now)

    def restart(self, name: str, loses_power: bool = False) -> None:
        self.agents[name].lose_power(self._rng) if loses_power else self.agents[name].restart()
        self._processes[name] += 1

    def crash(self, version: str) -> None:
        id = next(id for id, each in self.servers().items() if each == version)
        next(agent for agent in self.agents.values() if id in agent.servers).end_server(id)

    def submit(self, command: commands.Command) -> Reason | None:
        refusal = self.scheduler.submit(command, self.now).refusal
        self._commit()
        return refusal

    def run(self, seconds: float) -> None:
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            for name in self._rng.sample(sorted(self.agents), len(self.agents)):
                if name in self.cut:
                    self.scheduler.set_presence(name, Presence.SILENT, self.now)
                else:
                    self._exchange(name, self.agents[name])
                self._commit()

    def _exchange(self, name: str, agent: FakeAgent) -> None:
        if (state := agent.state).generation != self.generation:
            known_as = f"{name} {self._processes[name]}", state.incarnation, state.generation
            assert self.submit(commands.RegisterAgent(name, f"key-{name}", *known_as, SPEC)) is None
            agent.tell(events.Welcomed(self.generation, self.catalog.machines[name].incarnation))
            self._due.add(name)
        self.scheduler.set_presence(name, Presence.HEARD, self.now)
        if name in self._due:
            self._due.remove(name)
            orders = orders_for(self.catalog, self.catalog.machines[name], self.generation, self.revision)
            self._orders[name] = replace(orders, wishes=(), attached=()) if self._old_agents else orders
            agent.tell(events.ManifestsArrived(MODELS))
            agent.tell(self._orders[name])
        while chores := agent.chores():
            chores[0]()
        while self._news:
            if isinstance(news := self._news.popleft(), Report) and self._old_agents:
                news = replace(news, holdings=tuple(replace(h, was_draining=False) for h in news.holdings))
            self.scheduler.hear(news, self.now)
            orders = isinstance(news, Report) and self._orders.get(news.machine)
            if orders and (adoption := adoption_for(news, orders)):
                self._commit()
                self.submit(adoption)

    def _commit(self) -> None:
        transitions = list(map(self.catalog.apply, self.scheduler.step(self.now).changes))
        self.revision += 1
        self.scheduler.committed(self.generation, self.revision, self.now)
        self._due.update(machines_in(transitions, (Machine,)), indirectly_changed(self.catalog, transitions))
        settings = dict(_settings_in(transitions, (self.generation, self.revision)))
        retired = facts_in("", (new for _, new in transitions)).retired
        detached = dict(_detaches_in(self.catalog, transitions, (self.generation, self.revision)))
        self.facts = self.facts.merged(Lasting(settings=settings, retired=retired, detached=detached))

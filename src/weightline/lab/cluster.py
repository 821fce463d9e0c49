"""A whole cluster on this machine, each node a process of its own with a folder for a disk."""

import errno
import fcntl
import shutil
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Literal

from weightline.client import Client
from weightline.common.config import MEMORY_DIR
from weightline.lab.addresses import plan_machines, plan_nodes
from weightline.lab.blueprint import Blueprint, Kind, Layout, Node, Options
from weightline.lab.cuts.switch import CUT_INBOUND, CUT_OUTBOUND
from weightline.lab.disks import remove_tree
from weightline.lab.launch import Launch
from weightline.lab.processes import NodeProcesses
from weightline.lab.wan.calls import Counts, Crossed, ask
from weightline.policy.agent.layout import memory_folder
from weightline.records.mirrors import FIRST_NAME
from weightline.records.reasons import Code, WeightlineError

Action = Literal["kill", "crash", "restart", "power", "pause", "resume", "cut", "cut-in", "cut-out", "heal"]

_SWITCH_FLAGS = {"cut": CUT_INBOUND | CUT_OUTBOUND, "cut-in": CUT_INBOUND, "cut-out": CUT_OUTBOUND, "heal": 0}
_SITE = "site:"
_SERVER_GRACE_S = 10.0
_SITES_ASKED_AT_ONCE = 8


class LocalCluster:
    """A cluster on this machine, or several sites around one origin.

    It keeps no state but its folder, so any number of threads and processes may act on one cluster.
    """

    def __init__(self, root: Path | str) -> None:
        self.layout = Layout(root)

    def client(self, site: str | None = None) -> Client:
        """Of the first site, if none is named."""
        return Client.from_file(self.layout.cluster_file_of(site))

    def nodes(self, *roles: Kind) -> list[Node]:
        return self.layout.read_blueprint().of(*roles)

    def processes(self) -> NodeProcesses:
        return NodeProcesses(self.layout, self.layout.read_blueprint())

    def up(self, **options: object) -> Blueprint:
        """Starts whatever is not running and returns once all is ready. Takes the fields of `Options`.

        On a used folder, options that are left out stay as they were.
        """
        # Imported late here and below, so that `fault` stays quick.
        from weightline.etcd.supervisor.binary import find_etcd

        is_new = not self.layout.blueprint.exists()
        if is_new:
            Options().merged(options)
            self._check_unused()
        # Here, so that a first download happens once and its failure is shown.
        find_etcd(None)
        try:
            for folder in (self.layout.run, self.layout.logs):
                folder.mkdir(parents=True, exist_ok=True)
        except OSError as error:
            raise WeightlineError(
                Code.BAD_REQUEST, f"cannot make a cluster in {self.layout.root}: {error.strerror}"
            ) from None
        with self._lock():
            is_new = not self.layout.blueprint.exists()
            try:
                return self._bring_up(options, is_new)
            except WeightlineError as error:
                # A claim keeps other clusters off a port, but not a program that asks for that very one.
                if not (is_new and f"[Errno {errno.EADDRINUSE}]" in str(error)):
                    raise
            return self._bring_up(options, is_new)

    def _bring_up(self, options: dict[str, object], is_new: bool) -> Blueprint:
        with ExitStack() as claims:
            try:
                blueprint = self._create(options, claims) if is_new else self._reopen(options)
                self._start_all(blueprint, is_new)
            except BaseException:
                if is_new:
                    self._discard()
                raise
        return blueprint

    def add(self, machines: int, site: str | None = None) -> Blueprint:
        """Adds empty machines to a running cluster, by default to its first site. Any faults stay."""
        from weightline.lab.provision import provision_machines

        self.layout.read_blueprint()
        if machines < 1:
            raise WeightlineError(Code.BAD_REQUEST, f"cannot add {machines} machines; give 1 or more")
        with self._lock():
            old = self.layout.read_blueprint()
            site = old.options.site_names[0] if site is None else _site_named(old, site)
            if not any(map(NodeProcesses(self.layout, old).own, _names(old.in_site(site, Kind.CONTROLLER)))):
                raise WeightlineError(
                    Code.CONFLICT,
                    f"no controller is running; run `weightline up --dir {self.layout.root}` first",
                )
            options = old.options.with_more(machines, site)
            added = plan_machines(old, machines, site)
            blueprint = Blueprint(old.root, options, (*old.nodes, *added))
            provision_machines(self.layout, blueprint, added)
            self._set_switches(_names(added), 0)
            launch = Launch(self.layout, blueprint, NodeProcesses(self.layout, blueprint))
            launch.start(added)
        launch.wait_until_listening()
        with Client.from_file(self.layout.cluster_file_of(site), timeout_s=2.0) as client:
            launch.wait_for("to be ready", lambda: _not_ready(client, _names(added)), 0.05)
        return blueprint

    def crossed(self) -> list[Crossed]:
        """The bytes that have passed between sites, and between them and the origin, since `up`."""
        carriers = self.layout.read_blueprint().carriers()
        return [each for node in carriers for each in ask(node.addresses["carrier"], Counts(), list[Crossed])]

    def down(self) -> None:
        blueprint = self.layout.read_blueprint()
        processes = NodeProcesses(self.layout, blueprint)
        with self._lock():
            # All at once and first, so that the catalog keeps no trace of a half-stopped cluster.
            processes.kill(_names(blueprint.of(Kind.CONTROLLER, Kind.ORIGIN, Kind.SWITCH)))
            processes.terminate(_names(blueprint.of(Kind.AGENT)), _SERVER_GRACE_S)
            self._lose_memory(_names(blueprint.of(Kind.AGENT)))

    def fault(self, action: Action, *targets: str) -> None:
        """A target is a node, or `site:NAME`. The nodes of a cut site still reach each other."""
        blueprint = self.layout.read_blueprint()
        nodes = select(blueprint, targets)
        if action in _SWITCH_FLAGS:
            self._set_switches(targets, _SWITCH_FLAGS[action])
            return
        names, processes = _names(nodes), NodeProcesses(self.layout, blueprint)
        launch = Launch(self.layout, blueprint, processes)
        with self._lock():
            match action:
                case "kill":
                    processes.kill(names)
                    self._lose_memory(names)
                case "crash":
                    processes.crash(names)
                case "pause":
                    processes.pause(names)
                case "resume":
                    processes.resume(names)
                case "restart" | "power":
                    switch = [node for node in blueprint.of(Kind.SWITCH) if not processes.own(node.name)]
                    (processes.kill if action == "power" else processes.crash)(names)
                    self._lose_memory(names if action == "power" else [])
                    self._clear_remains(processes, nodes)
                    launch.start([*switch, *nodes])
                case _:
                    raise WeightlineError(Code.BAD_REQUEST, f"{action!r} is not a fault")
        launch.wait_until_listening()

    def _lose_memory(self, machines: list[str]) -> None:
        for name in machines:
            folder = memory_folder(str(self.layout.disk(name).resolve()), MEMORY_DIR)
            shutil.rmtree(folder, ignore_errors=True)

    def wipe(self, name: str) -> None:
        """Empties the disk of a node that has been killed."""
        remove_tree(self.layout.disk(name))
        self.layout.disk(name).mkdir()

    def _check_unused(self) -> None:
        for path in (self.layout.cluster_file, self.layout.disks, self.layout.sites):
            if path.exists():
                raise WeightlineError(
                    Code.CONFLICT, f"{path} exists but was not made by `weightline up`; choose another --dir"
                )

    def _create(self, given: dict[str, object], claims: ExitStack) -> Blueprint:
        from weightline.lab.provision import provision

        options = Options().merged(given)
        blueprint = Blueprint(str(self.layout.root), options, plan_nodes(options, claims))
        provision(self.layout, blueprint)
        return blueprint

    def _reopen(self, given: dict[str, object]) -> Blueprint:
        from weightline.lab.provision import amend

        old = self.layout.read_blueprint()
        new = Blueprint(str(self.layout.root), old.options.merged(given), old.nodes)
        wanted = _fixed_options(new.options)
        for name, count in _fixed_options(old.options).items():
            if count != wanted[name]:
                raise WeightlineError(
                    Code.CONFLICT,
                    f"the cluster in {self.layout.root} has {count} {name}; "
                    f"leave out --{name} to bring it back, or choose another --dir",
                )
        if new != old:
            if NodeProcesses(Layout(old.root), old).find(_names(old.nodes)):
                raise WeightlineError(
                    Code.CONFLICT,
                    f"the cluster is up with other options; run `weightline down --dir {old.root}` first",
                )
            amend(self.layout, new)
        return new

    def _start_all(self, blueprint: Blueprint, is_new: bool) -> None:
        processes = NodeProcesses(self.layout, blueprint)
        sites = blueprint.options.site_names
        self._set_switches([*_names(blueprint.nodes), *(_SITE + site for site in sites if site)], 0)
        stopped = [node for node in blueprint.nodes if not processes.own(node.name)]
        self._clear_remains(processes, stopped)
        processes.resume(_names(blueprint.nodes))
        launch, carriers = Launch(self.layout, blueprint, processes), blueprint.carriers()
        launch.start(node for node in stopped if node in carriers)
        launch.wait_until_listening()
        launch.start(node for node in stopped if node.role is not Kind.AGENT and node not in carriers)
        launch.wait_until_listening()
        with ExitStack() as exits:
            pool = exits.enter_context(ThreadPoolExecutor(_SITES_ASKED_AT_ONCE))
            files = {site: self.layout.cluster_file_of(site) for site in sites}
            clients = {
                s: exits.enter_context(Client.from_file(path, timeout_s=2.0)) for s, path in files.items()
            }

            def wait_for(what: str, role: Kind, lacking: Callable[[Client, list[str]], list[str]]) -> None:
                left = {site: _names(blueprint.in_site(site, role)) for site in sites}

                def missing() -> list[str]:
                    asked = [site for site in left if left[site]]
                    left.update(
                        zip(asked, pool.map(lambda s: lacking(clients[s], left[s]), asked), strict=True)
                    )
                    return [name for names in left.values() for name in names]

                launch.wait_for(what, missing, 0.05 + sum(map(len, left.values())) / 2000)

            wait_for("to join the catalog", Kind.CONTROLLER, _not_voting)
            if not is_new:
                # A machine that an operator has forgotten is turned away, and the rest must still come up.
                known = {name for client in clients.values() for name in _known_machines(client, launch)}
                launch.dispensable = set(_names(blueprint.of(Kind.AGENT))) - known
            launch.start(node for node in stopped if node.role is Kind.AGENT)
            launch.wait_until_listening()
            wait_for("to be ready", Kind.AGENT, _not_ready)
            if blueprint.options.sites:
                wait_for("to reach the other sites", Kind.CONTROLLER, partial(_not_linked, sites))
            if blueprint.options.mirror and is_new:
                trusted = {each: clients[each] for each in sites if not blueprint.options.site(each).guest}
                launch.wait_for("to be added", lambda: _without_mirror(trusted.values()), 0.1)
            if blueprint.options.sites and is_new:
                from weightline.lab.provision import begin_register

                pool.submit(begin_register, self.layout, blueprint).result()

    def _clear_remains(self, processes: NodeProcesses, nodes: Sequence[Node]) -> None:
        """Ends what is left of nodes that are about to start again.

        An agent's servers stay, for it to adopt.
        """
        processes.kill([node.name for node in nodes if node.role is not Kind.AGENT])
        processes.resume([node.name for node in nodes if node.role is Kind.AGENT])

    def _discard(self) -> None:
        """Deletes a cluster that never came up. It holds no data, and the next try may want other options."""
        if self.layout.blueprint.exists():
            self.processes().kill(_names(self.layout.read_blueprint().nodes))
        for file in (self.layout.blueprint, self.layout.cluster_file):
            file.unlink(missing_ok=True)
        for folder in (self.layout.disks, self.layout.configs, self.layout.sites):
            shutil.rmtree(folder, ignore_errors=True)

    def _set_switches(self, targets: Iterable[str], flags: int) -> None:
        for target in targets:
            path = self.layout.gate_file(target)
            path.touch()
            # In place and never truncated: the node has it mapped.
            with open(path, "r+b") as file:
                file.write(bytes([flags]))

    @contextmanager
    def _lock(self) -> Iterator[None]:
        with open(self.layout.run / "lock", "wb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield


def _fixed_options(options: Options) -> dict[str, object]:
    """What cannot change once a cluster has been made, as it is named in messages."""
    counts = [str(options.machines_in(site)) for site in options.site_names]
    return {
        "sites": ", ".join(site.name for site in options.sites) + " as its" if options.sites else "no",
        "machines": counts[0] if len(set(counts)) == 1 else " + ".join(counts),
        "controllers": options.controllers,
        "racks": options.racks,
        "mirror": {False: "no", True: "a", "same-device": "a same-device"}[options.mirror],
    }


def _names(nodes: Sequence[Node]) -> list[str]:
    return [node.name for node in nodes]


def _site_named(blueprint: Blueprint, name: str) -> str:
    if name not in blueprint.options.site_names:
        known = ", ".join(site.name for site in blueprint.options.sites) or "none, since `up` had no --sites"
        raise WeightlineError(Code.NOT_FOUND, f"there is no site {name!r}; this cluster has {known}")
    return name


def select(blueprint: Blueprint, targets: Sequence[str]) -> list[Node]:
    """The nodes that these names of nodes and of sites stand for."""
    nodes = {node.name: node for node in blueprint.nodes if node.role is not Kind.SWITCH}
    names = []
    for target in targets:
        if target.startswith(_SITE):
            site = _site_named(blueprint, target.removeprefix(_SITE))
            names += _names(blueprint.in_site(site, Kind.CONTROLLER, Kind.AGENT))
        else:
            names.append(target)
    if names and all(name in nodes for name in names):
        return [nodes[name] for name in dict.fromkeys(names)]
    groups = filter(None, (_names(blueprint.of(role)) for role in (Kind.AGENT, Kind.CONTROLLER)))
    spans = (f"{group[0]} to {group[-1]}" if group[1:] else group[0] for group in groups)
    known = ", ".join((*spans, *_names(blueprint.of(Kind.ORIGIN))))
    if any(node.site for node in nodes.values()):
        known += f", and {_SITE}NAME stands for a whole site"
    unknown = next((f"there is no node {name!r}" for name in names if name not in nodes), "name a node")
    raise WeightlineError(Code.NOT_FOUND, f"{unknown}; this cluster has {known}")


def _not_voting(client: Client, names: list[str]) -> list[str]:
    try:
        cluster = client.cluster()
    except WeightlineError:
        return names
    voting = {member.name for member in cluster.controllers if member.state == "voting"}
    return [name for name in names if name not in voting or not cluster.leader]


def _not_linked(own: Sequence[str | None], client: Client, names: list[str]) -> list[str]:
    try:
        sites = list(client.sites())
    except WeightlineError:
        return names
    return names if not sites or any(site.name in own and site.state != "reachable" for site in sites) else []


def _without_mirror(clients: Iterable[Client]) -> list[str]:
    with suppress(WeightlineError):
        if all(client.mirrors(progress=False) for client in clients):
            return []
    return [FIRST_NAME]


def _known_machines(client: Client, launch: Launch) -> set[str]:
    known: set[str] = set()

    def unanswered() -> list[str]:
        try:
            known.update(machine.name for machine in client.machines())
        except WeightlineError:
            return ["c0"]
        return []

    launch.wait_for("to list the machines", unanswered)
    return known


def _not_ready(client: Client, names: list[str]) -> list[str]:
    try:
        heard = {machine.name for machine in client.machines() if machine.state not in ("silent", "dead")}
    except WeightlineError:
        return names
    return [name for name in names if name not in heard]

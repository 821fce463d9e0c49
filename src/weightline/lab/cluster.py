"""A whole cluster on this machine, each node a process of its own with a folder for a disk."""

import fcntl
import shutil
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Literal

import msgspec

from weightline.client import Client
from weightline.lab.addresses import plan_nodes
from weightline.lab.blueprint import Blueprint, Kind, Layout, Node, Options
from weightline.lab.cuts.switch import CUT_INBOUND, CUT_OUTBOUND
from weightline.lab.disks import remove_tree
from weightline.lab.launch import Launch
from weightline.lab.processes import NodeProcesses
from weightline.records.reasons import Code, WeightlineError

Action = Literal["kill", "crash", "restart", "pause", "resume", "cut", "cut-in", "cut-out", "heal"]

_SWITCH_FLAGS = {"cut": CUT_INBOUND | CUT_OUTBOUND, "cut-in": CUT_INBOUND, "cut-out": CUT_OUTBOUND, "heal": 0}
_FIXED_OPTIONS = ("machines", "controllers", "racks")
_SERVER_GRACE_S = 10.0


class LocalCluster:
    """A cluster on this machine.

    It keeps no state but its folder, so any number of threads and processes may act on one cluster.
    """

    def __init__(self, root: Path | str) -> None:
        self.layout = Layout(root)

    def client(self) -> Client:
        return Client.from_file(self.layout.cluster_file)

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
            _merge(Options(), options)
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
        with self._lock(), ExitStack() as claims:
            is_new = not self.layout.blueprint.exists()
            try:
                blueprint = self._create(options, claims) if is_new else self._reopen(options)
                self._start_all(blueprint, is_new)
            except BaseException:
                if is_new:
                    self._discard()
                raise
        return blueprint

    def down(self) -> None:
        blueprint = self.layout.read_blueprint()
        processes = NodeProcesses(self.layout, blueprint)
        with self._lock():
            # All at once and first, so that the catalog keeps no trace of a half-stopped cluster.
            processes.kill(_names(blueprint.of(Kind.CONTROLLER, Kind.ORIGIN, Kind.SWITCH)))
            processes.terminate(_names(blueprint.of(Kind.AGENT)), _SERVER_GRACE_S)

    def fault(self, action: Action, *names: str) -> None:
        blueprint = self.layout.read_blueprint()
        nodes = _select(blueprint, names)
        processes = NodeProcesses(self.layout, blueprint)
        if action in _SWITCH_FLAGS:
            self._set_switches(nodes, _SWITCH_FLAGS[action])
            return
        launch = Launch(self.layout, blueprint, processes)
        with self._lock():
            match action:
                case "kill":
                    processes.kill(names)
                case "crash":
                    processes.crash(names)
                case "pause":
                    processes.pause(names)
                case "resume":
                    processes.resume(names)
                case "restart":
                    switch = [node for node in blueprint.of(Kind.SWITCH) if not processes.own(node.name)]
                    processes.crash(names)
                    self._clear_remains(processes, nodes)
                    launch.start([*switch, *nodes])
                case _:
                    raise WeightlineError(Code.BAD_REQUEST, f"{action!r} is not a fault")
        launch.wait_until_listening()

    def wipe(self, name: str) -> None:
        """Empties the disk of a node that has been killed."""
        remove_tree(self.layout.disk(name))
        self.layout.disk(name).mkdir()

    def _check_unused(self) -> None:
        for path in (self.layout.cluster_file, self.layout.disks):
            if path.exists():
                raise WeightlineError(
                    Code.CONFLICT, f"{path} exists but was not made by `weightline up`; choose another --dir"
                )

    def _create(self, given: dict[str, object], claims: ExitStack) -> Blueprint:
        from weightline.lab.provision import provision

        options = _merge(Options(), given)
        blueprint = Blueprint(str(self.layout.root), options, plan_nodes(options, claims))
        provision(self.layout, blueprint)
        return blueprint

    def _reopen(self, given: dict[str, object]) -> Blueprint:
        from weightline.lab.provision import amend

        old = self.layout.read_blueprint()
        new = Blueprint(str(self.layout.root), _merge(old.options, given), old.nodes)
        for name in _FIXED_OPTIONS:
            if (count := getattr(old.options, name)) != getattr(new.options, name):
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
        self._set_switches(blueprint.nodes, 0)
        stopped = [node for node in blueprint.nodes if not processes.own(node.name)]
        self._clear_remains(processes, stopped)
        processes.resume(_names(blueprint.nodes))
        launch = Launch(self.layout, blueprint, processes)
        launch.start(node for node in stopped if node.role is not Kind.AGENT)
        launch.wait_until_listening()
        controllers, agents = _names(blueprint.of(Kind.CONTROLLER)), _names(blueprint.of(Kind.AGENT))
        with Client.from_file(self.layout.cluster_file, timeout_s=2.0) as client:
            launch.wait_for("to join the catalog", lambda: _not_voting(client, controllers), 0.05)
            if not is_new:
                # A machine that an operator has forgotten is turned away, and the rest must still come up.
                launch.dispensable = set(agents) - _known_machines(client, launch)
            launch.start(node for node in stopped if node.role is Kind.AGENT)
            launch.wait_until_listening()
            launch.wait_for("to be ready", lambda: _not_ready(client, agents), 0.05 + len(agents) / 2000)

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
        for folder in (self.layout.disks, self.layout.configs):
            shutil.rmtree(folder, ignore_errors=True)

    def _set_switches(self, nodes: Sequence[Node], flags: int) -> None:
        for node in nodes:
            path = self.layout.gate_file(node.name)
            path.touch()
            # In place and never truncated: the node has it mapped.
            with open(path, "r+b") as file:
                file.write(bytes([flags]))

    @contextmanager
    def _lock(self) -> Iterator[None]:
        with open(self.layout.run / "lock", "wb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield


def _merge(options: Options, given: dict[str, object]) -> Options:
    try:
        return msgspec.convert(msgspec.structs.asdict(options) | given, Options)
    except msgspec.ValidationError as error:
        problem, _, field = str(error).partition(" - at `$.")
        name = field.rstrip("`").partition("[")[0]
        cause = f"{name} cannot be {given[name]}: {problem.replace('`', '').lower()}" if name else problem
        raise WeightlineError(Code.BAD_REQUEST, cause) from None


def _names(nodes: Sequence[Node]) -> list[str]:
    return [node.name for node in nodes]


def _select(blueprint: Blueprint, names: Sequence[str]) -> list[Node]:
    nodes = {node.name: node for node in blueprint.nodes if node.role is not Kind.SWITCH}
    if names and all(name in nodes for name in names):
        return [nodes[name] for name in dict.fromkeys(names)]
    groups = filter(None, (_names(blueprint.of(role)) for role in (Kind.AGENT, Kind.CONTROLLER, Kind.ORIGIN)))
    known = ", ".join(f"{group[0]} to {group[-1]}" if group[1:] else group[0] for group in groups)
    unknown = next((f"there is no node {name!r}" for name in names if name not in nodes), "name a node")
    raise WeightlineError(Code.NOT_FOUND, f"{unknown}; this cluster has {known}")


def _not_voting(client: Client, names: list[str]) -> list[str]:
    try:
        cluster = client.cluster()
    except WeightlineError:
        return names
    voting = {member.name for member in cluster.controllers if member.state == "voting"}
    return [name for name in names if name not in voting or not cluster.leader]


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

"""One host's part in the run of a full site. Run each step on every host, as root.

    python -m bench.fleet.host SETUP ME WORK LOGS STEP...

SETUP is the folder that plan.py made, ME is this host's name there, WORK is on the disk under test, and LOGS
is on another. A step must have ended on all hosts before the next begins, but `pack` may come at any time.

    up                  start the controllers and the origin, publish the versions, and fill the disks
    join                start the agents, and wait until all are ready
    play AT [SCENE...]  follow the timetable of scenes.py from the Unix time AT
    pack FOLDER         put the logs into an archive there, for report.py
    down                end everything

`play` leaves out what is past. So if you really cut the power in that scene, run it again on those hosts.
"""

import argparse
import io
import os
import shutil
import sys
import sysconfig
import tarfile
import tempfile
import time
import uuid
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil

import weightline
from bench.fleet import loads, server
from bench.fleet.caller import RUNTIME, Caller
from bench.fleet.notes import Notes, note_process, process_of, sleep_until
from bench.fleet.plan import GPUS, Plan
from bench.fleet.scenes import BY_NAME, CHECKED_AFTER_S, STRUCK_AFTER_S, Fault, timetable
from bench.real_machines import wiring
from bench.real_machines.trial import Node, has_exactly, original_in
from weightline.agent.store.directory import FORMAT_FILE
from weightline.lab.bench.preloading import fill_disks
from weightline.policy.agent import layout

METER = "meter"
_LOOK_AHEAD_S = 1.5
"""Who leads is asked this much earlier, or a successor would be killed too."""
_BOOT_ID = "/proc/sys/kernel/random/boot_id"


class Host:
    def __init__(self, setup: Path, me: str, work: Path, logs: Path) -> None:
        self.plan, self.setup, self.me, self.work, self.logs = Plan.load(setup), setup, me, work, logs
        self.nodes = [node for node in self.plan.nodes.values() if node.host == me]
        self.role = self.nodes[0].role if self.nodes else "client"
        self.agents = self.nodes if self.role == "agent" else []
        # A controller's link is not capped, and it must see where its callers are.
        self.wired = [] if self.role == "controller" else self.nodes
        self.router = wiring.router_of(self.wired[0]) if self.wired else None
        self.memory = Path("/dev/shm", f"fleet-{me}")

    def up(self) -> None:
        self.down()
        for folder in (self.work, self.logs):
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir(parents=True)
        if self.wired:
            wiring.wire(self.plan, self.wired)
        if self.agents:
            self._configure_agents()
            self._fill_disks()
        else:
            for node in self.nodes:
                shutil.copytree(self.setup / node.name, self.work / node.name)
            self.start()
        os.sync()
        if self.me == self.plan.client_host:
            loads.publish_catalog(self.setup, self.logs)

    def join(self) -> None:
        self.start()
        if self.me == self.plan.client_host:
            Caller(self.setup, self.logs).await_machines()

    def play(self, at: float, scenes: list[str]) -> None:
        table = list(timetable(at, scenes))
        if self.me == self.plan.client_host:
            loads.play(self.setup, self.logs, table)
            return
        for begins, scene in table:
            if scene.fault:
                self._suffer(scene.fault, begins + STRUCK_AFTER_S)
            if scene.load == "dump" and self.agents:
                sleep_until(begins + CHECKED_AFTER_S)
                self._check_disks()

    def pack(self, folder: Path) -> None:
        with tarfile.open(folder / f"{self.me}.tar.xz", "w:xz", preset=3) as archive:
            for path in self.logs.glob("*.log"):
                data, member = path.read_bytes(), tarfile.TarInfo(path.name)
                member.size = len(data)
                archive.addfile(member, io.BytesIO(data))

    def down(self) -> None:
        self._kill_tree(METER)
        self.kill()
        shutil.rmtree(self.memory, ignore_errors=True)

    def start(self) -> None:
        """Whatever does not run."""
        if self.agents:
            self.memory.mkdir(exist_ok=True)
        for node in self.nodes:
            options = {"dir": self.work / node.name}
            if self.agents:
                options |= {"join": ",".join(self.plan.join_addresses), "host": self.me, "port": node.port}
                options |= {"gateway": "off", "runtimes": self.logs / "runtimes.toml"}
            before = wiring.inside(node.name if self.wired else None)
            if (boot := self.logs / f"{node.name}.boot").exists():
                before += [
                    "unshare",
                    "-m",
                    "sh",
                    "-c",
                    f'mount --bind "$0" {_BOOT_ID} && exec "$@"',
                    str(boot),
                ]
            self._spawn(
                node.name, before, "weightline", node.role, *(f"--{k}={v}" for k, v in options.items())
            )
        metered = (self.work, self.logs, self.role, *(node.name for node in self.nodes))
        self._spawn(METER, wiring.inside(self.router), "bench.fleet.meter", *metered)

    def kill(self) -> None:
        """The machines with their servers, or the controller with its etcd."""
        for node in self.nodes:
            if self.wired:
                wiring.kill_all_in(node.name)
            else:
                self._kill_tree(node.name)

    def kill_agents(self) -> None:
        """Their servers live on."""
        for process in filter(None, (process_of(self.logs, node.name) for node in self.agents)):
            process.kill()
        while any(process_of(self.logs, node.name) for node in self.agents):
            time.sleep(0.02)

    def lose_power(self) -> None:
        """Nobody is told of it. Unsynced writes survive, unless the host really loses power."""
        self.cut_off()
        self.kill()

    def boot(self) -> None:
        self.kill()
        shutil.rmtree(self.memory)
        for node in self.agents:
            (self.logs / f"{node.name}.boot").write_text(f"{uuid.uuid4()}\n")
        self.reconnect()
        self.start()

    def cut_off(self) -> None:
        wiring.set_uplink(self.router, False)

    def reconnect(self) -> None:
        wiring.set_uplink(self.router, True)

    def _suffer(self, fault: Fault, at: float) -> None:
        is_struck = self.me in fault.machine_hosts(self.plan)
        if fault.strikes_leader and self.role == "controller":
            sleep_until(at - _LOOK_AHEAD_S)
            is_struck = Caller(self.setup, self.logs).client.cluster().leader == self.nodes[0].name
        steps = ((at, fault.strike), (at + fault.lasts_s, fault.mend)) if is_struck else ()
        for due, action in [step for step in steps if step[0] > time.time()]:
            sleep_until(due)
            Notes(self.logs).add("faults", action=action)
            getattr(self, action)()

    def _configure_agents(self) -> None:
        packages = (str(Path(weightline.__file__).parents[1]), sysconfig.get_path("purelib"))
        command = [sys.executable, "-IS", server.__file__, "{model_dir}", "{digest}", "{host}", "{port}"]
        runtime = {"command": [*command, *packages], "params": {"digest": ""}, "ready": {"http": "/health"}}
        (self.logs / "runtimes.toml").write_bytes(msgspec.toml.encode({"runtimes": {RUNTIME: runtime}}))
        for node in self.agents:
            for folder in layout.STORE_FOLDERS:
                (self._store(node) / folder).mkdir(parents=True)
            (self._store(node) / FORMAT_FILE).touch()
            shutil.copy(self.setup / "join.token", self.work / node.name)
            settings = {"name": node.name, "dir": "store", "rack": node.rack, "gpus": GPUS, "host": self.me}
            settings |= {"disk_bytes": self.plan.disk_bytes, "peer_address": node.address()}
            settings |= {"memory_bytes": self.plan.memory_bytes, "memory_dir": str(self.memory)}
            # Enrolment fills these in.
            settings |= {"credentials": "credentials", "controllers": self.plan.join_addresses}
            settings |= {"origin": {"url": f"https://{self.plan.origin.address()}"}}
            (self.work / node.name / "config.toml").write_bytes(msgspec.toml.encode(settings))

    def _fill_disks(self) -> None:
        held = {self._store(node): self.plan.held(node) for node in self.agents}
        with tempfile.TemporaryDirectory() as folder:
            originals = {
                each: original_in(self.plan.write(self.plan.model(each), Path(folder, each)), each)
                for each in set().union(*held.values())
            }
            fill_disks({store: [originals[each] for each in versions] for store, versions in held.items()})

    def _check_disks(self) -> None:
        """A copy that is evicted before its turn is neither right nor wrong."""
        holders, found = defaultdict(list), {}
        for node in self.agents:
            servers = list(filter(None, map(_start_served_by, wiring.pids_in(node.name))))
            found[node.name] = {"servers": servers, "right": [], "wrong": [], "gone": []}
            for folder in (self._store(node) / layout.COPIES).iterdir():
                holders[layout.version_in(folder.name)].append((node.name, folder))
        for version, copies in holders.items():
            content = dict(self.plan.contents(self.plan.model(version)))
            for name, folder in copies:
                try:
                    verdict = "right" if has_exactly(folder, content) else "wrong"
                except FileNotFoundError:
                    verdict = "gone"
                found[name][verdict].append(version)
        Notes(self.logs).add("disks", machines=found)

    def _spawn(self, name: str, before: list[str], module: str, *arguments: object) -> None:
        if not process_of(self.logs, name):
            note_process(
                self.logs, name, wiring.spawn(self.logs / f"{name}.log", before, module, *arguments).pid
            )

    def _kill_tree(self, name: str) -> None:
        if top := process_of(self.logs, name):
            for process in (top, *top.children(recursive=True)):
                with suppress(psutil.Error):
                    process.kill()

    def _store(self, node: Node) -> Path:
        return self.work / node.name / "store"


def _start_served_by(pid: int) -> str | None:
    with suppress(psutil.Error):
        if (process := psutil.Process(pid)).cmdline()[2:3] == [server.__file__]:
            return process.environ().get("WEIGHTLINE_START_ID")
    return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name in ("setup", "me", "work", "logs"):
        parser.add_argument(name, type=str if name == "me" else lambda text: Path(text).absolute())
    commands = parser.add_subparsers(dest="step", required=True)
    steps = {name: commands.add_parser(name) for name in ("up", "join", "play", "pack", "down")}
    steps["play"].add_argument("at", type=float)
    steps["play"].add_argument("scenes", nargs="*", help=", ".join(BY_NAME))
    steps["pack"].add_argument("folder", type=Path)
    options = vars(parser.parse_args())
    host = Host(*(options.pop(name) for name in ("setup", "me", "work", "logs")))
    getattr(host, options.pop("step"))(**options)


if __name__ == "__main__":
    main()

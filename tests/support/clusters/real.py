"""A cluster made by the commands of docs/runbooks/install.md, with a loopback address for each host."""

import json
import os
import random
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO

import psutil

from tests.support.clusters.local import PATIENCE_S, eventually
from tests.support.processes import all_processes
from weightline.client import Client
from weightline.lab.disks import remove_tree
from weightline.net.pki.identity import Credentials
from weightline.records.reasons import WeightlineError


class RealCluster:
    def __init__(
        self,
        root: Path,
        controllers: int,
        release: Path | None = None,
        origin: str = "",
        init: Sequence[object] = (),
        network: str = "",
    ) -> None:
        """`origin` is the host of another cluster's, which this one shares. `init` replaces that option."""
        rng = random.SystemRandom()
        self.root = root
        self.release = release
        """The source folder of another release, which then runs every command."""
        self.setup = root / "setup"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._network = network or f"127.{rng.randint(2, 254)}.{rng.randint(0, 255)}"
        self._hosts: dict[str, str] = {}
        self._orphans: list[psutil.Process] = []
        self.controllers = [f"c{index}" for index in range(controllers)]
        if not controllers:
            return  # The caller runs `init` itself.
        # Except on loopback, a node listens on all of its host's addresses.
        ports = [f":{7401 + 100 * index}" * bool(network) for index in range(controllers)]
        hosts = [
            f"--controller={self.host(name)}{port}"
            for name, port in zip(self.controllers, ports, strict=True)
        ]
        init = init or ("--origin", origin or self.host("origin"))
        made = self.command("init", "--dir", self.setup, *hosts, *init, "--json")
        for node in json.loads(made)["nodes"]:
            Path(node["folder"]).rename(root / node["name"])

    def host(self, name: str) -> str:
        return self._hosts.setdefault(name, f"{self._network}.{len(self._hosts) + 1}")

    def start(self, role: str, name: str, *options: object) -> subprocess.Popen[bytes]:
        with open(self.root / f"{name}.log", "ab") as log:
            self.processes[name] = self._spawn(log, role, "--dir", self.root / name, *options)
        return self.processes[name]

    def _spawn(self, output: IO[bytes] | int, *words: object) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            [sys.executable, "-m", "weightline", *map(str, words)],
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            # With no PATH the other release installs its own etcd, so one on ours is an upgrade too.
            env=os.environ | ({"PYTHONPATH": str(self.release), "PATH": os.devnull} if self.release else {}),
        )

    def start_control_plane(self) -> None:
        if (self.root / "origin").exists():
            self.start("origin", "origin")
        for name in self.controllers:
            self.start("controller", name)
        self.await_voters()

    def join(self, folder: str, *options: object, **replaced: object) -> subprocess.Popen[bytes]:
        (self.root / folder).mkdir(exist_ok=True)
        shutil.copy(self.setup / "join.token", self.root / folder)
        flags = {
            "join": self.host("c0"),
            "name": folder,
            "host": self.host(folder),
            "gpus": 2,
            "disk": "200MB",
            "default_runtime": "checksum",
        } | replaced
        words = [f"--{flag.replace('_', '-')}={value}" for flag, value in flags.items() if value is not None]
        return self.start("agent", folder, *words, *options)

    def stop(self, name: str) -> int:
        """As systemd does with KillMode=process."""
        process = self.processes[name]
        self._orphans += self.children(name)
        process.terminate()
        return process.wait(PATIENCE_S)

    def children(self, name: str) -> list[psutil.Process]:
        if self.processes[name].poll() is not None:
            return []
        return psutil.Process(self.processes[name].pid).children(recursive=True)

    def failure(self, name: str) -> str:
        """The last line of a node that is expected to give up."""
        assert self.processes[name].wait(PATIENCE_S) != 0
        return self.log(name).splitlines()[-1]

    def log(self, name: str) -> str:
        return (self.root / f"{name}.log").read_text(errors="replace")

    def client(self) -> Client:
        return Client.from_file(self.setup / "cluster.json")

    def run(self, *words: object) -> str:
        return self.command(*words, "--cluster", self.setup / "cluster.json")

    def command(self, *words: object) -> str:
        process = self._spawn(subprocess.PIPE, *words)
        output, errors = process.communicate(timeout=240)
        assert process.returncode == 0, (errors + output).decode()
        return output.decode()

    def replace(self, old: str, new: str) -> None:
        """Makes the new controller's folder and starts it. The old one is left as it is."""
        assert new in self.run("catalog", "replace", old, self.host(new), "--dir", self.setup)
        self.controllers = [name for name in self.controllers if name != old]
        home, other = (self.setup / new).rename(self.root / new), self.root / self.controllers[0]
        for secret in [*other.glob("*.token"), other / "tokens.toml"]:
            shutil.copy(secret, home)
        self.controllers.append(new)
        self.start("controller", new)
        with self.client() as client:
            eventually(lambda: {each.name for each in client.cluster().controllers} == set(self.controllers))
        self.await_voters()

    def admits(self, credentials: Path, node: str, port: int) -> bool:
        """Whether the node keeps a connection with these credentials open."""
        # Not the nodes' own context, since some releases of etcd speak only TLS 1.2.
        files = Credentials(credentials)
        context = ssl.create_default_context(cafile=files.authority)
        context.check_hostname = False
        context.load_cert_chain(files.certificate, files.key)
        try:
            with context.wrap_socket(socket.create_connection((self.host(node), port), PATIENCE_S)) as secure:
                secure.settimeout(3)
                return bool(secure.recv(1))
        except TimeoutError:
            return True
        except OSError:
            return False

    def await_voters(self) -> None:
        def all_vote() -> bool:
            with self.client() as client, suppress(WeightlineError):
                cluster = client.cluster()
                return bool(cluster.leader) and all(each.state == "voting" for each in cluster.controllers)
            return False

        eventually(all_vote)

    def await_ready(self, *machines: str) -> None:
        with Client.from_file(self.setup / "cluster.json", timeout_s=PATIENCE_S) as client:
            eventually(lambda: {machine.name for machine in client.machines(state="ready")} >= set(machines))

    def close(self) -> None:
        # Servers leave their agent's process tree, but each is told its folder, which is in ours.
        doomed = [*self._orphans, *(child for name in self.processes for child in self.children(name))]
        for process in self.processes.values():
            process.kill()
            process.wait()
        for other in all_processes("environ"):
            if (
                (other.info["environ"] or {})
                .get("WEIGHTLINE_AGENT_DIR", "")
                .startswith(f"{self.root}{os.sep}")
            ):
                doomed.append(other)
        for child in doomed:
            with suppress(psutil.NoSuchProcess):
                child.kill()


@contextmanager
def real_cluster(
    controllers: int = 3, release: Path | None = None, init: Sequence[object] = (), network: str = ""
) -> Iterator[RealCluster]:
    root = Path(tempfile.mkdtemp(prefix="weightline-test-"))
    root.chmod(0o755)
    cluster = RealCluster(root, controllers, release, init=init, network=network)
    try:
        if controllers:
            cluster.start_control_plane()
        yield cluster
    finally:
        cluster.close()
        for name in cluster.processes:
            print(f"--- {name}", *cluster.log(name).splitlines()[-15:], sep="\n")
        remove_tree(root)

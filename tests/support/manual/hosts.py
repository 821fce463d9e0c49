"""The hosts that the runbooks name, each as a folder and a loopback address, with a stand-in for systemd."""

import os
import re
import shlex
import socket
import subprocess
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from tests.support.clusters.local import PATIENCE_S, eventually, sha256_of_files, write_model
from tests.support.clusters.real import RealCluster, real_cluster
from tests.support.manual.pages import Block, Command, blocks
from tests.support.manual.shell import Shell
from tests.support.paths import REPOSITORY
from tests.support.processes import all_processes

MACHINES = ("gpu1", "gpu2", "gpu3")
CONTROLLERS = ("ctl1", "ctl2", "ctl3")
_STAND_INS = """
sudo() { if [ "$1" = -u ]; then shift 2; fi; "$@"; }
scp() { cp "$@"; }
ssh() (cd "$1" && eval "$2")
"""
_OWN_FOLDERS = ("/var/lib", "/etc/systemd/system", "/etc/sysctl.d", "/etc/weightline", "/mnt")
Edits = Mapping[str, Callable[[str], str]]
"""What the reader does to a file in an editor, by the comment on that command."""


class Hosts:
    def __init__(self, nodes: RealCluster) -> None:
        self.nodes = nodes
        """Its processes go by their hosts' names, and its root is the reader's own folder."""
        self._shell = Shell(_STAND_INS)

    def path(self, host: str, path: str = "/home") -> Path:
        root = self.nodes.root / "hosts" / host
        if not root.exists():
            for folder in ("/home", *_OWN_FOLDERS):
                (root / folder[1:]).mkdir(parents=True)
            (root / "home/deploy").symlink_to(REPOSITORY / "deploy")
        return root / path[1:]

    def folder(self, host: str) -> Path:
        """That of the node on this host."""
        (folder,) = self.path(host, "/var/lib").iterdir()
        return folder

    def follow(
        self, page: str, *headings: str, on: Sequence[int] = (1, 2, 3), edits: Edits | None = None
    ) -> None:
        for block in blocks(f"runbooks/{page}", *headings):
            self.run(block, on, edits)

    def run(self, block: Block, on: Sequence[int] = (1, 2, 3), edits: Edits | None = None) -> None:
        for number in on if block.each else (1,):
            for command in block.commands:
                host, line = (_for_host(number, text) for text in (command.host, command.line))
                self._run(replace(command, host=host, line=line), edits or {})

    def export(self, name: str, value: str) -> None:
        self._shell.type(Command("", f"export {name}={value}", ""), self.nodes.root)

    def install_package(self, *hosts: str) -> None:
        (block,) = blocks("runbooks/install.md", "Install the package")
        for host in hosts:
            for command in block.commands:
                self._run(replace(command, host=host), {})

    def _run(self, command: Command, edits: Edits) -> None:
        folder = self.path(command.host) if command.host else self.nodes.root
        line = self._here(command.host, command.line)
        if not command.changes_the_host:
            ours = (str(self.nodes.root), str(Path(sys.executable).parent))
            strays = [path for path in re.findall(r"(?<=[ '=>])/\S+", line) if not path.startswith(ours)]
            assert not strays, "these would be the real host's; add their folders to _OWN_FOLDERS"
        if edit := re.fullmatch(r"(?:sudoedit|\$EDITOR) (\S+) +# (.*)", line):
            (folder / edit[1]).write_text(edits[edit[2]]((folder / edit[1]).read_text()))
        elif line.startswith("sudo systemctl "):
            self._systemctl(command.host, line.split()[2:])
        else:
            self._shell.type(replace(command, line=line), folder)

    def _here(self, host: str, text: str) -> str:
        """With this host's own paths, and with loopback addresses for host names."""
        text = re.sub(
            r"ssh (\w+)\.example\.com ('.*?')",
            lambda m: f"ssh {self.path(m[1])} {self._here(m[1], m[2])}",
            text,
        )
        text = re.sub(r"(\w+)\.example\.com:", lambda m: f"{self.path(m[1])}/", text)
        text = re.sub(r"(\w+)\.example\.com", lambda m: self.nodes.host(m[1]), text)
        if host:
            text = re.sub("|".join(_OWN_FOLDERS), lambda m: str(self.path(host, m[0])), text)
        return text.replace("/opt/weightline/bin", str(Path(sys.executable).parent))

    def _systemctl(self, host: str, words: list[str]) -> None:
        match words:
            case ["start", unit] | ["enable", "--now", unit]:
                self._start(host, unit)
            case ["stop", _] | ["disable", "--now", _]:
                assert self.nodes.stop(host) in (0, os.EX_NOPERM)
            case ["restart", unit]:
                assert self.nodes.stop(host) == 0
                self._start(host, unit)
            case _:
                assert words == ["daemon-reload"]

    def _start(self, host: str, unit: str) -> None:
        """Returns once the node has said that it is ready, as for `Type=notify`."""
        text = self.path(host, f"/etc/systemd/system/{unit}.service").read_text()
        (line,) = re.findall(r"(?m)^ExecStart=(.*)", text.replace("%S", "/var/lib"))
        if "$AGENT_OPTIONS" in line:
            (setting,) = shlex.split(self.path(host, "/etc/weightline/agent.env").read_text(), comments=True)
            options = setting.removeprefix("AGENT_OPTIONS=").replace("\\\n", "")
            line = line.replace("$AGENT_OPTIONS", f"{options} --name {host} --host {host}.example.com")
        name = f"weightline-test-{os.urandom(8).hex()}"
        with (
            socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd,
            open(self.nodes.root / f"{host}.log", "ab") as log,
        ):
            systemd.bind(f"\0{name}")
            systemd.settimeout(PATIENCE_S)
            self.nodes.processes[host] = subprocess.Popen(
                self._here(host, line).split(),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | {"NOTIFY_SOCKET": f"@{name}"},
            )
            assert systemd.recv(100) == b"READY=1"

    def start_controller(self, host: str) -> None:
        self._start(host, "weightline-controller")

    def servers(self) -> tuple[set[tuple[str, str | None]], set[int]]:
        """The starts and the processes of the deployment that install.md makes."""
        with self.nodes.client() as client:
            starts = {
                (start.id, start.machine) for start in client.starts(deployment="demo", state="running")
            }
        return starts, processes_of({start_id for start_id, _ in starts})

    @contextmanager
    def no_server_stops(self) -> Iterator[None]:
        before = self.servers()
        assert len(before[1]) >= 3
        yield
        assert self.servers() == before

    def start_cold(self, version: str) -> None:
        """Needs the origin, the catalog and every machine, since none has GPUs for two such replicas."""
        files = {"a.bin": 3_000_000, "b/c.txt": 10}
        source = write_model(self.nodes.root / "sources" / version, files, version)
        with self.nodes.client() as client:
            client.publish(version, source, gpus=5, warm=0)
            starts = client.wait(client.start(version, replicas=len(MACHINES)), timeout_s=PATIENCE_S)
            assert {start.machine: start.state for start in starts} == dict.fromkeys(MACHINES, "running")
            assert all(sha256_of_files(start.model_dir) == sha256_of_files(source) for start in starts)
            client.stop(start.id for start in starts)
            eventually(lambda: all(client.get_start(start.id).state == "stopped" for start in starts))


def processes_of(start_ids: set[str]) -> set[int]:
    running = all_processes("environ")
    return {p.pid for p in running if (p.info["environ"] or {}).get("WEIGHTLINE_START_ID") in start_ids}


def _for_host(number: int, text: str) -> str:
    return re.sub(r"\bc0\b", f"c{number - 1}", re.sub(r"\b(ctl|gpu)1\b", rf"\g<1>{number}", text))


@contextmanager
def installed() -> Iterator[Hosts]:
    """Hosts on which every step of install.md has been taken."""
    with real_cluster(controllers=0) as nodes:
        hosts = Hosts(nodes)
        write_model(nodes.root / "weights", {"a.bin": 3_000_000}, "demo")
        hosts.install_package("origin", *CONTROLLERS[1:], *MACHINES)
        hosts.follow(
            "install.md", edits={"describe this machine": lambda text: text.replace("vllm", "checksum")}
        )
        yield hosts

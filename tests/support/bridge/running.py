"""The bridge as a process, and the programs of its guide with that guide's settings."""

import os
import re
import subprocess
import sys
from contextlib import AbstractContextManager, suppress
from http.client import HTTPConnection, HTTPException
from pathlib import Path

from tests.support.clusters.local import PATIENCE_S, eventually
from tests.support.downloads import (
    haproxy_folder,
    prometheus_programs,
    resolving_nginx_program,
    traefik_program,
)
from tests.support.paths import REPOSITORY
from tests.support.publish.stores import free_port, serving

GUIDE = REPOSITORY / "docs/guides/bridge.md"
PORTS = {"bridge": 7420, "dns": 7453, "traefik": 8000, "haproxy": 8001, "nginx": 8002, "prometheus": 9090}


def request(port: int, path: str, body: bytes | None = None) -> tuple[int, bytes]:
    """The status is 0 if no whole answer came."""
    connection = HTTPConnection("127.0.0.1", port, timeout=PATIENCE_S)
    try:
        connection.request("POST" if body else "GET", path, body)
        return (response := connection.getresponse()).status, response.read()
    except (OSError, HTTPException) as error:
        return 0, repr(error).encode()
    finally:
        connection.close()


class Edge:
    def __init__(self, folder: Path, cluster_file: Path) -> None:
        self.folder, self.cluster_file = folder, cluster_file
        self.ports = {name: free_port() for name in PORTS}
        self.bridges: list[subprocess.Popen[bytes]] = []
        self.log = folder / "bridge.log"
        folder.mkdir(exist_ok=True)

    def __enter__(self) -> "Edge":
        return self

    def __exit__(self, *exception: object) -> None:
        for bridge in self.bridges:
            bridge.kill()
            bridge.wait()
        with suppress(OSError):
            print("--- bridge", self.log.read_text()[-6000:], sep="\n")

    def start_bridge(self, *options: object) -> subprocess.Popen[bytes]:
        """Returns once it answers, or has ended."""
        command = [sys.executable, "-m", "weightline", "bridge", "--cluster", self.cluster_file, *options]
        command += [
            "--listen",
            f"127.0.0.1:{self.ports['bridge']}",
            "--dns",
            f"127.0.0.1:{self.ports['dns']}",
        ]
        command += ["--state-dir", self.folder, "--endpoints-dir", self.folder / "endpoints"]
        with self.log.open("ab") as log:
            self.bridges.append(bridge := subprocess.Popen(list(map(str, command)), stderr=log))
        eventually(lambda: request(self.ports["bridge"], "/traefik")[0] or bridge.poll() is not None)
        return bridge

    def from_guide(self, beginning: str) -> str:
        """The block that begins so, with this run's ports."""
        (text,) = re.findall(rf"```\w+\n({re.escape(beginning)}.*?)```", GUIDE.read_text(), re.DOTALL)
        own = {str(port): str(self.ports[name]) for name, port in PORTS.items()}
        return re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda port: own[port[0]], text)

    def traefik(self) -> AbstractContextManager[None]:
        command = [traefik_program(), "--configFile=settings.yml"]
        return self._serving("traefik", command, self.from_guide("entryPoints"))

    def haproxy(self, more: str = "", settings: str = "") -> AbstractContextManager[None]:
        libraries = os.pathsep.join(map(str, haproxy_folder().glob("lib/*-linux-gnu")))
        command = [haproxy_folder() / "sbin/haproxy", "-db", "-n", 200, "-f", "settings.yml"]
        settings = (settings or self.from_guide("defaults")) + more
        return self._serving("haproxy", command, settings, LD_LIBRARY_PATH=libraries)

    def nginx(self, name: str = "chat") -> AbstractContextManager[None]:
        kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        http = "access_log off;" + "".join(f"{kind}_temp_path {kind};" for kind in kinds)
        settings = "daemon off; master_process off; user root; pid pid; events {}"
        settings += f" http {{ {http} {self.from_guide('upstream').replace('chat', name)} }}"
        command = [resolving_nginx_program(), "-p", ".", "-c", "settings.yml", "-e", "stderr"]
        return self._serving("nginx", command, settings)

    def prometheus(self) -> AbstractContextManager[None]:
        command = [prometheus_programs() / "prometheus", "--config.file=settings.yml"]
        command += ["--storage.tsdb.path=data", f"--web.listen-address=127.0.0.1:{self.ports['prometheus']}"]
        return self._serving("prometheus", command, self.from_guide("scrape_configs").replace("5s", "1s"))

    def _serving(self, name: str, command: list, settings: str, **more: str) -> AbstractContextManager[None]:
        (folder := self.folder / name).mkdir(exist_ok=True)
        (folder / "settings.yml").write_text(settings)
        return serving(command, self.ports[name], folder, **more)

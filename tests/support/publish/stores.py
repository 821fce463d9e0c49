"""Azure's emulator and a real OCI registry on loopback, each installed once into the user's cache."""

import base64
import fcntl
import hmac
import os
import socket
import subprocess
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from email.utils import formatdate
from pathlib import Path

from tests.support.clusters.local import eventually

_AZURITE = "npm install --silent --no-audit --no-fund --prefix . azurite@3.35.0"


def installed(name: str, script: str) -> Path:
    home = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "weightline", name)
    home.mkdir(parents=True, exist_ok=True)
    with open(home / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (home / "installed").exists():
            subprocess.run(["sh", "-ec", script], cwd=home, check=True)
            (home / "installed").touch()
    return home


def unpacked(name: str, packages: str) -> Path:
    """Debian's packages, without what they depend on."""
    download = f"apt-get download {packages} || (apt-get update && apt-get download {packages})"
    return installed(name, f'{download}; for d in *.deb; do dpkg -x "$d" .; rm "$d"; done')


def azurite_program() -> Path:
    return installed("azurite", _AZURITE) / "node_modules/.bin/azurite-blob"


def registry_program() -> Path:
    return unpacked("registry", "docker-registry") / "usr/bin/docker-registry"


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


@contextmanager
def serving(command: list[object], port: int, folder: Path, **variables: str) -> Iterator[None]:
    def listens() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    with (
        open(folder / "log", "wb") as log,
        subprocess.Popen(
            list(map(str, command)), cwd=folder, env=os.environ | variables, stdout=log, stderr=log
        ) as server,
    ):
        try:
            eventually(lambda: server.poll() is not None or listens())
            assert server.poll() is None, (folder / "log").read_text()
            yield
        finally:
            server.kill()


@dataclass
class Azurite:
    endpoint: str
    key: str

    @property
    def environment(self) -> dict[str, str]:
        return {
            "AZURE_STORAGE_ACCOUNT_NAME": "test",
            "AZURE_STORAGE_ACCOUNT_KEY": self.key,
            "AZURE_STORAGE_ENDPOINT": self.endpoint,
        }

    def make_container(self, name: str) -> None:
        self._put(name, "restype=container", {})

    def archive(self, blob: str) -> None:
        self._put(blob, "comp=tier", {"x-ms-access-tier": "Archive"})

    def _put(self, name: str, query: str, headers: dict[str, str]) -> None:
        headers = headers | {"x-ms-date": formatdate(usegmt=True), "x-ms-version": "2023-11-03"}
        lines = [
            "PUT",
            *[""] * 11,
            *map(":".join, headers.items()),
            f"/test/test/{name}",
            query.replace("=", ":"),
        ]
        signature = hmac.digest(base64.b64decode(self.key), "\n".join(lines).encode(), "sha256")
        headers["authorization"] = f"SharedKey test:{base64.b64encode(signature).decode()}"
        url = f"{self.endpoint}/{name}?{query}"
        urllib.request.urlopen(urllib.request.Request(url, headers=headers, method="PUT"), timeout=60).close()


@contextmanager
def azurite(folder: Path) -> Iterator[Azurite]:
    port, key = free_port(), base64.b64encode(os.urandom(48)).decode()
    flags = ["--inMemoryPersistence", "--disableTelemetry", "--skipApiVersionCheck", "--silent"]
    command = [azurite_program(), "--blobHost", "127.0.0.1", "--blobPort", port, *flags]
    with serving(command, port, folder, AZURITE_ACCOUNTS=f"test:{key}"):
        yield Azurite(f"http://127.0.0.1:{port}/test", key)


@contextmanager
def registry(folder: Path) -> Iterator[str]:
    """Gives its host and port."""
    port = free_port()
    (folder / "config.yml").write_text(
        f"version: 0.1\nstorage: {{filesystem: {{rootdirectory: {folder}}}}}\n"
        f"http: {{addr: '127.0.0.1:{port}'}}\n"
    )
    with serving([registry_program(), "serve", "config.yml"], port, folder):
        yield f"127.0.0.1:{port}"

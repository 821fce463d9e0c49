"""A real S3 server on loopback: SeaweedFS, installed once from conda-forge."""

import json
import socket
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

from tests.support.clusters.local import eventually
from weightline.etcd.supervisor.binary import install_once

_KEY_ID, _SECRET = "weightline-test", "weightline-test-secret"
_PORT_FLAGS = [
    f"-{part}.port{kind}" for part in ("master", "volume", "filer", "s3") for kind in ("", ".grpc")
]


def weed_program() -> Path:
    return install_once("seaweedfs", "weed")


@dataclass
class S3Server:
    """Its own requests are unsigned, so that it can make keys that obstore cannot."""

    endpoint: str

    @property
    def options(self) -> dict[str, str]:
        return {"endpoint": self.endpoint, "access_key_id": _KEY_ID, "secret_access_key": _SECRET}

    @property
    def environment(self) -> dict[str, str]:
        return {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ACCESS_KEY_ID": _KEY_ID,
            "AWS_SECRET_ACCESS_KEY": _SECRET,
        }

    def make_bucket(self, bucket: str, *, versioned: bool = False) -> None:
        self._request("PUT", bucket)
        if versioned:
            enabled = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
            self._request("PUT", f"{bucket}?versioning", enabled)

    def put(self, path: str, content: bytes) -> None:
        self._request("PUT", quote(path), content)

    def _send(self, method: str, target: str, body: bytes) -> None:
        headers = {"content-type": "application/octet-stream"}
        request = urllib.request.Request(f"{self.endpoint}/{target}", body, headers, method=method)
        urllib.request.urlopen(request, timeout=60).close()

    def _request(self, method: str, target: str, body: bytes = b"") -> None:
        """Like any client of S3, it asks again after a 500, which SeaweedFS gives while it makes volumes."""

        def is_answered() -> bool:
            try:
                self._send(method, target, body)
            except urllib.error.HTTPError as error:
                if error.code < 500:
                    raise
                return False
            return True

        eventually(is_answered)

    def _is_ready(self) -> bool:
        try:
            self._send("PUT", "ready/probe", b"x" * 10_000)
        except OSError:
            return False
        return True


@contextmanager
def s3_server(folder: Path) -> Iterator[S3Server]:
    with ExitStack() as held:
        ports = {flag: held.enter_context(_reserved_port()) for flag in _PORT_FLAGS}
        yield held.enter_context(_serving(folder, ports))


@contextmanager
def _reserved_port() -> Iterator[int]:
    """The kernel gives it to nobody else, but a server that asks for it by number may listen on it."""
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        yield holder.getsockname()[1]


@contextmanager
def _serving(folder: Path, ports: dict[str, int]) -> Iterator[S3Server]:
    actions = ["Admin", "Read", "Write", "List"]
    identities = [
        {"name": "test", "credentials": [{"accessKey": _KEY_ID, "secretKey": _SECRET}], "actions": actions},
        {"name": "anonymous", "actions": actions},
    ]
    (folder / "s3.json").write_text(json.dumps({"identities": identities}))
    command = [
        *(weed_program(), "-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"),
        *(
            "-master.telemetry=false",
            "-master.peers=none",
            "-master.volumeSizeLimitMB=1024",
            "-volume.max=500",
        ),
        *("-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"),
        *("-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"),
        *(f"{flag}={port}" for flag, port in ports.items()),
    ]
    with (
        open(folder / "log", "wb") as log,
        subprocess.Popen(command, cwd=folder, stderr=log, stdout=log) as weed,
    ):
        try:
            server = S3Server(f"http://127.0.0.1:{ports['-s3.port']}")
            eventually(lambda: weed.poll() is not None or server._is_ready())
            assert weed.poll() is None, (folder / "log").read_text()
            yield server
        finally:
            weed.kill()
            for flag, port in ports.items():  # It puts these into /tmp, whatever it is told.
                Path(f"/tmp/seaweedfs{flag.partition('.')[0]}-grpc-{port}.sock").unlink(missing_ok=True)

"""A stand-in origin for tests, in the test's own event loop or as a process."""

import random
import secrets
import subprocess
import sys
import urllib.request
from collections.abc import AsyncIterator, Iterator, Mapping
from contextlib import asynccontextmanager, contextmanager
from dataclasses import dataclass
from pathlib import Path

import msgspec
import pytest

from weightline.common import config as configuration
from weightline.common.config import OriginAccess, OriginConfig, Tokens
from weightline.lab.cuts.origin import SwitchedOrigin
from weightline.net.network import HOST_NETWORK, Network
from weightline.origin import server
from weightline.origin.layout import Claim
from weightline.origin.process import serve
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.publish.upload import upload
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.reasons import WeightlineError


@dataclass
class StandInOrigin:
    url: str
    config: OriginConfig
    admin_token: str
    process: subprocess.Popen[bytes] | None = None

    @property
    def access(self) -> OriginAccess:
        """As an agent has it."""
        return OriginAccess(url=self.url, token_file=self.config.read_token_file)

    def reader(self, network: Network = HOST_NETWORK) -> Origin:
        return Origin(self.access, network)

    def writer(self) -> Origin:
        return Origin(OriginAccess(url=self.url), token=self.admin_token)

    def objects(self, kind: str = "") -> list[Path]:
        """The stored objects' files; `kind` is a top folder of origin/layout.py."""
        return sorted(Path(self.config.dir, "objects").glob(f"v1,{kind}*"))

    def drafts(self) -> list[Path]:
        return list(Path(self.config.dir, "drafts").iterdir())

    def holding(self, content: bytes) -> Path:
        (found,) = (path for path in self.objects() if path.read_bytes() == content)
        return found

    def set_switch(self, flags: int) -> None:
        with open(str(self.config.gate_file), "r+b") as file:
            file.write(bytes([flags]))

    def counter(self, name: str) -> float:
        """Blocks, so with an origin in this event loop call it on a thread."""
        headers = {"authorization": f"Bearer {self.admin_token}"}
        with urllib.request.urlopen(urllib.request.Request(f"{self.url}/metrics", headers=headers)) as reply:
            lines = dict(line.rsplit(" ", 1) for line in reply.read().decode().splitlines())
        return float(lines[f"weightline_origin_{name}_bytes_total"])


def configure_origin(folder: Path, **settings: object) -> StandInOrigin:
    token = secrets.token_hex(16)
    configuration.save(folder / "tokens.toml", Tokens(admin=(token,)))
    (folder / "read-token").write_text(secrets.token_hex(16))
    (folder / "gate").write_bytes(b"\0")
    config = OriginConfig(
        dir=str(folder / "disk"),
        listen="127.0.0.1:0",
        tokens_file=str(folder / "tokens.toml"),
        read_token_file=str(folder / "read-token"),
        gate_file=str(folder / "gate"),
    )
    return StandInOrigin("", msgspec.structs.replace(config, **settings), token)


@asynccontextmanager
async def origin_in_loop(folder: Path, **settings: object) -> AsyncIterator[StandInOrigin]:
    origin = configure_origin(folder, **settings)
    async with serve(origin.config, SwitchedOrigin) as origin.url:
        yield origin


@pytest.fixture(name="origin")
async def origin_fixture(tmp_path: Path) -> AsyncIterator[StandInOrigin]:
    async with origin_in_loop(tmp_path / "origin") as running:
        yield running


@pytest.fixture(name="whole_reads")
def whole_reads_fixture(monkeypatch: pytest.MonkeyPatch) -> None:
    """The origin answers as one of release 0.8.0 does, which neither looks nor hashes for its callers."""
    monkeypatch.setattr(server, "LOOK", "no key")
    monkeypatch.setattr(server, "HASH", "no key")


@pytest.fixture(name="either_listing", params=["lists many files", "lists as a bucket does"])
def either_listing_fixture(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    if request.param_index:
        monkeypatch.setattr(server, "LIST", "no key")


@contextmanager
def origin_process(origin: StandInOrigin) -> Iterator[StandInOrigin]:
    """Entered again, it brings the same origin back on the same port."""
    path = Path(origin.config.tokens_file).with_name("origin.toml")
    configuration.save(path, origin.config)
    with subprocess.Popen(
        [sys.executable, "-m", "weightline.lab.node", "weightline.origin", path], stderr=subprocess.PIPE
    ) as process:
        try:
            assert process.stderr is not None
            origin.url = msgspec.json.decode(process.stderr.readline())["url"]
            origin.config = msgspec.structs.replace(origin.config, listen=origin.url.partition("//")[2])
            origin.process = process
            yield origin
        finally:
            process.kill()


def noise(size: int, seed: object = 0) -> bytes:
    return random.Random(f"{size} {seed}").randbytes(size)


def write_folder(folder: Path, files: Mapping[str, bytes]) -> str:
    for path, content in files.items():
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / path).write_bytes(content)
    return str(folder)


def listing(entries: list[FileEntry] | tuple[FileEntry, ...]) -> list[tuple[str, int, str]]:
    return [(entry.path, entry.bytes, entry.sha256) for entry in entries]


async def save(into: Origin | Stores, version: str, source: str, **options: bool) -> Manifest:
    """The origin's side of a publish: the client's upload, and then the controller's steps."""
    origin = into.origin if isinstance(into, Stores) else into
    manifest = await origin.complete_manifest(version, listing(await upload(source, into, **options)))
    await origin.claim(Claim(manifest, 1))
    return manifest


async def may_read(url: str, token: str, ca_file: str | None = None) -> bool:
    try:
        await Origin(OriginAccess(url=url, ca_file=ca_file), token=token).bucket.sizes("v1/versions")
    except WeightlineError as error:
        assert "401" in str(error)
        return False
    return True


async def read_range(origin: Origin, file: FileEntry, offset: int, length: int) -> bytes:
    return b"".join([piece async for piece in origin.read(file, offset, length)])


async def read_all(origin: Origin, files: list[FileEntry] | tuple[FileEntry, ...]) -> dict[str, bytes]:
    return {file.path: await read_range(origin, file, 0, file.bytes) for file in files}

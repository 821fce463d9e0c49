"""What every trial on separate hosts has: nodes behind their hosts' ports, and files from a secret."""

import ast
import hashlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, Self

import msgspec
from blake3 import blake3

from weightline.common import chunks
from weightline.lab.bench.preloading import Original
from weightline.lab.workloads.model import Model
from weightline.records.manifests import MANIFEST_FORMAT, FileEntry, Manifest

FIRST_PORT, PORTS = 7400, 10
"""A host forwards so many of its ports to each of its nodes."""
ONLY_SITE, ORIGIN = "main", "origin"


class Node(msgspec.Struct, frozen=True):
    name: str
    role: str
    site: str
    host: str
    slot: int
    """Its number on that host."""
    link_bytes_per_s: float | None = None
    rack: str = ""
    is_gateway: bool = False

    @property
    def port(self) -> int:
        return FIRST_PORT + PORTS * self.slot

    def address(self, offset: int = 0) -> str:
        return f"{self.host}:{self.port + offset}"

    @property
    def inner_address(self) -> str:
        return f"198.18.0.{self.slot + 1}"


class Trial(msgspec.Struct, kw_only=True):
    secret: bytes
    """From it every host makes the same fresh files."""
    mtu: int = 9000

    @classmethod
    def load(cls, setup: Path) -> Self:
        return msgspec.json.decode((setup / "plan.json").read_bytes(), type=cls)

    def save(self, setup: Path) -> None:
        (setup / "plan.json").write_bytes(msgspec.json.encode(self))

    def wan_bytes_per_s(self, site: str) -> float | None:
        return None

    def contents(self, model: Model) -> Iterator[tuple[str, bytes]]:
        for file in model.files:
            yield file.path, blake3(str(file.content).encode(), key=self.secret).digest(file.bytes)

    def write(self, model: Model, folder: Path) -> Path:
        folder.mkdir(parents=True, exist_ok=True)
        for path, data in self.contents(model):
            (folder / path).write_bytes(data)
        return folder


def parse_changes(pairs: Iterable[str]) -> dict[str, Any]:
    """Each is FIELD=VALUE."""
    return {name: ast.literal_eval(value) for name, value in (each.split("=") for each in pairs)}


def original_in(folder: Path, version: str) -> Original:
    """With the manifest that a publish of this folder commits."""
    files, lists = [], {}
    for path in sorted(folder.iterdir()):
        data = path.read_bytes()
        chunk_list = chunks.hash_chunks(data, chunk_bytes := chunks.chunk_bytes_for(len(data)))
        lists[digest := chunks.digest_of(chunk_list)] = chunk_list
        files.append(FileEntry(path.name, len(data), hashlib.sha256(data).hexdigest(), chunk_bytes, digest))
    return Original(Manifest(MANIFEST_FORMAT, version, tuple(files)), folder, lists)


def has_exactly(folder: Path, content: dict[str, bytes]) -> bool:
    return {path.name: path.read_bytes() for path in folder.iterdir()} == content

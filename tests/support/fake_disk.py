"""A file system in memory that performs the agent's steps, and loses unsynced writes when the power goes."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import count
from random import Random

from weightline.policy.agent import actions, layout
from weightline.policy.agent.events import Stamp, Stamps, Surveyed


@dataclass(frozen=True)
class Weights:
    """Stands for a blob's bytes. `digest` is None if they are wrong or partial."""

    size: int
    digest: str | None

    def __len__(self) -> int:
        return self.size


@dataclass(eq=False)
class File:
    inode: int
    content: bytes | Weights = b""
    synced: bytes | Weights = b""
    modified: int = 0
    changed: int = 0

    @property
    def stamp(self) -> Stamp:
        return Stamp(self.inode, len(self.content), self.modified, self.changed)


@dataclass(eq=False)
class Folder:
    content: "dict[str, File | Folder]" = field(default_factory=dict)
    synced: "dict[str, File | Folder]" = field(default_factory=dict)


class FakeDisk:
    def __init__(self) -> None:
        folders: dict[str, File | Folder] = {name: Folder() for name in layout.STORE_FOLDERS}
        self.root = Folder(folders, dict(folders))
        self._numbers = count(1)

    def find(self, path: str) -> File | Folder | None:
        node = self.root
        for name in filter(None, path.split("/")):
            node = node.content.get(name) if isinstance(node, Folder) else None
        return node

    def walk(self, path: str = "") -> Iterator[tuple[str, File | Folder]]:
        """Paths are relative to `path`."""
        folder = self.find(path)
        for name, node in folder.content.items() if isinstance(folder, Folder) else ():
            yield name, node
            yield from ((f"{name}/{below}", inner) for below, inner in self.walk(f"{path}/{name}"))

    def files(self, path: str = "") -> dict[str, File]:
        return {name: node for name, node in self.walk(path) if isinstance(node, File)}

    def used_bytes(self) -> int:
        return sum(len(file.content) for file in set(self.files().values()))

    def stamps(self, digests) -> Stamps:
        return {digest: file.stamp for digest in digests if (file := self.find(layout.blob_path(digest)))}

    def survey(self) -> Surveyed:
        manifests = [layout.decode_manifest(file.content) for file in self.files(layout.MANIFESTS).values()]
        return Surveyed(
            {path: file.stamp for path, file in self.files().items()},
            tuple(path for path, node in self.walk() if isinstance(node, Folder)),
            tuple(filter(None, manifests)),
        )

    def write(self, path: str, content: bytes | Weights) -> None:
        file = self.find(path) or self._add(path, File(next(self._numbers)))
        file.content = content
        file.modified = file.changed = next(self._numbers)

    def perform(self, step: actions.Step) -> Stamps | None:
        """Raises OSError as a real disk would."""
        match step:
            case actions.Write():
                self.write(step.path, step.content)
            case actions.MakeFolder():
                self._add(step.path, Folder())
            case actions.Link():
                self._add(step.path, self._get(step.existing)).changed = next(self._numbers)
            case actions.Rename() if self.find(step.existing) or not step.missing_ok:
                self._add(step.path, self._get(step.existing))
                self._drop(step.existing)
            case actions.Remove() if self.find(step.path):
                for file in self.files(step.path).values():
                    file.changed = next(self._numbers)
                self._drop(step.path)
            case actions.Sync():
                for node in map(self._get, step.paths):
                    node.synced = dict(node.content) if isinstance(node, Folder) else node.content
            case actions.Stat():
                return self.stamps(step.digests)
        return None

    def lose_power(self, rng: Random, survival: float = 0.5) -> None:
        """Each unsynced entry and each unsynced file survives or not, on its own."""
        settled: set[File | Folder] = set()

        def settle(node: File | Folder) -> None:
            settled.add(node)
            if isinstance(node, File):
                if node.content != node.synced and rng.random() >= survival:
                    torn = isinstance(node.content, Weights) and rng.random() < 0.5
                    node.content = Weights(len(node.content), None) if torn else node.synced
                node.synced = node.content
                return
            names = sorted(node.content.keys() | node.synced.keys())
            rng.shuffle(names)
            entries = {}
            for name in names:
                inner = (node.content if rng.random() < survival else node.synced).get(name)
                # A folder that was being renamed ends up in one place at most.
                if inner and not (isinstance(inner, Folder) and inner in settled):
                    entries[name] = inner
                    settle(inner)
            node.content, node.synced = entries, dict(entries)

        # A rename that was synced at its destination has also left its source.
        staging, copies = self.find(layout.STAGING), self.find(layout.COPIES)
        staging.synced = {k: v for k, v in staging.synced.items() if v not in copies.synced.values()}
        settle(self.root)

    def _get(self, path: str) -> File | Folder:
        if node := self.find(path):
            return node
        raise FileNotFoundError(path)

    def _add(self, path: str, node: File | Folder) -> File | Folder:
        if self.find(path):
            raise FileExistsError(path)
        parent, _, name = path.rpartition("/")
        self._get(parent).content[name] = node
        return node

    def _drop(self, path: str) -> None:
        parent, _, name = path.rpartition("/")
        del self._get(parent).content[name]

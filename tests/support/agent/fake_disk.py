"""A file system in memory that performs the agent's steps, and loses unsynced writes when the power goes."""

from collections import Counter
from collections.abc import Generator, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import count
from random import Random

from weightline.common.chunks import digest_of, hash_chunks
from weightline.policy.agent import actions, layout
from weightline.policy.agent.events import DiskDone, DiskScanned, Stamp, Stamps
from weightline.policy.footprint import subfolders
from weightline.records.manifests import Manifest


@dataclass(frozen=True)
class Weights:
    """Stands for a file's bytes. `digest` is None if they are wrong or partial."""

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


@dataclass(eq=False)
class Folder:
    content: "dict[str, File | Folder]" = field(default_factory=dict)
    synced: "dict[str, File | Folder]" = field(default_factory=dict)


def _digest(file: File) -> str | None:
    content = file.content
    return content.digest if isinstance(content, Weights) else digest_of(hash_chunks(content, 65_536))


class FakeDisk:
    def __init__(self) -> None:
        folders: dict[str, File | Folder] = {name: Folder() for name in layout.STORE_FOLDERS}
        self.root = Folder(folders, dict(folders))
        self.immutable: set[File] = set()
        """Files that cannot be deleted."""
        self.memory: dict[str, Folder] = {}
        """By name. Each stands in the tree for its link, and outlasts that."""
        self._links: set[Folder] = set()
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
        return sum(len(file.content) for file in set(self.files().values()) - self.files_in_memory())

    def files_in_memory(self) -> set[File]:
        nodes: list[File | Folder] = list(self.memory.values())
        for node in nodes:
            nodes += node.content.values() if isinstance(node, Folder) else ()
        return {node for node in nodes if isinstance(node, File)}

    def stamps(self, paths: Iterable[str]) -> Stamps:
        links = Counter(self.files().values())
        found = {path: file for path in paths if isinstance(file := self.find(path), File)}
        return {p: Stamp(f.inode, len(f.content), f.modified, f.changed, links[f]) for p, f in found.items()}

    def survey(self, job: int) -> DiskScanned:
        manifests = [layout.decode_manifest(file.content) for file in self.files(layout.MANIFESTS).values()]
        folders = tuple(path for path, node in self.walk() if isinstance(node, Folder))
        found = tuple(filter(None, manifests))
        for name in [n for n in self.memory if self.find(f"{layout.COPIES}/{n}") not in (None, *self._links)]:
            self.take(actions.FreeMemory(name))
        linked = (path.rpartition("/")[2] for path, node in self.walk() if node in self._links)
        return DiskScanned(job, self.stamps(self.files()), folders, found, frozenset((*self.memory, *linked)))

    def folder_fault(self, manifest: Manifest, root: str) -> str | None:
        folders = {path for path, node in self.walk(root) if isinstance(node, Folder)}
        right = self.find(root) and folders == {*subfolders(manifest)}
        return None if right and self.files(root).keys() <= {f.path for f in manifest.files} else "it differs"

    def write(self, path: str, content: bytes | Weights) -> None:
        file = self.find(path) or self._add(path, File(next(self._numbers)))
        file.content = content
        file.modified = file.changed = next(self._numbers)

    def perform(self, job: actions.DiskJob) -> DiskDone:
        steps = self.step_through(job)
        while True:
            try:
                next(steps)
            except StopIteration as end:
                return end.value

    def step_through(self, job: actions.DiskJob) -> Generator[None, None, DiskDone]:
        """Pauses before each step. Raises OSError as a real disk would."""
        before = self.stamps(job.watched)
        for step in job.steps:
            yield
            self.take(step)
        after = self.stamps(before)
        quiet = {path: stamp for path, stamp in after.items() if stamp[:3] == before[path][:3]}
        return DiskDone(job.job, before, quiet)

    def take(self, step: actions.Step) -> None:
        match step:
            case actions.Write():
                self.write(step.path, step.content)
            case actions.MakeFolder() if not isinstance(self.find(step.path), Folder):
                self._remove(step.path)
                self._add(step.path, Folder())
            case actions.MakeInMemory():
                self._remove(step.path)
                self.memory[step.path.rpartition("/")[2]] = link = self._add(step.path, Folder())
                self._links.add(link)
            case actions.FreeMemory():
                self.memory.pop(step.name, Folder()).content.clear()
            case actions.Link() if self._is_in_memory(step.existing) or self._is_in_memory(step.path):
                raise AssertionError("a hard link between the disk and memory")
            case actions.Prune():
                for path, node in list(self.walk(step.path)):
                    if path not in (step.files if isinstance(node, File) else step.folders):
                        self._remove(f"{step.path}/{path}")
                        self.sync(filter(self.find, [f"{step.path}/{path}".rpartition("/")[0]]))
            case actions.Link():
                if self.find(step.path):
                    raise FileExistsError(step.path)
                self._add(step.path, self._get(step.existing)).changed = next(self._numbers)
            case actions.RemoveSpare() if own := self.find(step.path):
                twin, size = self.find(step.twin), step.file.bytes
                if (
                    len(own.content) >= size
                    and twin is not own
                    and not (twin and _digest(twin) == step.file.digest)
                ):
                    raise FileExistsError(step.path)
                self._remove(step.path)
                self.sync([step.path.rpartition("/")[0]])
            case actions.OwnFile():
                self._own(step.path, step.bytes)
            case actions.Rename():
                self._rename(step)
            case actions.MoveFiles():
                self._move_files(step)
            case actions.Remove():
                self._remove(step.path)
            case actions.Touch() if file := self.find(step.path):
                file.modified = next(self._numbers)
            case actions.Sync():
                self.sync(step.paths)

    def sync(self, paths: Iterable[str]) -> None:
        for node in map(self._get, paths):
            node.synced = dict(node.content) if isinstance(node, Folder) else node.content

    def _own(self, path: str, most_bytes: int) -> None:
        file = self.find(path)
        content = file.content if file else b""
        if file and self.stamps([path])[path].links > 1:
            self._remove(path)
            self.sync([path.rpartition("/")[0]])
        if len(content) > most_bytes:
            self.write(
                path, content[:most_bytes] if isinstance(content, bytes) else Weights(most_bytes, None)
            )
        elif not self.find(path):
            self.write(path, content)

    def _rename(self, step: actions.Rename) -> None:
        try:
            node, there = self._get(step.existing), self.find(step.path)
            if isinstance(there, Folder) and there.content and there not in self._links:
                raise FileExistsError(step.path)
            self._get(step.path.rpartition("/")[0]).content[step.path.rpartition("/")[2]] = node
            self._drop(step.existing)
        except OSError:
            if not step.optional:
                raise

    def _move_files(self, step: actions.MoveFiles) -> None:
        if isinstance(self.find(step.existing), Folder):
            inside = [(f"{step.path}/{path}", node) for path, node in self.walk(step.existing)]
            if self.immutable.intersection(node for _, node in inside):
                raise PermissionError(step.existing)
            self.take(actions.MakeFolder(step.path))
            for path, node in inside:
                if isinstance(node, Folder):
                    self.take(actions.MakeFolder(path))
                else:
                    self._remove(path)
                    self._add(path, node)
            folders = (path for path, node in inside if isinstance(node, Folder))
            self.sync([*folders, step.path, step.path.rpartition("/")[0]])
        self._remove(step.existing)

    def _remove(self, path: str) -> None:
        if node := self.find(path):
            files = [node] if isinstance(node, File) else self.files(path).values()
            if self.immutable.intersection(files):
                raise PermissionError(path)
            for file in files:
                file.changed = next(self._numbers)
            self._drop(path)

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
        for folder in self.memory.values():
            folder.content, folder.synced = {}, {}

    def _is_in_memory(self, path: str) -> bool:
        return self.find("/".join(path.split("/")[:2])) in self.memory.values()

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

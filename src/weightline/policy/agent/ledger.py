"""What the store holds or has reserved, and what giving some of it up would free."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from enum import Enum, auto
from math import inf
from typing import NamedTuple

from weightline.policy.agent import layout
from weightline.policy.agent.events import Stamp
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.plans import FetchPlan
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase


@dataclass(slots=True)
class Blob:
    cost: int
    """Never less than it and its chunk list take up, or will once fetched."""
    whole: bool = False
    """It matched its digest when last hashed. Only a blob that is not whole is ever written to."""
    users: int = 0
    read_at: float = -inf
    stamp: Stamp | None = None
    """What it looked like at `read_at`."""


class Stage(Enum):
    RESERVED = auto()
    FETCHING = auto()
    COMMITTING = auto()
    LISTED = auto()
    WITHDRAWN = auto()
    """Found damaged. Its folder stays as it is until the last pin has gone."""


@dataclass(slots=True)
class Copy:
    """A version that is on the disk or on its way. From the first stage on, all its space is counted."""

    manifest: Manifest
    used_at: float
    stage: Stage = Stage.RESERVED
    files: dict[str, FileEntry] = field(init=False)
    cost: int = field(init=False)
    job: int = 0
    """The fetch or the commit under way."""
    targets: tuple[str, ...] = ()
    steering: tuple[FetchPlan | None, bool] = (None, False)
    progress: CopyWork | None = None
    fault: str = ""
    shortfall_bytes: int = 0
    checked_at: float = -inf

    def __post_init__(self) -> None:
        self.files = self.manifest.distinct_files()
        self.cost = layout.copy_cost(self.manifest)

    @property
    def version(self) -> str:
        return self.manifest.version

    @property
    def has_folder(self) -> bool:
        return self.stage not in (Stage.RESERVED, Stage.FETCHING)


class Eviction(NamedTuple):
    copies: list[Copy]
    digests: list[str]


class Ledger:
    def __init__(self, capacity_bytes: int) -> None:
        self.capacity_bytes = capacity_bytes
        self.blobs: dict[str, Blob] = {}
        self.copies: dict[str, Copy] = {}
        self.used_bytes = 0
        self.stranded: dict[str, list[str]] = {}
        """Pinned versions whose folder was found incomplete at a restart, with the blobs that it links to."""

    def growth(self, copy: Copy) -> int:
        return copy.cost + sum(self._shortfall(file) for file in copy.files.values())

    def add(self, copy: Copy) -> None:
        self.used_bytes += self.growth(copy)
        self.copies[copy.version] = copy
        for digest, file in copy.files.items():
            blob = self.blobs.setdefault(digest, Blob(0))
            blob.cost = max(blob.cost, layout.file_cost(file))
            blob.users += 1

    def remove(self, copy: Copy) -> None:
        """Its blobs stay, and count, until they are forgotten."""
        del self.copies[copy.version]
        self.used_bytes -= copy.cost
        for digest in copy.files:
            self.blobs[digest].users -= 1

    def forget(self, digest: str) -> None:
        blob = self.blobs.pop(digest)
        if blob.users:
            raise RuntimeError(f"blob {digest} was deleted while a copy used it")
        self.used_bytes -= blob.cost

    def plan_eviction(
        self, newcomer: Copy | None, candidates: Iterable[Copy], at_least_bytes: int = 0
    ) -> Eviction | None:
        """Leftovers first, then as few of `candidates`, in their order, as will do. None if all would not."""
        spared = newcomer.files if newcomer else {}
        excess = self.used_bytes + (self.growth(newcomer) if newcomer else 0) - self.capacity_bytes
        excess = max(excess, at_least_bytes)
        leftovers = []
        for digest, blob in self.blobs.items():
            if excess <= 0:
                break
            if not blob.users and digest not in spared:
                leftovers.append(digest)
                excess -= blob.cost
        victims = []
        released: Counter[str] = Counter()

        def freed_with(copy: Copy) -> list[str]:
            return [d for d in copy.files if released[d] == self.blobs[d].users and d not in spared]

        def worth(copy: Copy) -> int:
            return copy.cost + sum(self.blobs[digest].cost for digest in freed_with(copy))

        for copy in candidates:
            if excess <= 0:
                break
            victims.append(copy)
            released.update(copy.files.keys())
            excess -= worth(copy)
        if excess > 0:
            return None
        # A late, large victim can make earlier ones needless, as can files that they share with survivors.
        for copy in victims[-2::-1]:
            if excess + worth(copy) <= 0:
                excess += worth(copy)
                released.subtract(copy.files.keys())
                victims.remove(copy)
        freed = dict.fromkeys(digest for copy in victims for digest in freed_with(copy))
        return Eviction(victims, [*leftovers, *freed])

    def obstacle(self, manifest: Manifest) -> Reason | None:
        """A repair would have to rewrite what a server is reading."""
        blocked = {version: ("its folder is incomplete", d) for version, d in self.stranded.items()}
        for copy in self.copies.values():
            if copy.stage is Stage.WITHDRAWN:
                blocked[copy.version] = (copy.fault, list(copy.files))
        for version, (fault, digests) in blocked.items():
            broken = {digest for digest in digests if not self.blobs[digest].whole}
            if version == manifest.version or any(file.digest in broken for file in manifest.files):
                message = f"the copy of {version} is damaged ({fault}); it is repaired once its servers stop"
                return Reason(Code.DISK_ERROR, message)
        return None

    def rivals(self, copy: Copy) -> list[Copy]:
        return [other for other in self.copies.values() if any(d in copy.files for d in other.targets)]

    def work_on(self, copy: Copy) -> CopyWork:
        if copy.progress:
            return copy.progress
        total = sum(file.bytes for file in copy.files.values())
        done = sum(file.bytes for digest, file in copy.files.items() if self.blobs[digest].whole)
        if copy.stage is Stage.RESERVED:
            for rival in self.rivals(copy):
                if shared := rival.progress:
                    done += (total - done) * shared.done_bytes // max(1, shared.total_bytes)
                    return CopyWork(copy.version, Phase.WAITING, done, total, reason=shared.reason)
            return CopyWork(copy.version, Phase.WAITING, done, total)
        return CopyWork(copy.version, Phase.FETCHING, done, total)

    def _shortfall(self, file: FileEntry) -> int:
        blob = self.blobs.get(file.digest)
        return max(0, layout.file_cost(file) - (blob.cost if blob else 0))

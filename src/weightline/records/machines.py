"""A machine, and the copies that it holds."""

from collections.abc import Iterable, Sequence
from enum import StrEnum
from sys import intern

from msgspec.structs import force_setattr

from weightline.records.base import Data, Stamp
from weightline.records.deadlines import Deadline
from weightline.records.loads import Ability

REVOCATION_KEPT_S = 400 * 86_400.0
"""A certificate lasts a year and a revoked one is never renewed, so after this it is of no use to anyone."""
STRIKES = 3
"""So many failures set a GPU or a machine aside."""


class Hardware(Data):
    """Hashes that show a machine to be the same after a reboot, whatever its address and its store."""

    boot: str
    cards: str
    """Of all its network cards' own addresses."""
    board: str = ""
    physical: bool = False
    """The processor says that no hypervisor runs it, so no other machine has this board and these cards."""


class MachineSpec(Data):
    """What an agent says of its machine."""

    rack: str
    gpus: int
    disk_bytes: int
    """Room for weights: the disk cap less what the agent keeps for logs and records."""
    disk_cap_bytes: int
    peer_address: str
    runtimes: dict[str, tuple[str, ...]]
    """The params that each runtime lets a start set."""
    default_runtime: str | None = None
    labels: dict[str, str] = {}
    level: int = 1
    runtime_digests: dict[str, str] = {}
    """Of each runtime's present definition."""
    host_id: str = ""
    """Changes with a reboot, and differs between a machine and its clone."""
    gpu_indexes: tuple[int, ...] = ()
    """The device numbers of the GPUs that starts may use, rising. Empty means the first `gpus`."""
    memory_bytes: int = 0
    """The most of the page cache that is counted on for verified copies. 0 means no memory tier."""
    runtime_versions: dict[str, tuple[str, ...]] = {}
    """The names that a start must give under `with`, for each runtime that needs some."""
    cacheless_runtimes: tuple[str, ...] = ()
    """Those with no `{cache_dir}`."""
    kubernetes: bool = False
    """Kubernetes owns its GPUs, so it takes Pods' starts and no others."""
    hardware_id: str = ""
    """Outlasts a reboot, and differs between a machine and its clone."""
    hardware: Hardware | None = None
    """None if the agent sees no physical card."""
    gateway: str = ""
    """Where machines of other sites reach it, if they may."""
    abilities: dict[str, tuple[Ability, ...]] = {}
    """For each runtime that has any."""

    @property
    def devices(self) -> Sequence[int]:
        """By each index in a start's `gpus`: the number that operators know that GPU by."""
        return self.gpu_indexes if len(self.gpu_indexes) == self.gpus else range(self.gpus)

    def can(self, ability: Ability, runtime: str | None) -> bool:
        return ability in self.abilities.get(runtime or self.default_runtime or "", ())


class Node(Data):
    """What the gate controller has worked out about a machine from its Kubernetes Node and Pods."""

    uid: str = ""
    """Tells a new Node from a deleted one of the same name."""
    gpus: int = 0
    """Less those of Pods that have no start."""
    exceptions: tuple[str, ...] = ()
    """The groups of Pods that list it but that it does not suit, and those that it suits unlisted."""
    deleted: bool = False
    """Kubernetes has no Node of its name."""
    gpu_shares: int = 0
    """Its MIG devices and time slices. Only quotas count them."""


class Duty(StrEnum):
    """What an operator wants of a machine."""

    ACTIVE = "active"
    CORDONED = "cordoned"
    DRAINING = "draining"


class Reprieve(StrEnum):
    """What becomes of a lost start's server if its machine is heard again."""

    DRAIN = "drain"
    ADOPT = "adopt"
    """Or else it drains, if its deployment has no use for it any more."""


class Strike(Data):
    """A server failed on these GPUs, by their device numbers, and none has run on them since."""

    gpus: tuple[int, ...]
    at: float
    """When it was placed, or with no `release`, when it failed."""
    release: str = ""
    """A hash of what was started. It is empty if the failure may have had another cause than these two."""
    lived_s: float = 0.0
    """Once it was ready."""
    proven: bool = False
    """The release has since run on other GPUs."""
    follows_proof: bool = False
    """An earlier strike of the release on these GPUs was proven by then."""
    models: tuple[str, ...] = ()
    """The names of the release's versions, without their tags."""


def common_models(failures: Iterable[tuple[str, ...]]) -> tuple[str, ...]:
    """Those that had a part in them all. A bad model can fail in just the way that bad hardware does."""
    return tuple(sorted(set.intersection(*map(set, failures))))


class Machine(Data, tag="machine"):
    name: str
    spec: MachineSpec
    incarnation: int
    process_id: str
    """Random for each agent process, so that registering twice is harmless."""
    duty: Duty = Duty.ACTIVE
    dead: bool = False
    dead_revision: int = 0
    """An agent whose orders are newer than this knows that it was declared dead."""
    lost: tuple[str, ...] = ()
    """Starts lost when it was declared dead: the explicit order to stop them, kept until they are gone."""
    set_aside_until: float = 0.0
    rival: str = ""
    """The address of an agent on another host that has lately tried to use this machine's key."""
    node: Node | None = None
    has_twin: bool | None = None
    """Whether any of those agents passes for a reboot of it. None if there is none, or 0.5.0 noted it."""
    generation: int = 0
    """The last in which its process ran before it got `incarnation`, or else the one in which it did."""
    deadline: Deadline | None = None
    """By when its drain must be over. It needs format 3."""
    notice: str = ""
    """The id of the last deadline that it announced itself, so that a repeat undoes no `uncordon`."""
    resumes: Duty | None = None
    """Its duty if it boots again after that deadline. None if an operator has drained it."""
    reprieves: dict[str, Reprieve] = {}
    """Those of `lost` whose servers are not to be stopped yet. It needs format 3."""
    adoptable: dict[str, tuple[str, str]] = {}
    """The version and the deployment of each server that was lost with `Reprieve.ADOPT`."""
    dead_by_operator: bool = False
    """Of its latest death. Silence alone says nothing of what is on its disk."""
    uncounted: bool = False
    """The catalog was restored, and may still lack some of its servers."""
    overdue: bool = False
    """While it was `uncounted`, quotas stopped counting it, so others may have taken its servers' share."""
    unwitnessed: tuple[str, ...] = ()
    """The starts that were on it when it booted again, if nothing shows that this boot is not a clone's."""
    cordoned_gpus: tuple[int, ...] = ()
    """By their device numbers. It needs GPU_CORDONS_LEVEL."""
    strikes: tuple[Strike, ...] = ()
    set_aside_for: tuple[str, ...] = ()
    """If any are named, `set_aside_until` keeps only these models away, since no other has failed here."""

    @property
    def accused_gpus(self) -> dict[int, list[tuple[str, ...]]]:
        """Those with enough proven strikes, by their device numbers, with the models of each strike."""
        models: dict[int, list[tuple[str, ...]]] = {}
        for strike in self.strikes:
            for gpu in strike.gpus if strike.proven else ():
                models.setdefault(gpu, []).append(strike.models)
        return {gpu: models[gpu] for gpu in sorted(models) if len(models[gpu]) >= STRIKES}

    @property
    def set_aside_gpus(self) -> tuple[int, ...]:
        """By their device numbers."""
        return tuple(gpu for gpu, models in self.accused_gpus.items() if not common_models(models))

    @property
    def closed_gpus(self) -> frozenset[int]:
        """The indexes of those that no further start may have. Whatever counts usable GPUs asks this."""
        if not (self.cordoned_gpus or self.strikes) or self.spec.kubernetes:
            return frozenset()
        closed = {*self.cordoned_gpus, *self.set_aside_gpus}
        return frozenset(index for index, device in enumerate(self.spec.devices) if device in closed)

    @property
    def stays(self) -> bool:
        return not self.dead and self.duty is not Duty.DRAINING

    @property
    def is_given_up(self) -> bool:
        """Whether its copies may go with no check."""
        return self.dead and self.dead_by_operator


class Inventory(Data, tag="inventory"):
    """A machine's whole, verified copies. A hint until a pin is granted."""

    name: str
    incarnation: int
    sequence: int
    versions: tuple[str, ...]
    copies_dir: str
    """The copy of a version is the folder `copy_folder(version)` in here."""
    unsynced: tuple[str, ...] = ()
    """Verified copies in write-back, if they are pinned or that is slow. Nothing relies on them."""
    remains: tuple[str, ...] = ()
    """Versions that may have good files there, but no listed copy. Reports say so too, but do not last."""
    partial: bool = False
    """It may hold any other version too: its store is unlistable, or a restore set `sequence` to 0."""
    begun: tuple[str, ...] = ()
    """Versions of which it has only what a fetch that broke off has left. A purge removes that too."""
    deltas: tuple[str, ...] = ()
    """They feed other machines, but nothing relies on them."""
    in_memory: tuple[str, ...] = ()
    """Those of `versions` whose files are in memory."""
    restorable: tuple[str, ...] = ()
    """Those of `in_memory` that it could make again from its disk."""
    latent: tuple[str, ...] = ()
    """Versions of which it has no copy, but a base and deltas from which it could make one."""
    intact: tuple[str, ...] = ()
    """Those of `remains` that have every file, but whose repair, as of a stray file, waits for a server."""
    failure: str = ""
    """The error with which its store answers everything. The machine is set aside until that ends."""
    coming: tuple[str, ...] | None = None
    """What it was fetching or told to fetch when it sent this. None before `ERRANDS_LEVEL`."""
    ordered_until: Stamp = ()
    advised_until: Stamp = ()
    """The newest orders and guidance that it had then."""

    @property
    def held(self) -> tuple[str, ...]:
        """Every version of which good files would go with the machine."""
        return (*self.versions, *self.unsynced, *self.remains)

    def __post_init__(self) -> None:
        # A controller has two of these for each machine, and they mostly name the same few versions.
        force_setattr(self, "versions", tuple(map(intern, self.versions)))

    @property
    def unlisted(self) -> tuple[str, ...]:
        """The versions of which it has something on its disk, but no copy."""
        return (*self.remains, *self.begun, *self.latent)

    def outlasts_reboot(self, version: str) -> bool:
        """For one of `versions` or `unsynced`."""
        return version in self.restorable if version in self.in_memory else version not in self.unsynced


class Errands(Data, tag="errands"):
    """The copies that a machine was told to fetch, until an inventory shows what became of that."""

    name: str
    ordered: dict[str, Stamp] = {}
    """Each with the generation and revision from which orders no longer name it."""
    advised: dict[str, Stamp] = {}
    """Each with the generation, epoch and sequence from which guidance has named it."""

    def open_after(self, inventory: Inventory | None) -> "Errands":
        if inventory is None:
            return self
        coming = set(inventory.coming or ())
        return Errands(
            self.name,
            {copy: at for copy, at in self.ordered.items() if at > inventory.ordered_until or copy in coming},
            {copy: at for copy, at in self.advised.items() if at > inventory.advised_until or copy in coming},
        )


def copy_folder(version: str) -> str:
    # Version names have no "+" or "@", and a colon would split search paths and container mounts.
    return version.replace("/", "+").replace(":", "@")


class Enrolment(Data, tag="enrolment"):
    """Which credential may speak for a machine."""

    name: str
    credential: str | None
    """None once the machine is forgotten, which frees the name."""
    revoked: tuple[str, ...] = ()
    revoked_at: dict[str, float] = {}
    """When each of `revoked` was revoked, where that is known."""
    lost: tuple[str, ...] = ()
    duty: Duty = Duty.ACTIVE
    """These two are kept from a Machine record that was removed, until the name is registered again."""
    for_pods: bool = False
    """The gate controller enrolled it, so it may register only as a Kubernetes node."""
    released_key: str = ""
    """The key that it had in the cluster that this one took over from. It admits nobody here.

    It is revoked when the machine is given up, so that no backup that has it brings the machine back.
    """
    unheard: bool = False
    """A restored catalog had it as dead or not at all, and it has not been declared dead since.

    It may have got copies after the backup. The same goes for a machine with copies whose records were
    dropped after a long silence. This says nothing while it has a record that is not dead.
    """
    forgotten_in: int = 0
    """The generation in which it was last forgotten. That revokes any key that a restore had lost, too."""
    reprieves: dict[str, Reprieve] = {}
    """Kept with `lost`."""
    refused_at: float = 0.0
    """When another machine was last refused this name, to within a minute."""

    @property
    def is_awaited(self) -> bool:
        """It has yet to enrol in this new cluster, and the lost one's backup says nothing of its servers."""
        return self.unheard and self.credential is None and bool(self.released_key)

    @property
    def is_forgotten(self) -> bool:
        return bool(self.revoked) and not (self.credential or self.released_key or self.unheard)

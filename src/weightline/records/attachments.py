"""Versions that running servers are given under a name, such as adapters."""

from weightline.records.base import Data, OpenEnum, Stamp
from weightline.records.loads import Goal, LoadKey, Wanted
from weightline.records.names import copy_name, shown
from weightline.records.reasons import Code, Reason
from weightline.records.starts import member_id

CANNOT_ATTACH, UNKNOWN_ATTACHMENT, START_ENDED = "cannot_attach", "unknown_attachment", "start_ended"


class Target(Data):
    """A deployment's name, or a replica's id."""

    name: str
    is_start: bool = False

    def attachment(self, alias: str) -> str:
        """The name of its `Attachment`. No part has a space."""
        return f"{'start' if self.is_start else 'deployment'} {self.name} {alias}"

    def lacks(self, alias: str) -> Reason:
        return Reason(Code.NOT_FOUND, f"{self} has no attachment called {shown(alias)}", UNKNOWN_ATTACHMENT)

    def __str__(self) -> str:
        return self.name if self.is_start else f"the deployment {self.name}"


class Attachment(Data, tag="attachment"):
    """What was asked for. It lasts until it is detached, or its target has gone."""

    name: str
    target: Target
    alias: str
    """The name that servers know it by."""
    version: str
    serial: int
    """When `version` was set, on the scale of its bindings' serials."""
    replicas: int | None = None
    """None is all of them."""
    proven: bool = False
    """A server has loaded it, and none has ended over it since. Until then they try one at a time."""
    kills: int = 0
    """How many servers in a row have ended over it."""
    reason: Reason | None = None
    """How the last of those did, or else why a server refused to change to it."""
    adopted: bool = False
    """The catalog had lost it, so `replicas` is how many servers were found with it."""
    trusted: bool = False
    """A replica has served with it for a while, so one crash does not make it a suspect."""
    company: int = 0
    """If it is suspected of ending servers, the most suspects that one may try together with it."""
    revision: Stamp = ()
    """When it was last asked for. It is not that of a deployment which was made later."""
    crashes: int = 0
    """How often its servers have crashed while it was trusted. Those that had it together count once."""
    watched_until: float = 0.0
    """Until then, one more such crash makes it a suspect."""
    in_doubt: bool = False
    """It is a backup's, whose deployment has no id to show that today's of that name is the same."""

    def is_suspect(self, now: float) -> bool:
        """Whether there are grounds to think that it ends servers."""
        return bool(self.kills or self.company) or (self.crashes > 1 and now < self.watched_until)


class Stage(OpenEnum):
    STAGING = "staging"
    LOADING = "loading"
    ATTACHED = "attached"
    DRAINING = "draining"
    """The server still has it, but routers have been told that it does not."""
    DETACHING = "detaching"
    FAILED = "failed"
    """The server has nothing of it, and the record only tells why, until the next try."""


_GOALS = {Stage.STAGING: Goal.STAGED, Stage.DETACHING: Goal.GONE, Stage.FAILED: Goal.GONE}


class Binding(Data, tag="binding"):
    """One try to give an attachment to one replica. Unless it has failed, it is the lease on the copies."""

    name: str
    attachment: str
    """That record may have gone."""
    start: str
    machines: tuple[str, ...]
    """By rank."""
    alias: str
    version: str
    serial: int
    stage: Stage
    in_parts: bool = False
    """Each member gets its rank's part."""
    reason: Reason | None = None
    """Why it waits, or from `DETACHING` on, why it has failed."""
    pause_s: float = 0.0
    """How long it drains, or how long the next try waits if this one fails."""
    company: int = 0
    """Its attachment's, if this is the trial of a suspect."""
    watched_until: float = 0.0
    """Its attachment's when the hook was ordered, which tells whether it came after the latest crash."""
    awaits_head: bool = False
    """As in `Wanted`, for the other members of a group."""

    @property
    def is_on_trial(self) -> bool:
        return bool(self.company) and self.stage in (Stage.LOADING, Stage.ATTACHED)

    @property
    def is_arriving(self) -> bool:
        return self.stage in (Stage.STAGING, Stage.LOADING)

    @property
    def is_loaded(self) -> bool:
        return self.stage in (Stage.ATTACHED, Stage.DRAINING)

    @property
    def servers(self) -> list[str]:
        """The ids that the agents know, by rank."""
        size = len(self.machines)
        return [member_id(self.start, rank) for rank in range(size)] if size > 1 else [self.start]

    @property
    def has_failed(self) -> bool:
        return self.reason is not None and self.stage in (Stage.DETACHING, Stage.FAILED)

    @property
    def leases(self) -> list[tuple[str, str]]:
        """Each machine, with the copy that must stay there."""
        machines = () if self.stage is Stage.FAILED else self.machines
        return [(machine, self.key(rank)[1]) for rank, machine in enumerate(machines)]

    def key(self, rank: int) -> LoadKey:
        return self.alias, copy_name(self.version, rank if self.in_parts else None), self.serial

    def order(self, rank: int) -> Wanted:
        return Wanted(*self.key(rank), _GOALS.get(self.stage, Goal.LOADED), self.awaits_head and rank > 0)


def binding_name(start: str, alias: str, serial: int) -> str:
    return f"{start} {alias} {serial}"

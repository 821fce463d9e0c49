"""What a pin is to the store, and to the start that holds it."""

from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from weightline.policy.agent.events import Reading
from weightline.policy.agent.restarts import Restart
from weightline.records.loads import Goal, Load, LoadKey, Prestart, Step
from weightline.records.reasons import Reason
from weightline.records.reports import Meeting, Phase
from weightline.records.starts import Owner, Start

UNLAUNCHED = frozenset({Phase.WAITING, Phase.PINNED})


class Pin(NamedTuple):
    """A claim on some versions. Their room is reserved in one step, and one pass verifies them all."""

    id: str
    owner: Owner | None
    """None if it is for a server that the agent launches."""
    versions: tuple[str, ...]
    direct_io: bool = False
    """Its server bypasses the page cache, so the bytes on the disk are the ones to verify."""


@dataclass(slots=True, eq=False)
class Hold:
    """One attempt of one start on this machine. For a Pod, the launch is the grant of its mounts."""

    start: Start
    """As last ordered, or as launched."""
    phase: Phase
    launched: bool = False
    inherited: bool = False
    """An earlier agent process granted the pin, and left its record."""
    began_at: float = inf
    is_in_line: bool = False
    admitted_at: float = inf
    preparing: bool = False
    prepared: bool = False
    due: bool = False
    """Its launch waits only for the last check of its files."""
    due_at: float = inf
    container: str = ""
    """The driver's name for its Pod's latest request for a container."""
    is_checked: bool = False
    """Its copies have been checked since that request."""
    unconfirmed: list[str] = field(default_factory=list)
    """The versions that its server was launched on, and whose bytes on the disk have yet to be read."""
    ready_at: float = inf
    """When its server became ready. It is offered once nothing is unconfirmed, or while it is shielded."""
    page_lock: int = 0
    """The job that locks its pages, from before its launch for as long as anything is unconfirmed."""
    is_tied: bool = False
    reading: Reading | None = None
    """It is None until the launcher has said."""
    held_since: float = inf
    """Since when its server has stood still for the read of the disk."""
    was_paused: bool = False
    """It lost its lock where routers would still have reached it."""
    is_killed: bool = False
    unchecked: bool = False
    endpoint: str | None = None
    ports: dict[str, int] = field(default_factory=dict)
    meeting: Meeting | None = None
    reason: Reason | None = None
    trouble: Reason | None = None
    """What is wrong with its live server at present, or what holds up its launch."""
    damage: Reason | None = None
    """Its server may have read wrong bytes, which no later probe can put right."""
    deadline: float = inf
    ready_timeout_s: float = inf
    runtime_digest: str | None = None
    cache_dir: str | None = None
    direct_io: bool = False
    private_bytes: int = 0
    """The memory of its server's private copy, if that was launched before the write-back."""
    loads: "dict[LoadKey, LoadHold]" = field(default_factory=dict)
    with_keeper: "set[LoadHold]" = field(default_factory=set)
    """The loads for which its keeper has yet to finish a mount or a hook."""
    blamed: tuple[Load, ...] = ()
    """The attachments over which its server has ended."""
    prestart: Prestart | None = None
    """Once it is launched, if that was by `on_load`."""
    prestart_failed: bool = False
    restart: Restart | None = None
    """An earlier server of this start has ended."""
    _pin: tuple[Start, Pin] | None = None

    @property
    def version(self) -> str:
        return self.start.spec.copy

    @property
    def awaits_weights(self) -> bool:
        """Whether its next step gives a server its pinned copies."""
        return self.due and not self.start.owner

    @property
    def address(self) -> tuple[str, LoadKey | None]:
        """How the launcher knows it."""
        return self.start.name, None

    @property
    def pin(self) -> Pin:
        """It is cached, because every step asks."""
        start, known = self.start, self._pin
        if not (known and known[0] is start and known[1].direct_io == self.direct_io):
            known = self._pin = start, Pin(start.name, start.owner, start.spec.versions, self.direct_io)
        return known[1]


@dataclass(slots=True, eq=False, kw_only=True)
class LoadHold(Hold):
    """One load of a running server. Its `start` is made up, and names only its copy and the runtime."""

    server: Hold = field(repr=False)
    key: LoadKey
    goal: Goal
    is_ordered: bool = True
    """The latest orders name it, or none have come yet."""
    awaits_head: bool = False
    asked: Goal | None = None
    """What the keeper was last told."""
    turn: int = 0
    """The keeper takes what it is told in this order."""
    step: Step = Step.WAITING
    failure: Reason | None = None
    """Why it has gone or is going, although it was wanted."""

    @property
    def is_begun(self) -> bool:
        """Whether the hook that loads it has been asked for, and nothing since."""
        return self.asked is Goal.LOADED

    @property
    def awaits_weights(self) -> bool:
        return self.phase is Phase.STARTING and not self.is_begun

    @property
    def address(self) -> tuple[str, LoadKey | None]:
        return self.server.start.name, self.key

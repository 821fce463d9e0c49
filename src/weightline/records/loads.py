"""The copies that a server is given while it runs: what its agent is told, and what it says of them.

An attachment and a reload are both *loads*. Orders and reports name every load of a server each time.
"""

from weightline.records.base import Data, OpenEnum
from weightline.records.reasons import Reason

MAIN = ""
"""The name of the server's own weights, which go through `on_load`. Any other is an attachment's."""

HOOK_REFUSED, HOOK_FAILED, STILL_IN_USE = "hook_refused", "hook_failed", "still_in_use"
"""Causes: the server declined an attachment; it was stopped over a hook; it keeps a detached copy."""
HOOK_MISSED = "hook_missed"
"""A member of a group began to listen after the POST had been left out for it."""

LoadKey = tuple[str, str, int]


class Ability(OpenEnum):
    """What a runtime's servers can do."""

    ATTACH = "attach"
    RELOAD = "reload"
    PRESTART = "prestart"


class Goal(OpenEnum):
    """For one load it only moves down this list, and may skip a step."""

    STAGED = "staged"
    """Fetch, verify, pin and mount the copy, but run no hook yet."""
    LOADED = "loaded"
    """Also run the hook, once the server is ready and no other attachment of that name is loaded."""
    GONE = "gone"


class Wanted(Data):
    """An order for one load. One that the orders leave out stays, as a server does, if its hook has begun."""

    name: str
    version: str
    """Or a part of one, as `copy_name` gives it."""
    serial: int
    """Tells this try from others of the same name and version. Its hook runs at most once."""
    goal: Goal = Goal.LOADED
    awaits_head: bool = False
    """Rank 0 has yet to return from its hook, so a member that takes no calls still needs its old copy."""

    @property
    def key(self) -> LoadKey:
        return self.name, self.version, self.serial


class Step(OpenEnum):
    WAITING = "waiting"
    """For the copy, or for the server."""
    STAGED = "staged"
    LOADING = "loading"
    LOADED = "loaded"
    UNLOADING = "unloading"
    """It is still pinned, until `on_detach` has run and no process has its files."""
    GONE = "gone"
    """It has no pin and never will. Said of every load with that goal, and of one that failed."""


class Load(Data):
    """How far one load has come. It is reported until it is gone and the orders leave it out.

    One of `MAIN` that is loaded is reported only until the orders leave it out, since `Holding.spec` has it.
    """

    name: str
    version: str
    serial: int
    step: Step = Step.LOADED
    reason: Reason | None = None
    """Why it stands still, or why it is gone although it was wanted."""

    @property
    def key(self) -> LoadKey:
        return self.name, self.version, self.serial


def ended_while_loading(replica: str, why: Reason) -> Reason:
    """Why an attachment has failed whose server ended in its hook."""
    return Reason(why.code, f"{replica} ended while loading it: {why.message}", HOOK_FAILED)


class Prestart(Data):
    """A process that was begun with no weights. The agent does that by itself for a queued start."""

    took_s: float | None = None
    """From its beginning until it could take `on_load`. None until then."""

"""The copies that a running server is given: its attachments, and the weights of a reload.

Each load is a `Hold` of its own, so its copy is fetched, checked, pinned, locked and read beneath just as a
start's is. It is WAITING until its first check, STARTING from its mount, READY once it may be used, and
STOPPING until no process has its files. Its hook, like a launch, directly follows a check. So loads wait for
their turn here, and never in the keeper.
"""

from collections.abc import Callable, Collection, Iterable, Iterator
from itertools import count
from math import inf

from msgspec.structs import replace

from weightline.policy.agent.actions import ActionQueue, FollowHead, ForgetLoad, MoveLoad, ReleaseReads
from weightline.policy.agent.events import FoundLoad, LoadMoved
from weightline.policy.agent.pins import Hold, LoadHold
from weightline.records.loads import (
    HOOK_FAILED,
    HOOK_MISSED,
    MAIN,
    STILL_IN_USE,
    Goal,
    Load,
    Step,
    Wanted,
    ended_while_loading,
)
from weightline.records.orders import Orders
from weightline.records.pods import COPY_DAMAGED
from weightline.records.reasons import Code, Reason
from weightline.records.reports import ALIVE, UP, Phase
from weightline.records.starts import Start, StartSpec

_STEPS = list(Step)
_ONCE_ASKED = {Goal.STAGED: Step.WAITING, Goal.LOADED: Step.LOADING, Goal.GONE: Step.UNLOADING}
_RELOADING = Reason(Code.NOT_READY, "its server is loading another version", "reloading")
_IS_A_POD = Reason(Code.BAD_REQUEST, "a Pod can be given no further copy", "cannot_load")


class Loads:
    """Follows the orders for each load. Those that need their copy are in `holds`, beside the starts."""

    def __init__(
        self, holds: dict[str, Hold], actions_due: ActionQueue, give_up: Callable[[Hold, Reason], None]
    ) -> None:
        self._holds = holds
        self._actions_due = actions_due
        self._give_up = give_up
        self._turns = count(1)

    def adopt(self, server: Hold, found: Iterable[FoundLoad]) -> None:
        for each in found:
            hold = self._add(server, each.asked)
            hold.phase = Phase.STOPPING if hold.goal is Goal.GONE else Phase.STARTING
            hold.asked, hold.step = hold.goal, _ONCE_ASKED[hold.goal]
            hold.unconfirmed = [hold.version] if each.unconfirmed else []
            hold.reading = server.reading
            self._holds[hold.start.name] = hold
            server.with_keeper.add(hold)
            self.moved(LoadMoved(server.start.name, Load(*hold.key, each.step, each.reason)))

    def obey(self, orders: Orders) -> None:
        for start in orders.starts:
            server = self._holds.get(start.name)
            if server is None or not ((wanted := orders.wanted_by(start)) or server.loads):
                continue
            for hold in server.loads.values():
                hold.is_ordered = False
            for each in wanted:
                hold = server.loads.get(each.key) or self._add(server, each)
                hold.is_ordered = True
                if each.goal is not Goal.STAGED and hold.goal is not Goal.GONE:
                    hold.goal = each.goal
                if each.awaits_head:
                    hold.awaits_head = True
                elif each.goal is Goal.GONE or hold.asked is not Goal.GONE:
                    self._follow_head(hold)
            for hold in server.loads.values():
                if not hold.is_ordered:
                    self._follow_head(hold)
            self.review(server)

    def rule_out(self, server: Hold, failed: Iterable[Load]) -> None:
        """A server that is run again is not given what ended the one before."""
        for load in failed:
            hold = self._add(server, Wanted(*load.key))
            hold.failure = load.reason
            self._end(hold)

    def review(self, server: Hold) -> None:
        """Call it when the orders have changed, and when the server has been launched or has ended."""
        for hold in list(server.loads.values()):
            if (
                hold.phase is Phase.READY
                and hold.goal is Goal.LOADED
                and hold.key[0]
                and server.phase in ALIVE
            ):
                continue
            if not (hold.is_ordered or hold.is_begun):
                hold.goal = Goal.GONE
            if server.phase is Phase.EXITED:
                hold.asked = None
                self._end(hold)
            elif hold.phase is Phase.EXITED:
                self._end(hold)
            elif server.start.owner:
                self.take_back(hold, _IS_A_POD)
            elif hold.goal is Goal.GONE:
                self.take_back(hold, None)
            elif server.phase in ALIVE and not _awaits_room(hold):
                self._holds[hold.start.name] = hold

    def checked(self, hold: LoadHold, unread: list[str], private_bytes: int) -> None:
        """Its copy has just been verified. This is the only way to a mount, or to a hook that loads."""
        hold.private_bytes = private_bytes
        if hold.phase is Phase.WAITING and hold.server.reading:
            hold.phase, hold.unconfirmed, hold.reading = Phase.STARTING, unread, hold.server.reading
            is_next = _may_load(hold) and not (unread or any(x.due for x in hold.server.loads.values()))
            self._ask(hold, Goal.LOADED if is_next else Goal.STAGED)
        elif hold.due and _may_load(hold):
            self._ask(hold, Goal.LOADED)

    def moved(self, event: LoadMoved) -> None:
        server, load = self._holds.get(event.start_id), event.load
        if server is None or (hold := server.loads.get(load.key)) is None or hold.phase not in ALIVE:
            return
        hold.step = max(hold.step, load.step, key=_STEPS.index)
        if event.is_freeing or hold.step not in _ONCE_ASKED.values():
            server.with_keeper.discard(hold)
        if load.reason and load.reason.cause == STILL_IN_USE:
            hold.trouble = load.reason
            # Any other server is its owner's to stop.
            if server.start.deployment:
                message = f"the server was stopped over {load.name}, since {load.reason.message}"
                self._give_up(server, Reason(Code.NOT_READY, message, HOOK_FAILED))
        elif load.reason and load.reason.cause == HOOK_MISSED and hold.phase in UP:
            hold.awaits_head = True
            self.take_back(hold, load.reason)
        elif load.reason and load.step is not Step.LOADED:
            hold.failure = hold.failure or load.reason
        if load.step is Step.GONE:
            self._end(hold)
            if load.name == MAIN:
                self.review(server)
        elif load.step is Step.UNLOADING:
            hold.phase, hold.due = Phase.STOPPING, False
        elif hold.step is Step.LOADED and hold.ready_at == inf:
            hold.ready_at = -inf
            if load.name == MAIN:
                self._swap(server, hold)

    def advance(self, hold: LoadHold, sound: bool, damaged: Collection[str]) -> None:
        server, is_main = hold.server, hold.key[0] == MAIN
        if hold.phase is Phase.WAITING and server.phase is Phase.STOPPING:
            self._end(hold)
        elif hold.phase not in ALIVE:
            return
        elif hold.version in damaged or not (sound or hold.is_begun):
            reason = Reason(Code.DISK_ERROR, f"its copy of {hold.version} was found damaged", COPY_DAMAGED)
            # A direct read that waits for a damaged copy waits for good.
            if hold.held_since < inf or (is_main and hold.is_begun and hold.phase is Phase.STARTING):
                self._give_up(
                    server, replace(reason, message=f"the server was stopped because {reason.message}")
                )
            self.take_back(hold, reason)
        elif is_main and hold.phase is Phase.READY and not hold.unconfirmed:
            self._end(hold, Step.LOADED)  # The server's own pin has it now.
        else:
            hold.due = _may_load(hold)

    def take_back(self, hold: LoadHold, failure: Reason | None) -> None:
        """A reload that has begun cannot be called off."""
        if hold.phase in (Phase.STOPPING, Phase.EXITED) or (hold.key[0] == MAIN and hold.is_begun):
            return
        hold.failure = failure
        if hold.phase is Phase.WAITING:
            self._end(hold)
        else:
            hold.phase, hold.reason = Phase.STOPPING, None
            self._ask(hold, Goal.GONE)

    def _add(self, server: Hold, wanted: Wanted) -> LoadHold:
        name = " ".join(map(str, (server.start.name, *wanted.key)))
        spec = StartSpec("", runtime=server.start.spec.runtime).of_copy(wanted.version)
        start = Start(name, spec, server.start.state, server.start.created_at)
        hold = LoadHold(start, Phase.WAITING, server=server, key=wanted.key, goal=wanted.goal)
        hold.awaits_head = wanted.awaits_head
        server.loads[wanted.key] = hold
        return hold

    def _ask(self, hold: LoadHold, goal: Goal) -> None:
        hold.asked, hold.step, hold.due = goal, _ONCE_ASKED[goal], False
        hold.turn = next(self._turns)
        hold.server.with_keeper.add(hold)
        facts = bool(hold.unconfirmed), hold.failure, bool(hold.private_bytes)
        wanted = Wanted(*hold.key, goal, hold.awaits_head)
        self._actions_due.add(MoveLoad(hold.server.start.name, wanted, *facts))

    def _follow_head(self, hold: LoadHold) -> None:
        if hold.awaits_head and hold.asked and hold.phase in ALIVE:
            self._actions_due.add(FollowHead(hold.server.start.name, hold.key))
        hold.awaits_head = False

    def _swap(self, server: Hold, hold: LoadHold) -> None:
        """The old copy is unpinned from here on, so nothing of it may stay locked."""
        server.start = replace(server.start, spec=server.start.spec.of_copy(hold.version))
        server.private_bytes, hold.private_bytes, server.page_lock = hold.private_bytes, 0, 0
        for other in list(server.loads.values()):
            if other is not hold and other.key[0] == MAIN and other.step is Step.LOADED:
                if other.unconfirmed and other.phase is not Phase.EXITED:
                    self._actions_due.add(ReleaseReads(*other.address))  # The server no longer has that copy.
                self._end(other, Step.LOADED)

    def _end(self, hold: LoadHold, step: Step = Step.GONE) -> None:
        if hold.phase is not Phase.EXITED:
            hold.phase, hold.step, hold.reason, hold.trouble = Phase.EXITED, step, None, None
            hold.due = hold.is_in_line = False
            self._holds.pop(hold.start.name, None)
            hold.server.with_keeper.discard(hold)
        if hold.is_ordered:
            return
        del hold.server.loads[hold.key]
        if hold.asked:
            self._actions_due.add(ForgetLoad(hold.server.start.name, hold.key))


def to_blame(server: Hold) -> tuple[Load, ...]:
    """The attachment in whose hook a server has failed, and any that it refused but did not let go of."""
    if server.reason is None:
        return ()
    begun = [hold for hold in server.loads.values() if hold.is_begun and hold.phase in ALIVE]
    first = min((hold.turn for hold in begun if hold.step is Step.LOADING), default=None)
    return tuple(
        Load(*hold.key, Step.GONE, ended_while_loading(server.start.replica_id, server.reason))
        for hold in begun
        if hold.key[0] and (hold.step is Step.UNLOADING or (hold.step, hold.turn) == (Step.LOADING, first))
    )


def reported(server: Hold) -> Iterator[Load]:
    yield from server.blamed
    for hold in server.loads.values() if server.phase is not Phase.EXITED else ():
        if hold.step is not Step.LOADED:
            yield Load(*hold.key, hold.step, hold.trouble or hold.failure or hold.reason)
        elif hold.phase is Phase.STARTING or hold.reason:
            yield Load(*hold.key, Step.LOADING, hold.reason)
        elif hold.key[0] or hold.is_ordered:
            yield Load(*hold.key)


def reloading(server: Hold) -> Reason | None:
    """Why the server must get no traffic, from `on_load` until its new copy is as safe as a launch's."""
    for hold in server.loads.values() if server.phase is Phase.READY else ():
        if hold.key[0] == MAIN and hold.is_begun and (hold.phase is Phase.STARTING or hold.reason):
            return hold.reason or _RELOADING
    return None


def _awaits_room(hold: LoadHold) -> bool:
    """A staged release that this one replaces is pinned until its unmount, and the disk may hold only two."""
    others = hold.server.loads.values() if hold.key[0] == MAIN else ()
    return any(other.key[0] == MAIN and other.phase is Phase.STOPPING for other in others)


def _may_load(hold: LoadHold) -> bool:
    server = hold.server
    if hold.goal is not Goal.LOADED or hold.is_begun or hold.phase is not Phase.STARTING:
        return False
    if any(other is not hold for other in server.with_keeper):
        return False
    # An attachment that is on its way out is no obstacle once its hook has run.
    in_the_way = (Phase.STARTING,) if hold.key[0] == MAIN else UP
    namesakes = (other for key, other in server.loads.items() if key[0] == hold.key[0])
    return (
        server.phase is Phase.READY
        and not (server.reason or server.damage)
        and not any(other.is_begun and other.phase in in_the_way for other in namesakes)
    )

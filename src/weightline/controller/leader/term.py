"""One term of leadership: take commands, decide, commit under the fence, answer."""

import asyncio
import math
from collections import OrderedDict, deque
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain, islice, zip_longest
from operator import attrgetter
from typing import TypeVar

from blake3 import blake3
from msgspec import Raw, msgpack
from msgspec.structs import replace
from prometheus_client import Histogram

from weightline.catalog.catalog import Catalog
from weightline.controller.clock import Clock
from weightline.controller.leader.history import (
    BRIEF_S,
    MAX_START_KEYS,
    ONCE_KEY_PREFIX,
    START_KEY_PREFIX,
    History,
)
from weightline.controller.leader.long_steps import LongSteps
from weightline.controller.leader.sizes import refusal_for_size
from weightline.controller.messages import Submit
from weightline.policy.scheduler import Scheduler
from weightline.policy.scheduler.anywhere import given_back
from weightline.records.anywhere import RECALLING_SHARES
from weightline.records.catalog import STILL_RECOVERING, Change, Fence
from weightline.records.commands import (
    AdoptServers,
    AllowVersions,
    Attach,
    BuryStarts,
    ChangeDeployment,
    Command,
    CreateStarts,
    DescribeNodes,
    DrainBy,
    EnrolMachine,
    ForgetMachines,
    Outcome,
    RegisterAgent,
    SaveVersion,
    SetDeployment,
    SplitStarts,
    SteerPods,
    StopStarts,
    TakeShare,
)
from weightline.records.deployments import Deployment
from weightline.records.guidance import Guidance
from weightline.records.keys import is_void_by, refusal_for_time
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import EndedStart, Request, Start

T = TypeVar("T")

BEAT_S = 0.15
"""The fence moves at least this often, which is how followers know that the leader lives."""
LONE_BEAT_S = 0.6
"""With no follower, an idle commit only keeps the clock of deadlines going."""
IDLE_STEP_S = 0.004
COMMIT_TIMEOUT_S = 2.0
MAX_WAITING = 5_000
"""In each of two lines, which take turns: that of callers, and that of machines which are joining."""
HOLD_S = 4.0
"""While other machines could take it, a start waits no longer for those that are about to report."""
HOLD_IN_RESTART_S = 1.0
"""The same while most agents restart. If none can take it yet, it is then queued for them."""
BATCH_DECIDING_S, BATCH_WHILE_BEHIND_S = 0.04, 0.1
MAX_BATCH_COMMANDS = 500
MANY_STARTS, S_A_START, LONGEST_STEP_S = 2_000, 0.000_5, 2.5
"""A request is decided in one piece. Followers are warned of a large one, or they would take the lead."""
BEHIND_S = 0.25
"""Once every batch has left commands waiting for this long, advice gives way to them."""
SHED_AFTER_S = 4.0
"""Once every batch has for this long, requests for starts that have waited as long are refused.

Otherwise every call would outlast its deadline, and start servers of which its caller never hears.
"""
YIELD_S_A_CALL = 0.004
"""A command is held back this long for each other call that its caller has in progress.

So a caller that floods the leader waits behind those that do not.
"""

DECIDING = Histogram("weightline_scheduler_decide_seconds", "Time to decide one batch")
COMMITTING = Histogram("weightline_scheduler_commit_seconds", "Time to commit one batch")
_KEYS_FULL = Reason(
    Code.OVERLOADED,
    "the catalog has no room to keep another Idempotency-Key for a day; until older ones expire, send "
    f"no key, or one of the form valid:FROM-UNTIL:ANYTHING that ends within {BRIEF_S:g} s",
    "keys_full",
)
_DEFECT = Reason(Code.INTERNAL, "the leader failed on this request; its log has the details")
_canonical = msgpack.Encoder(order="deterministic").encode


class DeposedError(Exception):
    pass


@dataclass(frozen=True)
class _Waiting:
    submit: Submit
    replies: dict[int, Callable[[Outcome, int], None]]
    """By the id of each copy of the call."""
    due_at: float
    came_at: float


class Term:
    """One period as leader: it batches commands, has the scheduler decide, commits, and answers."""

    def __init__(
        self,
        fence: Fence,
        clock: Clock,
        catalog: Catalog,
        scheduler: Scheduler,
        send_guidance: Callable[[dict[str, Guidance]], None],
    ) -> None:
        self.fence = fence
        self.after_step: Callable[[], None] = lambda: None
        self.on_long_step: Callable[[float], None] = lambda _: None
        self._clock = clock
        self._catalog = catalog
        self._scheduler = scheduler
        self._send_guidance = send_guidance
        self._generation = catalog.generation
        self._monotonic = asyncio.get_running_loop().time
        self.long_steps = LongSteps(self._monotonic)
        self._history = History(catalog, self._monotonic, catalog.limits.quota_bytes, scheduler.state.teams)
        self._waiting: deque[_Waiting] = deque()
        self._joining: deque[_Waiting] = deque()
        self._unanswered: dict[str, _Waiting] = {}
        self._woken = asyncio.Event()
        self._most_taken = MAX_BATCH_COMMANDS
        """Taking more commands than there is time for would have their keys read again and again."""
        self._level_at = math.inf
        """When a batch last took all the commands, unless the latest did."""
        self._shed: OrderedDict[int, None] = OrderedDict()
        """The ids of the latest calls that were refused for want of time. A copy may be on its way."""
        self._next_step_in_s = BEAT_S
        self._held_guidance: dict[str, Guidance] = {}

    def wake(self) -> None:
        self._woken.set()

    def submit(self, submit: Submit, reply: Callable[[Outcome, int], None]) -> None:
        # While commits are stuck, callers repeat themselves. Their copies must not fill the queue.
        earlier, line = self._unanswered.get(submit.key), self._line_of(submit)
        if earlier and earlier.submit.command == submit.command and submit.id not in self._shed:
            earlier.replies[submit.id] = reply
        elif len(line) >= MAX_WAITING or submit.id in self._shed:
            reply(self._refuse_for_time([submit.id]), 0)
        else:
            due_at = self._monotonic() + submit.backlog * YIELD_S_A_CALL
            self._unanswered[submit.key] = _Waiting(submit, {submit.id: reply}, due_at, self._monotonic())
            line.append(self._unanswered[submit.key])
            self.wake()

    def _line_of(self, submit: Submit) -> deque[_Waiting]:
        is_joining = isinstance(submit.command, EnrolMachine | RegisterAgent | AdoptServers)
        return self._joining if is_joining else self._waiting

    def _refuse_for_time(self, ids: Iterable[int]) -> Outcome:
        self._shed.update(dict.fromkeys(ids))
        while len(self._shed) > 4 * MAX_WAITING:
            self._shed.popitem(last=False)
        return Outcome(refusal=Reason(Code.OVERLOADED, "the scheduler's queue is full"))

    def _has_waited_too_long(self, waiting: _Waiting, used: dict[str, Request]) -> bool:
        return (
            self._monotonic() > max(waiting.came_at, self._level_at) + SHED_AFTER_S
            and isinstance(waiting.submit.command, CreateStarts)
            and used.keys().isdisjoint(_keys_of(waiting.submit))
        )

    async def run(self) -> None:
        """Ends with DeposedError."""
        await self._persist(self._history.open)
        self._scheduler.lead(self.fence.epoch, self._clock.now())
        self.long_steps.begin_term()
        beat_at = 0.0
        while True:
            self._woken.clear()
            taken = self._take_commands()
            if (most := max((_starts_in(each.submit.command) for each in taken), default=0)) >= MANY_STARTS:
                # This leaves while the keys are being read.
                self.on_long_step(min(most * S_A_START, LONGEST_STEP_S))
            if warning_s := self.long_steps.warning_s:
                self.on_long_step(warning_s)
                await asyncio.sleep(IDLE_STEP_S)
            keys = list(dict.fromkeys(key for waiting in taken for key in _keys_read_for(waiting.submit)))
            used = await self._persist(partial(self._catalog.read, Request, keys)) if keys else {}
            with DECIDING.time(), self.long_steps.timing():
                outcomes, changes = self._decide(taken, used)
            # Even a refusal waits for a commit: only that proves that this scheduler's view was current.
            if changes or outcomes or self._monotonic() >= beat_at:
                beat_at = self._monotonic() + (BEAT_S if self._catalog.members[1:] else LONE_BEAT_S)
                with COMMITTING.time():
                    revision = await self._commit(changes, taken[: len(outcomes)])
                self.long_steps.committed()
                if self._held_guidance:
                    self._send_guidance(self._held_guidance)
                for waiting, outcome in zip(taken, outcomes, strict=False):
                    self._unanswered.pop(waiting.submit.key, None)
                    for reply in waiting.replies.values():
                        reply(outcome, revision)
                # Answers and orders leave in the loop's next turn, which must not wait for another step.
                await asyncio.sleep(0)
                with suppress(WeightlineError):
                    await self._history.read_ahead()
            else:
                await asyncio.sleep(IDLE_STEP_S)
            rest_s = min(BEAT_S, self._next_step_in_s)
            with suppress(TimeoutError):
                async with asyncio.timeout_at(min(beat_at, self._monotonic() + rest_s)):
                    await self._woken.wait()

    def _take_commands(self) -> list[_Waiting]:
        calls, settled = sorted(self._waiting, key=attrgetter("due_at")), self._scheduler.liveness.settled
        ready = (each for each in calls if settled or not self._is_held(each))
        turns = filter(None, chain.from_iterable(zip_longest(ready, self._joining)))
        taken = list(islice(turns, self._most_taken))
        leaving = {*map(id, taken)}
        self._waiting, self._joining = (
            deque(each for each in line if id(each) not in leaving) for line in (calls, self._joining)
        )
        if len(taken) == self._most_taken:
            self.wake()
        return taken

    def _is_held(self, waiting: _Waiting) -> bool:
        """Just after a restart, a start would be refused for want of machines that are about to report."""
        liveness, command = self._scheduler.liveness, waiting.submit.command
        waited_s = self._monotonic() - waiting.due_at
        if isinstance(command, CreateStarts) and liveness.restart.expected:
            return waited_s <= HOLD_IN_RESTART_S
        return isinstance(command, CreateStarts | SteerPods) and (waited_s <= HOLD_S or not liveness.usable)

    def _decide(self, taken: list[_Waiting], used: dict[str, Request]) -> tuple[list[Outcome], list[Change]]:
        outcomes: list[Outcome] = []
        changes: list[Change] = []
        offered, behind = len(taken), self._monotonic() > self._level_at + BEHIND_S
        until = self._clock.now() + (BATCH_WHILE_BEHIND_S if behind else BATCH_DECIDING_S)
        for waiting in taken:
            try:
                outcomes.append(self._apply_once(waiting.submit, used, changes))
            except Exception:
                # The term ends with nothing committed. Unanswered, this would go on to end the next.
                for reply in waiting.replies.values():
                    reply(Outcome(refusal=_DEFECT), 0)
                raise
            if self._clock.now() > until:
                break
        if len(outcomes) == len(taken) < self._most_taken:
            self._level_at = math.inf
        else:
            self._level_at = min(self._level_at, self._monotonic())
            outcomes += self._shed_or_put_back(taken, len(outcomes), used)
        room = len(outcomes) if len(outcomes) < offered else self._most_taken
        self._most_taken = min(2 * room + 32, MAX_BATCH_COMMANDS)
        step = self._scheduler.step(self._clock.now(), behind)
        self._next_step_in_s = step.next_in_s
        self._held_guidance = step.guidance if step.sends_on_errands else {}
        self._send_guidance({} if step.sends_on_errands else step.guidance)
        self.after_step()
        if step.unfinished:
            self.wake()
        changes += step.changes
        return _as_committed(outcomes, step.changes), changes + self._history.upkeep(changes)

    def _shed_or_put_back(
        self, taken: list[_Waiting], served: int, used: dict[str, Request]
    ) -> list[Outcome]:
        """Only what a batch has no time for is refused, so that refusing never takes the place of serving.

        `taken` is left with the commands that have an outcome.
        """
        rest, taken[served:], later = taken[served:], [], list[_Waiting]()
        for waiting in rest:
            (taken if self._has_waited_too_long(waiting, used) else later).append(waiting)
        for waiting in reversed(later):
            self._line_of(waiting.submit).appendleft(waiting)
        self.wake()
        return [self._refuse_for_time(waiting.replies) for waiting in taken[served:]]

    def _apply_once(self, submit: Submit, used: dict[str, Request], changes: list[Change]) -> Outcome:
        if submit.saving:
            return Outcome(refusal=self._reserve(submit.unless_used, submit.saving, used, changes))
        encoded = _encoded(submit.command)
        digest = blake3(encoded).hexdigest(16)
        keys = _keys_of(submit)
        if earlier := next(filter(None, map(used.get, keys)), None):
            if submit.unless_used in keys and submit.unless_used not in used:
                # The body's key is spent, but the header's may be meant to give up another call.
                header = replace(submit, key=submit.unless_used)
                brief = not self._history.has_room_for_call(header.key)
                if brief and not _may_be_brief(header, self._clock.now()):
                    return Outcome(refusal=_KEYS_FULL)
                spent = earlier if earlier.body_digest == digest else Request("", "", ())
                used[header.key] = replace(spent, name=header.key, brief=brief)
                changes.append(used[header.key])
            if earlier.body_digest == digest:
                written = msgpack.decode(earlier.deployment, type=Deployment) if earlier.deployment else None
                return Outcome(repeated=earlier.all_start_ids, refusal=earlier.refusal, deployment=written)
            if not _is_reserved_for(submit.command, earlier):
                return Outcome(refusal=self._conflict_with(earlier))
        if submit.unless_used in used:
            return Outcome(refusal=self._conflict_with(used[submit.unless_used]))
        now, asked = self._clock.now(), submit.command
        if refusal := self._refusal_for_room(asked, len(encoded)):
            if not (isinstance(asked, TakeShare) and asked.generation == self._generation):
                return Outcome(refusal=refusal)
            # Until its refusal is on record, a share can neither go elsewhere nor be stopped.
            asked = BuryStarts(given_back(asked.ids, asked.spec, refusal, now))
        if earlier:
            # The name is claimed by now, so it is too late to refuse. Saving twice changes nothing.
            if not earlier.body_digest:
                used[earlier.name] = replace(earlier, body_digest=digest)
                changes.append(used[earlier.name])
            return self._apply(replace(submit, change=None) if earlier.body_digest else submit, now)
        brief = _needs_no_lasting_key(submit, now) or not self._history.has_room_for_call(submit.key)
        if brief and not _may_be_brief(submit, now):
            return Outcome(refusal=_KEYS_FULL)
        call_keys = keys[keys.index(submit.key) :]
        times = {key: refusal_for_time(key.removeprefix(ONCE_KEY_PREFIX), now) for key in call_keys}
        late = next(filter(None, times.values()), None)
        outcome = Outcome(refusal=late) if late else self._apply(replace(submit, command=asked), now)
        refusal = outcome.refusal
        if refusal and refusal.code is Code.UNKNOWN_VERSION and self._catalog.recovering:
            return Outcome(refusal=STILL_RECOVERING)
        if refusal is None or (refusal.code is not Code.OVERLOADED and refusal.cause != RECALLING_SHARES):
            names = keys[:1] if refusal is None and isinstance(submit.command, CreateStarts) else call_keys
            request = Request.of(names[0], digest, outcome.starts, refusal)
            if refusal is None and isinstance(submit.command, SetDeployment | ChangeDeployment):
                written = self._scheduler.state.deployments[submit.command.name]
                outcome = replace(outcome, deployment=written.as_shown)
                request = replace(request, deployment=msgpack.encode(outcome.deployment))
            if refusal is None and isinstance(submit.command, TakeShare):
                request = replace(request, held=submit.command.held)
            if isinstance(submit.command, StopStarts):
                request = replace(request, spent_on=submit.command.spent_on)
            request = request.shortened()
            # A body's key that is not the one out of time stays free, for a retry with a new header.
            for key in (name for name in names if not late or times[name] or name == submit.unless_used):
                used[key] = replace(request, name=key, brief=brief and key in call_keys)
                changes.append(used[key])
        return outcome

    def _apply(self, submit: Submit, now: float) -> Outcome:
        command, scheduler = submit.command, self._scheduler
        outcome = scheduler.submit(command, now)
        if submit.change and not outcome.refusal:
            scheduler.change_log.add(submit.change)
        return outcome

    def _reserve(
        self, key: str, version: str, used: dict[str, Request], changes: list[Change]
    ) -> Reason | None:
        """Judges a save's key before the save claims its name, since a claim cannot be taken back."""
        late = refusal_for_time(key.removeprefix(ONCE_KEY_PREFIX), self._clock.now())
        if (earlier := used.get(key)) is None:
            brief = not self._history.has_room_for_call(key)
            used[key] = Request(key, "", (), late, brief=brief, saving=version)
            changes.append(used[key])
            return late
        if earlier.saving != version:
            return self._conflict_with(earlier)
        if late and not earlier.refusal:
            message = f"an earlier copy of this call may have claimed the name: {late.message}"
            return Reason(Code.CATALOG_UNAVAILABLE, message, late.cause)
        return earlier.refusal

    def _conflict_with(self, earlier: Request) -> Reason:
        """A conflict tells the caller that the earlier call has landed or never will."""
        if earlier.saving and not earlier.refusal and earlier.saving not in self._scheduler.state.versions:
            message = (
                f"a save of {earlier.saving} has begun under this key and can no longer be given up; "
                "send that call again to learn its outcome"
            )
            return Reason(Code.CATALOG_UNAVAILABLE, message, "save_begun")
        return Reason(
            Code.KEY_CONFLICT, "this key was already used for a different request; choose a new key"
        )

    def _refusal_for_room(self, command: Command, size: int) -> Reason | None:
        if refusal := refusal_for_size(command, size, self._scheduler.state.versions):
            return refusal
        if isinstance(command, CreateStarts) and not self._history.has_room_for_start(command.key):
            message = f"the limit of {MAX_START_KEYS:,} start requests a day, or the team's share, is reached"
            return Reason(Code.OVERLOADED, message)
        if (shortage := self._catalog.shortage) and self._is_new_work(command):
            return Reason(Code.OVERLOADED, shortage, "catalog_full")
        return None

    def _is_new_work(self, command: Command) -> bool:
        state = self._scheduler.state
        match command:
            case SaveVersion():
                return command.manifest.version not in state.versions and not self._catalog.recovering
            case SetDeployment() | ChangeDeployment(create=True):
                return command.name not in state.deployments
        return isinstance(command, CreateStarts | SteerPods | Attach)

    async def _commit(self, changes: list[Change], decided: list[_Waiting]) -> int:
        """Sending a batch again is safe: the fence lets it through at most once."""
        catalog, expected = self._catalog, self.fence
        new = replace(expected, sequence=expected.sequence + 1)
        try:
            revision = await self._persist(lambda: catalog.commit(expected, new, changes, COMMIT_TIMEOUT_S))
        except WeightlineError as error:
            if error.reason.code is not Code.TOO_LARGE or not decided:
                raise
            # The batch cannot be undone in part, so the term ends. The other commands go to the next.
            largest = max(decided, key=lambda waiting: len(_canonical(waiting.submit.command)))
            for reply in largest.replies.values():
                reply(Outcome(refusal=error.reason), 0)
            raise DeposedError from None
        if revision is None:
            await self._persist(catalog.barrier)
            if catalog.fence != new:
                raise DeposedError
        self.fence = new
        return revision or catalog.revision

    async def _persist(self, call: Callable[[], Awaitable[T]]) -> T:
        """Outlasts an election or an outage, but not a new leader or a restore."""
        catalog = self._catalog
        while catalog.generation == self._generation and not (
            catalog.fence and catalog.fence.epoch > self.fence.epoch
        ):
            try:
                return await call()
            except WeightlineError as error:
                if error.reason.code is not Code.CATALOG_UNAVAILABLE:
                    raise
                await asyncio.sleep(0.02)
        raise DeposedError


def _starts_in(command: Command) -> int:
    if isinstance(command, CreateStarts | SplitStarts | TakeShare):
        return command.replicas * (command.spec.machines or 1)
    return 0


def _as_committed(outcomes: list[Outcome], changes: list[Change]) -> list[Outcome]:
    """Gives each outcome its starts as the batch leaves them.

    A start can change again within its batch, and nobody may be shown a state that is never committed.
    """
    if not any(outcome.starts for outcome in outcomes):
        return outcomes
    final = {change.name: change for change in changes if type(change) is Start}
    final |= {change.name: change.start for change in changes if type(change) is EndedStart}
    return [
        replace(outcome, starts=tuple(final.get(start.name, start) for start in outcome.starts))
        for outcome in outcomes
    ]


def _encoded(command: Command) -> bytes:
    """What a key's record holds the hash of. Every release must give the same bytes.

    From 16 fields on, a struct's count takes three bytes, however few are set. A spec had fewer in 0.8.0.
    """
    command = _as_requested(command)
    if isinstance(command, CreateStarts | SetDeployment | SplitStarts | TakeShare):
        spec = _canonical(command.spec)
        if (count := int.from_bytes(spec[1:3])) < 16:
            command = replace(command, spec=Raw(bytes([0x80 | count]) + spec[3:]))
    return _canonical(command)


def _as_requested(command: Command) -> Command:
    """Without what a controller has added, which may differ when the request is repeated."""
    if isinstance(command, SplitStarts):
        return SplitStarts(command.key, command.spec, command.replicas, command.regions)
    if isinstance(command, SetDeployment | ChangeDeployment):
        return replace(command, asker=None)
    if isinstance(command, SaveVersion):
        return replace(command, published_from="", published_by="")
    if isinstance(command, StopStarts):
        return replace(command, spent_on=None)
    if isinstance(command, DrainBy):
        return replace(command, deadline=replace(command.deadline, id="", at=0.0))
    if isinstance(command, TakeShare):
        return TakeShare(command.key, command.spec, command.replicas)
    return replace(command, relying_on=()) if isinstance(command, ForgetMachines) else command


def _is_reserved_for(command: Command, earlier: Request) -> bool:
    is_save = isinstance(command, SaveVersion) and command.manifest.version == earlier.saving
    return is_save and not earlier.refusal


def _stops_by_id(command: Command) -> bool:
    return isinstance(command, StopStarts) and bool(command.ids) and command.version is None


def _needs_no_lasting_key(submit: Submit, now: float) -> bool:
    """Stops can be as many as starts, and would take the room of other calls' keys."""
    key = submit.key.removeprefix(ONCE_KEY_PREFIX)
    return submit.keyless or (_stops_by_id(submit.command) and is_void_by(key, now + BRIEF_S))


def _may_be_brief(submit: Submit, now: float) -> bool:
    """Whether no repeat of the command can act twice if its call's key is kept only for `BRIEF_S`.

    Starts have a key of their own, saving, enrolling or stopping by id twice changes nothing, and the gate
    controller gives up a call within seconds.
    """
    harmless = CreateStarts | SaveVersion | EnrolMachine | SteerPods | DescribeNodes | AllowVersions
    key = submit.key.removeprefix(ONCE_KEY_PREFIX)
    is_harmless = isinstance(submit.command, harmless) or _stops_by_id(submit.command)
    return submit.keyless or is_harmless or is_void_by(key, now + BRIEF_S)


def _keys_read_for(submit: Submit) -> list[str]:
    return [*_keys_of(submit), *filter(None, [submit.unless_used])]


def _keys_of(submit: Submit) -> list[str]:
    """The keys under which a command's outcome is recorded.

    A start's refusal is kept only under the call's key, so that a late copy of the call is refused too.
    That leaves a start's own key free, so the same request can be made again once the cause is mended.
    """
    if isinstance(submit.command, CreateStarts):
        return [START_KEY_PREFIX + submit.command.key, submit.key]
    if submit.unless_used and isinstance(submit.command, SetDeployment | ChangeDeployment):
        return [submit.key, submit.unless_used]
    return [submit.key]

"""How attachments are shown: on each replica, and summed up over a target."""

from collections.abc import Iterable

from weightline.policy.state import CatalogState, Transition
from weightline.records.attachment_views import AttachmentView
from weightline.records.attachments import Binding, Stage, Target
from weightline.records.deployments import CRASH_LOOP, KEEPS_FAILING, UNPLACEABLE
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, State
from weightline.records.views import AttachedView, AttachmentState

_PRECEDENCE = [
    AttachmentState.DETACHING,
    AttachmentState.FAILED,
    AttachmentState.ATTACHING,
    AttachmentState.ATTACHED,
]
"""While a name changes its version, a replica has two bindings for it, and shows the later of these."""


def state_of(binding: Binding) -> AttachmentState:
    if binding.stage is Stage.ATTACHED:
        return AttachmentState.ATTACHED
    if binding.is_arriving:
        return AttachmentState.ATTACHING
    return AttachmentState.FAILED if binding.has_failed else AttachmentState.DETACHING


class Attached:
    """Each replica's `attachments`, kept up to date one name at a time."""

    def __init__(self, state: CatalogState) -> None:
        self._state = state
        self._bindings: dict[tuple[str, str], dict[str, Binding]] = {}
        self._shown: dict[str, dict[str, AttachedView]] = {}
        self.counts = dict.fromkeys(_PRECEDENCE, 0)
        self.update((None, binding) for binding in state.bindings.values())

    def of(self, start: Start) -> dict[str, AttachedView]:
        if start.ended_at or not (self._shown or self._state.attachments):
            return {}
        if start.state is not State.QUEUED:
            return dict(self._shown.get(start.name, ()))
        asked = self._state.attachments_of.get(Target(start.name, is_start=True), {}).values()
        return {each.alias: AttachedView(each.version, AttachmentState.ATTACHING, None) for each in asked}

    def has(self, start: Start, alias: str) -> bool:
        shown = self._shown.get(start.name, {}).get(alias)
        return shown is not None and shown.state is AttachmentState.ATTACHED

    def update(self, transitions: Iterable[Transition]) -> None:
        for old, new in transitions if self._shown or self._state.bindings else ():
            if type(binding := new or old) is Binding:
                self._put(binding, exists=new is not None)

    def _put(self, binding: Binding, exists: bool) -> None:
        id, alias = binding.start, binding.alias
        rivals, shown = self._bindings.setdefault((id, alias), {}), self._shown.setdefault(id, {})
        rivals[binding.name] = binding
        if not exists:
            del rivals[binding.name]
        if alias in shown:
            self.counts[shown[alias].state] -= 1
        if rivals:
            first = max(rivals.values(), key=lambda each: (_PRECEDENCE.index(state_of(each)), each.serial))
            shown[alias] = AttachedView(first.version, state_of(first), first.reason)
            self.counts[shown[alias].state] += 1
            return
        del self._bindings[id, alias]
        shown.pop(alias, None)
        if not shown:
            del self._shown[id]


def summary(state: CatalogState, target: Target, alias: str, able: int | None = None) -> AttachmentView:
    """A list works `able` out once, with `count_able`."""
    name = target.attachment(alias)
    wish, bindings = state.attachment(name), state.bindings_of.get(name, {}).values()
    live = [each for each in bindings if each.start in state.starts]
    if wish is None:
        word = AttachmentState.DETACHING if live else AttachmentState.DETACHED
        return AttachmentView(alias, None, None, word, 0, 0, _first_reason(state, live))
    current = [each for each in live if each.version == wish.version]
    attached = sum(each.stage is Stage.ATTACHED and state.starts[each.start].is_serving for each in current)
    able = count_able(state, target) if able is None else able
    wanted = min(able, wish.replicas or able)
    arriving = [each for each in current if each.is_arriving]
    failure = wish.reason or next((each.reason for each in current if each.has_failed), None)
    if attached >= max(1, wanted):
        word, reason = AttachmentState.ATTACHED, None
    elif failure and (wish.kills or not any(each.stage is Stage.LOADING for each in arriving)):
        word, reason = AttachmentState.FAILED, failure
    elif (stuck := _why_no_replica(state, target)) and stuck.cause in (
        KEEPS_FAILING,
        CRASH_LOOP,
        UNPLACEABLE,
    ):
        word, reason = AttachmentState.FAILED, stuck
    elif stuck:
        word, reason = AttachmentState.ATTACHING, stuck
    else:
        word = AttachmentState.ATTACHING
        reason = failure or _first_reason(state, arriving or current) or (None if arriving else _NO_REPLICA)
        reason = reason or (_SUSPECTED if wish.company else None)
    return AttachmentView(alias, wish.version, wish.replicas, word, attached, wanted, reason)


_NO_REPLICA = Reason(Code.NO_CAPACITY, "it waits for a replica that is launched and has room", "no_replica")
_SUSPECTED = Reason(
    Code.STALLED, "a server ended soon after it was given it, so one replica tries it first", "on_trial"
)


def _why_no_replica(state: CatalogState, target: Target) -> Reason | None:
    deployment = None if target.is_start else state.deployments.get(target.name)
    if not (deployment and (why := deployment.reason)) or any(state.replicas_of(target)):
        return None
    return Reason(why.code, f"{target} has no replica to load it: {why.message}", why.cause or "no_replica")


def count_able(state: CatalogState, target: Target) -> int:
    """How many replicas can be waited for. One that is in trouble counts only if there is no other."""
    if target.is_start:
        return 1
    deployment, under_way = state.deployments.get(target.name), (State.QUEUED, State.PLACED)
    able = sum(each.is_serving or each.state in under_way for each in state.replicas_of(target))
    return min(max(1, able), deployment.replicas if deployment else 0)


def _first_reason(state: CatalogState, bindings: list[Binding]) -> Reason | None:
    return next(filter(None, (state.starts[each.start].trouble or each.reason for each in bindings)), None)

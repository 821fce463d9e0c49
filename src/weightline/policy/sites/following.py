"""How the record of a start follows what another site says of it, so that it reads as any other start's."""

from msgspec import msgpack
from msgspec.structs import replace

from weightline.records.anywhere import AWAITING_SITE, RemoteStart
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, State
from weightline.records.views import StartView

COURSE = (State.QUEUED, State.PLACED, State.RUNNING, State.STOPPING)
_PASSED = Reason(Code.NOT_READY, "its site has already told of a later state", AWAITING_SITE)
_decode_view = msgpack.Decoder(StartView).decode


def stage(state: State | None) -> int:
    """All ends share the last."""
    return 0 if state is None else COURSE.index(state) if state in COURSE else len(COURSE)


def skipped_form(start: Start, view: StartView) -> StartView | None:
    """The first state that the start has been through since its record's, if that is not its latest."""
    was_in = {
        State.PLACED: view.placed_at,
        State.RUNNING: view.running_at,
        State.STOPPING: view.placed_at and view.state is State.STOPPED,
    }
    for state in filter(was_in.get, COURSE[stage(start.state) + 1 : stage(view.state)]):
        return replace(
            view,
            state=state,
            endpoint=None,
            ports={},
            reason=_PASSED if state is State.RUNNING else None,
            running_at=None if state is State.PLACED else view.running_at,
            ended_at=None,
            members=tuple(replace(member, state=state) for member in view.members),
        )
    return None


def where_it_was_stopped(start: Start, view: StartView) -> StartView:
    """Its site may move it before it hears of the stop, but here it has ceased to be `queued`."""
    known = _decode_view(start.shown) if start.shown else None
    if known and _place(known) == _place(view):
        return view
    view = replace(view, endpoint=None, ports={}, model_dir=None, cache_dir=None)
    if known is None:
        return replace(view, machine=None, attempt=0, gpus=(), members=())
    members = tuple(replace(member, state=view.state) for member in known.members)
    return replace(view, machine=known.machine, attempt=known.attempt, gpus=known.gpus, members=members)


def is_behind(remote: RemoteStart, view: StartView, at: tuple[int, int]) -> bool:
    """Whether the record lacks a state, an attempt or a place that its site had at that point."""
    if remote.declined or at < remote.told_at:
        return False
    if remote.split or stage(remote.start.state) < stage(view.state):
        return True
    return remote.start.state is State.QUEUED and _place(_decode_view(remote.start.shown)) != _place(view)


def _place(view: StartView) -> tuple[object, ...]:
    return view.machine, view.attempt, view.gpus, [(each.machine, each.gpus) for each in view.members]

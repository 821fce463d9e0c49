"""The record of a replica of several machines. It is worked out from its members', in the same commit."""

from collections.abc import Iterator, Sequence
from itertools import chain

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.wait_record import MAX_DELAYS
from weightline.policy.state import CatalogState
from weightline.records.deadlines import DRAIN_DEADLINE
from weightline.records.reasons import ENDED_BEFORE_RESTORE, Code, Reason
from weightline.records.starts import ENDED_STATES, CopySource, Group, Seat, Start, State, member_id

_NEAREST_FIRST = [None, *CopySource]


def form(cache: SchedulerCache, replica: Start) -> Start:
    seats = (Seat(State.QUEUED),) * (replica.spec.machines or 1)
    replica = replace(replica, group=Group(seats))
    cache.write(replica := _summary(replica, cache.state.bookings(replica)))
    return replica


def refresh(cache: SchedulerCache, name: str) -> Start:
    """Brings a live replica up to date. It ends with its last member."""
    replica = cache.state.starts[name]
    if not (members := cache.state.bookings(replica)):
        return cache.end(replica, group_of(replica).fate or State.LOST, replica.reason)
    if (summary := _summary(replica, members)) != replica:
        cache.write(summary)
    return summary


def note_end(cache: SchedulerCache, ended: Start) -> None:
    """The first member to end decides how the replica does. A loss outweighs it, as the likelier cause."""
    if ended.member is None or (replica := cache.state.starts.get(ended.member.group)) is None:
        return
    group = _with_seats(group_of(replica), [ended])
    if group.fate is None or (ended.state is State.LOST and group.fate is not State.LOST):
        group = replace(group, fate=ended.state, culprit=ended.member.rank)
        replica = replace(replica, reason=ended.reason and ended.of_rank(ended.reason))
    cache.write(replace(replica, group=group))


def fate_of(reason: Reason) -> State:
    """How a start ends whose server has ended unasked."""
    return State.STOPPED if reason.cause == DRAIN_DEADLINE else State.FAILED


def doom(cache: SchedulerCache, member: Start, fate: State, reason: Reason) -> None:
    """Decides the replica's end on account of a member that cannot say that it has ended."""
    replica = cache.state.replica_of(member)
    group = replace(group_of(replica), fate=fate, culprit=member.rank)
    cache.write(replace(replica, group=group, reason=member.of_rank(reason)))


def unheard(cache: SchedulerCache, name: str) -> list[Start]:
    """The members that have neither a record nor an end, which happens only after a restore."""
    replica, live = cache.state.starts[name], cache.state.members.get(name, {})
    seats = group_of(replica).seats
    ranks = [rank for rank, seat in enumerate(seats) if rank not in live and seat.state not in ENDED_STATES]
    members = replica.new_members() if ranks else []
    return [replace(members[rank], machine=seats[rank].machine) for rank in ranks]


def give_up_unheard(cache: SchedulerCache, name: str) -> None:
    """Each gets an end on record, so that its server is stopped and not adopted if it turns up."""
    for member in unheard(cache, name):
        give_up(cache, member)


def give_up(cache: SchedulerCache, member: Start) -> None:
    message = f"the catalog was restored, and no server of it had been heard of on {member.machine}"
    cache.end(member, State.LOST, Reason(Code.MACHINE_RESTARTED, message, ENDED_BEFORE_RESTORE))


def may_be_whole(state: CatalogState, server_id: str, machines: Sequence[str]) -> bool:
    """Whether no server of a group has been told to stop. Part of one serves nobody, so has no drain."""

    def is_left_running(name: str, server: str) -> bool:
        live = (each for each in state.starts_on.get(name, {}).values() if each.server_id == server)
        is_reprieved = name in state.machines and server in state.machines[name].reprieves
        return is_reprieved or any(each.state is State.RUNNING or each.stop_at for each in live)

    return all(is_left_running(name, member_id(server_id, rank)) for rank, name in enumerate(machines))


def group_of(replica: Start) -> Group:
    if replica.group is None:
        raise RuntimeError(f"{replica.name} is not a replica of several machines")
    return replica.group


def _with_seats(group: Group, members: Sequence[Start]) -> Group:
    seats = list(group.seats)
    for each in members:
        seats[each.rank] = Seat(each.state, each.machine, each.gpus, each.model_dir, each.incarnation)
    return replace(group, seats=tuple(seats))


def _why_unheard(group: Group, members: Sequence[Start]) -> Iterator[Reason]:
    ranks = {each.rank for each in members} if group.adopted else range(len(group.seats))
    for rank, seat in enumerate(group.seats):
        if rank not in ranks:
            message = (
                f"rank {rank}: machine {seat.machine} has not reported it since the catalog was restored"
            )
            yield Reason(Code.MACHINE_SILENT, message)


def _summary(replica: Start, members: Sequence[Start]) -> Start:
    group, first = _with_seats(group_of(replica), members), members[0]
    if group.fate:
        return replace(replica, group=group, state=State.STOPPING, stop_at=None)
    reasons = chain(
        (each.of_rank(each.reason) for each in members if each.reason), _why_unheard(group, members)
    )
    fetched_at = [each.fetched_at or 0.0 for each in members if each.fetched]
    delays = [replace(delay, reason=each.of_rank(delay.reason)) for each in members for delay in each.delays]
    longest = sorted(delays, key=lambda delay: delay.since - delay.until)[:MAX_DELAYS]
    return replace(
        replica,
        group=group,
        state=first.state,
        attempt=max(1, 1 + sum(each.attempt - 1 for each in members)),
        endpoint=first.endpoint,
        ports=first.ports,
        model_dir=group.seats[0].model_dir,
        cache_dir=first.cache_dir,
        reason=next(reasons, None),
        fetched=bool(fetched_at),
        fetched_at=max(fetched_at) if fetched_at and all(fetched_at) else None,
        placed_at=replica.placed_at or first.placed_at,
        running_at=first.running_at,
        stop_at=first.stop_at,
        drain_s=first.drain_s,
        stands_down=first.stands_down,
        source=max((each.source for each in members), key=_NEAREST_FIRST.index),
        delays=tuple(sorted(longest, key=lambda delay: delay.since)),
    )

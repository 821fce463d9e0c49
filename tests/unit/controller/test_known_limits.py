"""What the controllers do at the limits that the manual lists."""

from contextlib import ExitStack

from msgspec.structs import replace

from tests.support.catalog.history import Store
from tests.support.catalog.resumption import disk
from weightline.controller.api.admission import Caller, ConcurrencyLimiter, Programs
from weightline.etcd.gossip import EMPTY
from weightline.etcd.supervisor.resumption import choose_resumers
from weightline.records.starts import EndedStart, Start, StartSpec, State


def test_a_token_of_its_own_lets_a_program_pass_a_flood_that_poses_as_many():
    limiter, programs = ConcurrencyLimiter(100), Programs()
    callers = [Caller(("host", "token"), f"flood {number}") for number in range(100)]
    with ExitStack() as calls:
        for caller in [programs.identify(caller) for caller in callers * 2][len(callers) :]:
            if limiter.has_room_for(caller):
                calls.enter_context(limiter.held_by(caller))
        assert not limiter.has_room_for(callers[-1])
        assert limiter.has_room_for(programs.identify(Caller(("host", "other token"), "modest")))


def test_no_quorum_resumes_if_an_old_or_empty_disk_would_have_to_vote():
    heard = {"c0": disk(900), "c1": replace(disk(900), position=EMPTY, member=None), "c2": disk(12)}
    assert not choose_resumers(heard, 3, 0)


async def test_ended_starts_beyond_their_share_of_the_quota_go_oldest_first():
    store = Store()
    store.tables[EndedStart] = {}
    history, spec = await store.new_term(uptime_s=0), StartSpec("m:1", labels={"k": "x" * 2_000})
    for batch in range(3):
        await store.commit(history, after_s=2)
        names = (f"{batch}-{number}" for number in range(500))
        await store.write(history, [EndedStart(n, Start(n, spec, State.STOPPED, 0.0)) for n in names])
    assert [name in store.tables[EndedStart] for name in ("0-0", "2-499")] == [False, True]

"""Known issues of the controllers."""

import subprocess
import sys
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from tests.catalog.test_resumption import disk
from tests.controller.test_history import Store
from weightline.controller.api.admission import Caller, ConcurrencyLimiter, Programs
from weightline.etcd.gossip import EMPTY
from weightline.etcd.supervisor.resumption import choose_resumers
from weightline.records.starts import EndedStart, Start, StartSpec, State


@pytest.mark.xfail(strict=True, reason="a flood that repeats many names cannot be told from as many programs")
def test_a_modest_program_passes_a_flood_that_poses_as_many():
    limiter, programs = ConcurrencyLimiter(100), Programs()
    callers = [Caller("host", f"flood {number}") for number in range(100)] + [Caller("host", "modest")]
    *flood, modest = [programs.identify(caller) for caller in callers * 2][len(callers) :]
    with ExitStack() as calls:
        for caller in flood:
            if limiter.has_room_for(caller):
                calls.enter_context(limiter.held_by(caller))
        assert limiter.has_room_for(modest)


@pytest.mark.xfail(strict=True, reason="a starved controller takes over 15 s to start again")
def test_a_controller_with_a_sixtieth_of_a_core_loads_within_fifteen_seconds():
    code = "import time, weightline.controller.process; print(time.process_time())"
    assert float(subprocess.check_output([sys.executable, "-c", code])) < 15 / 60


@pytest.mark.xfail(strict=True, reason="with a needed disk empty, the catalog reopens the slow way")
def test_a_quorum_resumes_although_one_of_the_freshest_disks_is_empty():
    heard = {"c0": disk(900), "c1": replace(disk(900), position=EMPTY, member=None), "c2": disk(12)}
    assert choose_resumers(heard, 3, 0)


@pytest.mark.xfail(
    strict=True, reason="ended starts beyond an eighth of the quota go, and their keys get 410"
)
async def test_a_start_that_ran_outlasts_any_number_of_others_for_a_day():
    store = Store()
    store.tables[EndedStart] = {}
    history, spec = await store.new_term(uptime_s=0), StartSpec("m:1", labels={"k": "x" * 2_000})
    for batch in range(3):
        await store.commit(history, after_s=2)
        names = (f"{batch}-{number}" for number in range(500))
        await store.write(history, [EndedStart(n, Start(n, spec, State.STOPPED, 0.0)) for n in names])
    assert "0-0" in store.tables[EndedStart]

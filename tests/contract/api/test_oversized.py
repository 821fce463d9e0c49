"""Requests whose records could never be committed."""

from types import SimpleNamespace

import pytest
from msgspec import msgpack

from tests.support.catalog.replicas import note, running_replicas
from weightline.controller.clock import Clock
from weightline.controller.leader.term import DeposedError, Term
from weightline.controller.messages import Submit
from weightline.records import commands
from weightline.records.catalog import Fence
from weightline.records.machines import Node
from weightline.records.pods import PodAccess, PodRequest
from weightline.records.reasons import Code
from weightline.records.starts import Owner, StartSpec

LONG = "x" * 5_000_000
OWNER = Owner("team", "p", "u1")


@pytest.mark.parametrize(
    "command",
    [
        commands.SteerPods((PodRequest(OWNER, StartSpec("a:1", labels={"group": "x" * 3_000})),), ()),
        commands.SteerPods((PodRequest(OWNER, StartSpec(LONG)),), ()),
        commands.ClaimPod("m0", PodRequest(Owner("team", LONG, "u1"), StartSpec("a:1"))),
        commands.DescribeNodes({"m0": Node(exceptions=(LONG,))}, (), ()),
        commands.AllowVersions(PodAccess({"team": (LONG,)})),
    ],
    ids=["labels", "version", "owner", "node", "allowed"],
)
async def test_a_part_that_is_too_large_is_refused_before_it_is_decided(command):
    catalog = SimpleNamespace(generation=1, limits=SimpleNamespace(quota_bytes=10**9), shortage=None)
    scheduler = SimpleNamespace(state=SimpleNamespace(versions={}, teams={}))
    term = Term(Fence("c0", 1, 0), Clock(), catalog, scheduler, lambda _: None)
    assert term._refusal_for_room(command, len(msgpack.encode(command))).code is Code.TOO_LARGE


async def test_a_commit_that_can_never_succeed_is_refused_and_ends_the_term(tmp_path):
    async with running_replicas(tmp_path, 1) as replicas:
        await replicas.write()
        catalog, answers = replicas.catalogs["c0"], {}
        scheduler = SimpleNamespace(liveness=None, state=catalog.state)
        term = Term(catalog.fence, Clock(), catalog, scheduler, lambda _: None)
        for key in ("small", "much larger"):
            submit = Submit(0, key, commands.StopStarts((key,)))
            term.submit(submit, lambda outcome, _, key=key: answers.update({key: outcome.refusal.code}))
        with pytest.raises(DeposedError):
            await term._commit([note("small"), note(2 * LONG)], list(term._waiting))
        assert answers == {"much larger": Code.TOO_LARGE}
        await replicas.write(note("w"))
        assert await replicas.notes("c0") == {"w"}

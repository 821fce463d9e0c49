"""Requests to keep copies, which a restore has lost, are made again."""

import pytest
from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet
from weightline.controller.recovery import _commands_to_keep
from weightline.etcd.lasting import Kept, Lasting, facts_in
from weightline.records.commands import RegisterAgent, WarmVersion


@pytest.mark.parametrize(
    ("in_backup", "since", "keep"),
    [
        (0, WarmVersion("a:1", 2, keep=False), 3),
        (1, WarmVersion("a:1", 2, keep=False), 3),
        (1, WarmVersion("a:1", 1, keep=False), 3),
        (0, RegisterAgent, 3),
        (0, WarmVersion("a:1", 2, keep=True), 2),
        (1, WarmVersion("a:1", 0, keep=False), 0),
    ],
    ids=[
        "a plain warm",
        "a plain warm of kept copies",
        "of as many",
        "no disk is large enough",
        "a new keep",
        "a release",
    ],
)
def test_only_a_later_word_on_keeping_stands_in_the_way(in_backup, since, keep):
    fleet = Fleet(1)
    fleet.publish("a:1")
    if in_backup:
        fleet.submit(WarmVersion("a:1", in_backup, keep=True))
    facts = Lasting(kept={"a:1": Kept(fleet.now + 1, 3)})
    fleet.run(2)
    if since is RegisterAgent:
        since = RegisterAgent("m0", "key-m0", "first", 0, 0, replace(fleet.spec, disk_bytes=1))
    assert fleet.submit(since).refusal is None
    facts = facts.merged(facts_in("", fleet.catalog.versions.values()))
    for command in _commands_to_keep(facts, fleet.catalog):
        fleet.submit(command)
    assert fleet.catalog.versions["a:1"].keep == keep

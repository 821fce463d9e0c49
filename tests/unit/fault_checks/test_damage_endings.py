"""Only real damage to its own copy excuses the end of a running server, and only a replica's."""

import pytest

from tests.support.faults.made_up import damage, event, reported, start

REASON = {"code": "disk_error", "cause": "copy_damaged", "message": "its copy of v:1 was found damaged"}


@pytest.mark.parametrize(
    ("deployment", "at", "machine", "copy", "excused"),
    [
        ("d", 135, "m0", "v:1", True),
        (None, 135, "m0", "v:1", False),
        ("d", 135, "m1", "v:1", False),
        ("d", 135, "m0", "v:2", False),
        ("d", 20, "m0", "v:1", False),
    ],
)
def test_a_stop_for_damage_needs_that_damage(deployment, at, machine, copy, excused):
    end = event(139, start("failed", reason=REASON, deployment=deployment))
    found = reported([damage(at, "flip", machine) | {"copies": [copy]}, end])
    assert ("ended_without_cause" not in found) == excused

"""Releases that live in memory alone, on a real cluster with every fault of theirs."""

from tests.faults.in_memory import run


def test_no_fault_gives_a_server_wrong_bytes_or_makes_a_later_release_reach_the_disk():
    assert not run(seed=1)

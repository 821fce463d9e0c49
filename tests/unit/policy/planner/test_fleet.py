from hypothesis import given, settings
from hypothesis import strategies as st

from weightline.policy.planner.index.fleet import Fleet
from weightline.records.machines import Machine, MachineSpec

SIZES = st.integers(0, 20) | st.integers(0, 10**13)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(st.tuples(st.sampled_from("abcdef"), st.none() | SIZES)), SIZES)
def test_the_disks_that_are_large_enough_agree_with_a_scan(changes, asked):
    fleet = Fleet()
    for name, size in changes:
        machine = None if size is None else Machine(name, MachineSpec("r", 1, size, size, "", {}), 1, "")
        fleet.describe(fleet.host(name), machine)
    disks = {name: size for name, size in dict(changes).items() if size is not None}
    for size in (asked, *(size + step for size in disks.values() for step in (0, 1))):
        assert fleet.large_enough(size) == fleet.mask(name for name in disks if disks[name] >= size)

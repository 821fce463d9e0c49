"""The bound on `changes`, and its order."""

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.change_log import ChangeLog
from weightline.records.changes import MAX_CHANGES, LoggedChange
from weightline.records.teams import Principal


def change(by: str, action: str, target: str = "d") -> LoggedChange:
    return LoggedChange("", 0.0, Principal("start", by), action, target)


def test_a_flood_pushes_out_only_its_own_kind_also_under_a_new_leader_whose_clock_is_behind():
    first, second = SchedulerCache(), SchedulerCache()
    leader, follower = ChangeLog(first), ChangeLog(second)
    first.now, second.now = 2000.0, 1000.0
    leader.add(change("quiet", "scale"))
    leader.add(change("busy", "delete"))
    for committed in first.take_batch():
        second.observe(committed)
    for number in range(MAX_CHANGES + 50):
        follower.add(change("busy", "scale", str(number)))
    kept = [each.target for _, each in sorted(second.state.changes.items())]
    assert kept == ["d", "d", *map(str, range(52, MAX_CHANGES + 50))]

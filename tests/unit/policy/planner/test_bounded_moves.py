"""The search for better machines costs little, however many starts wait and whatever they avoid."""

import pytest

from tests.support.policy.planning import Bench
from weightline.policy.planner.placement.placer import Placer
from weightline.records.reasons import Code

MACHINES = 300


def searches_in_a_pass(bench: Bench, monkeypatch: pytest.MonkeyPatch, avoid) -> int:
    choose, calls = Placer.choose, []
    monkeypatch.setattr(Placer, "choose", lambda *given: calls.append(1) or choose(*given))
    assert list(bench.planner.moves(bench.now, avoid)) == []
    return len(calls)


@pytest.mark.parametrize("trouble", ["one failure", "a failure each", "slow machines", "no room"])
def test_a_large_burst_is_not_searched_start_by_start(monkeypatch: pytest.MonkeyPatch, trouble: str) -> None:
    bench = Bench(MACHINES)
    bench.publish("a:1", gpus=2, warm=0)
    bench.start("a:1", 4 * MACHINES)
    version = bench.planner._index.version("a:1")
    if trouble == "slow machines":
        version.slow = version.incoming
    for fetch in version.fetches.values() if trouble == "no room" else ():
        fetch.roomless = Code.NO_DISK_SPACE
    avoided = {
        "one failure": lambda _: ["m0"],
        "a failure each": lambda start: [f"m{int(start.name[1:]) // 4}"],
    }
    assert 0 < searches_in_a_pass(bench, monkeypatch, avoided.get(trouble, lambda _: ())) <= 20


def test_starts_that_cannot_move_keep_no_other_kind_from_moving() -> None:
    bench = Bench(MACHINES)
    bench.publish("a:1", warm=0)
    bench.start("a:1", MACHINES - 1)
    (small,) = bench.start("a:1", gpus=4)
    bench.add_machine("spare", gpus=4)
    bench.hold("spare", "a:1")
    moves = bench.planner.moves(bench.now, lambda _: ["m0"])
    assert [(start.name, spot.machine) for start, spot in moves] == [(small.name, "spare")]

from tests.support.policy.planning import GB, Bench
from weightline.policy.planner.caching.budget import Budget


def guesses_allowed(budget, host, version, in_burst):
    count = 0
    while budget.allows(GB, 0.0, in_burst):
        budget.guessed(host, version, GB, in_burst, False)
        count += 1
    return count


def test_what_bursts_earn_is_for_bursts_alone():
    def after(earning, in_burst):
        planner = Bench(10).planner
        budget, host, version = Budget(100.0, planner._fleet), object(), object()
        for _ in range(earning):
            assert budget.allows(GB, 0.0, True)
            budget.guessed(host, version, GB, True, False)
            budget.used(host, version, 0)
        return guesses_allowed(budget, host, version, in_burst)

    assert after(50, in_burst=True) >= after(0, in_burst=True) + 30
    assert after(50, in_burst=False) == after(0, in_burst=False) > 0

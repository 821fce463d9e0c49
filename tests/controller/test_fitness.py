"""How long a controller holds a call while the catalog does not move."""

from types import SimpleNamespace

from weightline.controller.fitness import HOLD_CALLS_IN_OUTAGE_S, HOLD_CALLS_S, ISOLATED_S, Fitness


def test_calls_are_held_briefly_before_the_first_load_and_in_an_outage_however_starved_it_is():
    clock = SimpleNamespace(awake_s=0.0, monotonic=lambda: 1000.0)
    catalog = SimpleNamespace(revision=0, fence=None, members=(), loaded=False, slow=())
    fitness = Fitness(clock, catalog, SimpleNamespace(name="c0", pulses={}, unheard_by_s=lambda _: 0.0))
    fitness.tick()
    assert fitness.hold_calls_s == HOLD_CALLS_IN_OUTAGE_S
    catalog.revision, catalog.loaded = 7, True
    fitness.tick()
    assert fitness.hold_calls_s == HOLD_CALLS_S
    clock.awake_s, clock.monotonic = ISOLATED_S / 10, lambda: 1000.0 + ISOLATED_S
    fitness.tick()
    assert fitness.hold_calls_s == HOLD_CALLS_IN_OUTAGE_S

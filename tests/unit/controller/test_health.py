"""How long a controller holds a call while the catalog does not move."""

from types import SimpleNamespace

from weightline.controller.health import HOLD_CALLS_IN_OUTAGE_S, HOLD_CALLS_S, ISOLATED_S, Health


def test_calls_are_held_briefly_before_the_first_load_and_in_an_outage_by_the_real_clock():
    clock = SimpleNamespace(awake_s=0.0, stretch=1.0, monotonic=lambda: 1000.0)
    catalog = SimpleNamespace(generation=0, revision=0, fence=None, members=(), loaded=False, slow=())
    catalog.replica = SimpleNamespace(is_passed_over=False)
    health = Health(clock, catalog, SimpleNamespace(name="c0", pulses={}, unheard_by_s=lambda _: 0.0))
    health.tick()
    assert health.hold_calls_s == HOLD_CALLS_IN_OUTAGE_S
    catalog.revision, catalog.loaded = 7, True
    health.tick()
    assert health.hold_calls_s == HOLD_CALLS_S
    clock.awake_s, clock.monotonic = ISOLATED_S / 10, lambda: 1000.0 + ISOLATED_S
    health.tick()
    assert health.hold_calls_s == HOLD_CALLS_IN_OUTAGE_S
    clock.stretch = 10.0
    assert health.hold_calls_s == HOLD_CALLS_S

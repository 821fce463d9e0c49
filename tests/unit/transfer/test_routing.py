"""A stripe's choice of source, on a made-up clock."""

from weightline.records.plans import Peer, Route
from weightline.records.reasons import Code, Reason
from weightline.transfer.routing import ORIGIN, Fault, Router
from weightline.transfer.wire import Keepalive

A, B = Peer("a", "r", "a:1"), Peer("b", "r", "b:1")


def router(*peers: Peer, origin_after_s: float = 5.0) -> Router:
    return Router("me", Route(peers, origin_after_s), 0.0)


def test_it_goes_back_to_a_peer_that_was_only_late() -> None:
    stripe = router(A, B)
    assert stripe.heard(A, Keepalive(absent=True), 1.0)
    assert not stripe.heard(A, Keepalive(absent=True), 2.0)
    stripe.back_off(A, Fault.NOT_AHEAD, "", 2.0)
    assert (stripe.choose(2.1), stripe.choose(4.0)) == (B, A)


def test_it_goes_back_to_a_silent_peer_only_for_want_of_another() -> None:
    stripe = router(A, B)
    stripe.back_off(A, Fault.SILENT, "", 0.0)
    assert stripe.next_probe(B, 4.0) == A
    stripe.probed(A, None, "", 4.0)
    assert stripe.choose(100.0) == B
    stripe.back_off(B, Fault.UNREACHABLE, "", 100.0)
    assert stripe.choose(100.0) == A


def test_the_origin_is_rationed_by_the_time_since_a_peer_last_delivered() -> None:
    stripe = router(A)
    stripe.fed(A, 10.0)
    stripe.back_off(A, Fault.WRONG_BYTES, "", 10.0)
    assert (stripe.choose(14.0), stripe.choose(15.0)) == (None, ORIGIN)


def test_a_peer_that_gives_a_reason_is_waited_for_and_one_that_gives_none_is_not() -> None:
    stripe = router(A)
    outage = Keepalive(reason=Reason(Code.ORIGIN_UNAVAILABLE, "it is down"))
    assert all(stripe.heard(A, outage, float(now)) for now in range(300))
    assert stripe.heard(A, Keepalive(), 305.0)
    assert not stripe.heard(A, Keepalive(), 310.0)


def test_a_peer_that_is_catching_up_is_waited_for() -> None:
    stripe = router(A)
    assert all(stripe.heard(A, Keepalive(advancing=True), float(now)) for now in range(60))


def test_a_loop_is_left_even_if_a_reason_goes_round_it() -> None:
    stripe = router(A)
    note = Keepalive(upstream=("b", "me"), reason=Reason(Code.ORIGIN_UNAVAILABLE, "it was down"))
    assert [stripe.heard(A, note, step / 4) for step in range(3)] == [True, True, False]


def test_timeouts_grow_with_silences_and_then_recover() -> None:
    stripe = router(A, B)
    first = stripe.timeout_s(0.0)
    stripe.back_off(A, Fault.SILENT, "", 1.0)
    stripe.back_off(B, Fault.SILENT, "", 2.0)
    assert (stripe.timeout_s(3.0), stripe.timeout_s(100.0)) == (4 * first, first)


def test_slow_holders_are_used_once_the_origin_fails() -> None:
    stripe = Router("me", Route(last_resort=(A,)), 0.0)
    assert stripe.choose(0.0) == ORIGIN
    stripe.origin_failures = 1
    assert stripe.choose(0.0) == A

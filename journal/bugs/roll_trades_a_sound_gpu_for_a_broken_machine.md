# A roll gives up a sound GPU for room on a broken machine

**Found by** a model that tested the product as a user. It is still open.

**How it showed.** A roll with `max_surge` 0 stopped a healthy replica of one GPU, to start one of two on the only free machine, where every server died.
A waiting deployment took the freed GPU. The first stayed at one replica of two, which is within its `max_unavailable`.

**Cause.** A roll claims the room that it frees only if it has none elsewhere, and the broken machine counts as room.

**Tried and dropped.** Keeping the freed room for the good release until a new replica has served. All 18 variants of the test still failed. In the one that was traced, the rival took the broken
machine during each drain, so the roll stopped one replica after another for room that was gone by then. That is [fixed now](roll_stops_replicas_for_room_that_it_never_gets.md), but the attempt was not repeated.
It closes the freed machine to others for a whole load, in sound rolls as well. It would still not cover a machine that ends servers after the roll has relied on them.

**Test.** `tests/policy/scheduler/test_room_on_broken_machines.py`, as an expected failure.

**Scripts.** `roll_trades_a_sound_gpu_for_a_broken_machine`, which still exits 1.

# A roll gave up a sound GPU for room on a broken machine

**Found by** a model that tested the product as a user.

**How it showed.** A roll with `max_surge` 0 stopped a healthy replica of one GPU, to start one of two on the only free machine, where every server died.
A waiting deployment took the freed GPU. The first stayed at one replica of two, which is within its `max_unavailable`.

**Cause.** A roll claimed the room that it freed only if it had none elsewhere, and the broken machine counted as room.

**Fix.** While fewer replicas can be relied on than before the roll, it keeps the freed room for the good release, unless that has other room.
Machines where the new release has failed, or where a replica has yet to prove itself, do not count as such. The good release takes the kept room before a machine where the new one failed.
Of 432 runs of the scheduler with scripted agents, 144 lost a sound GPU before, and none does now.

**Tried and dropped.** A first attempt kept the room until one new replica had served, and was spoilt by [another bug](roll_stops_replicas_for_room_that_it_never_gets.md).
Giving the room up once a replacement had been started was not enough either, because that replacement, or a trial's, went to the broken machine.

**Still open.** The room is given up once the new replica has run for 3 s and passed a health check. A machine that ends it later is like one that breaks after the roll.
It is also given up if [more room comes free on its machine](neighbours_end_gives_away_kept_room.md).

**Test.** `tests/simulation/scheduler/test_room_on_broken_machines.py`.

**Cost.** On a full fleet, a sound roll that moves a replica to another machine keeps the freed one closed to others for one load.

**Scripts.** `roll_trades_a_sound_gpu_for_a_broken_machine`.

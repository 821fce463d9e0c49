# A controller that got no core for seconds called every machine silent

**Found by** a model that read the fix for starved controllers. Another reproduced it.

**How it showed.** A controller was kept from its core for 6 s, and its TLS proxy came back 0.2 s after it. It called all five well machines silent, three times of three. With the proxy back at once it did not, in 11 stalls, because the heartbeats then overtook the news of their absence. A pause by a signal is no wait for a core, and was never counted.

**Cause.** While few machines are late, over half of a wait for a core counts as listening. That was judged before the wait, and one wait could count without limit, though no heartbeat is read during it.

**Fix.** One turn of the clock counts for 0.5 s at most. The machines then show as late before any is silent, and the counting slows down.

**Test.** `test_long_waits_for_a_core_silence_nobody` in `tests/unit/controller/test_heartbeats.py`.

**Cost.** A controller that gets its core less often than every 0.9 s needs more than 4 s to notice a silent machine.

**Scripts.** `stalled_leader_blames_the_fleet`

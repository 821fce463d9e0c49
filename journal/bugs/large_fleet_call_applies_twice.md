# A large fleet call could apply twice beside 0.5.0

**Found by** a model that reviewed the fix of [a refused retire](refused_retire_lands_late.md), which caused it. It was never released.

**How it showed.** In a test of the handler, a copy of a `cordon` of 101 machines that came through a controller of the other release cordoned the first hundred again, after an `uncordon`.

**Cause.** That fix gave the first slice the call's own key, where 0.5.0 adds `/0`.

**Fix.** Every slice has the key that 0.5.0 gives it, and a refusal uses up the first slice's. A command that changes nothing takes the call's own key, so that a smaller call cannot share it.

**Test.** `tests/unit/controller/api/test_large_fleet_calls.py`.

**Cost.** One more commit for a call of over 100 machines.

**Scripts.** None; the tests show it.

# A forget that had timed out still landed, and a slow clock refused another

**Found by** a model that tested the fix of `late_call_undoes_another_clients.md`, which missed the first and caused the second.

**How it showed.** A late `weightline forget` removed a machine that had been uncordoned since. Through a standby whose clock was 1.6 s behind, every `forget` got `key_conflict`.

**Cause.** The command made its call past the client's timed keys. And the standby judged the key of the first step, a drain, by its own clock.

**Fix.** The command uses a timed key. The keys of a call's steps and slices hold its time too, so the leader alone judges them.

**Test.** The two tests of `forget` in `tests/system/api/test_late_calls.py`.

**Cost.** A large call under a timed key does not go on after its caller has given up.

**Scripts.** `given_up_forget_lands_late`, `slow_clock_refuses_a_forget`.

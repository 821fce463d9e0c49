# `scale --wait` failed with a crash loop that was over

**Found by** a model that tested the clients.

**How it showed.** A minute after the last failure, `scale --replicas 3 --wait` exited 1 at once. The third replica served a moment later.

**Cause.** The reason stays for ten quiet minutes, and the client failed on it at its first look.

**Fix.** While that reason shows, the client also reads the newest failed replica, and fails only if it ended since the change. Both times are the controllers'.

**Test.** `tests/unit/client/test_waiting_for_a_roll.py`.

**Cost.** One more read for each look during a crash loop. A loop that goes on fails the wait only at its next failure.

**Scripts.** `wait_fails_on_a_past_crash_loop`.

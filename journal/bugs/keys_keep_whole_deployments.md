# The key of each deployment write kept the whole deployment

**Found by.** A model that read the fix of `wait_succeeds_for_another_release.md`, which caused it.

**How it showed.** By reading only. The lists of failed machines and stuck replicas, and a second copy of a rollback's text, were stored for a day with each write. Keys expire early once they fill their share of the catalog.

**Cause.** The record was stored as it stood, less two fields.

**Fix.** It keeps the desired state, `halted` and `reason`, which the reply shows.

**Test.** The last test of `tests/system/api/test_late_calls.py`. It needs the new property, so it shows nothing about the old code.

**Cost.** None. The desired state has to stay, since a repeated call must get the same reply.

**Scripts.** None.

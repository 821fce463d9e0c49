# A late copy of a refused start could run, if the start stated a digest

**Found by** a model that read the check of a digest against the rules for keys.

**How it showed.** A start with a digest got 404 for an unknown version. Once that was published, a copy of the same call made a start, which its caller had been told did not exist.

**Cause.** The leader keeps its own refusals under the call's key. This one was made before the leader saw the call.

**Fix.** The check keeps that refusal under the key too. One for other bytes needs no record, since a saved name never changes.

**Test.** `a_late_copy_of_a_start_that_was_refused_for_its_digest_starts_nothing` in `tests/support/simulation/restore_stories.py`.

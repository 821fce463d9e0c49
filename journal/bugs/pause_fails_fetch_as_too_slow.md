# A machine's own pause failed its fetch

**Found by** a model that tested transfers. Script: `pause_fails_fetch_as_too_slow`.

**How it showed.** A machine that was frozen for 130 s woke and failed its fetch with "every source is too slow".

**Cause.** The pause counted as time spent waiting for the source.

**Fix.** One read counts for at most 2 s, since it never waits that long for its source.

**Test.** `test_a_pause_of_this_machine_is_not_blamed_on_its_source` in `tests/unit/transfer/test_hard_sources.py`.

**Cost.** None.

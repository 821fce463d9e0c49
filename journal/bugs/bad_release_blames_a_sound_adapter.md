# A crashing release was rolled out, since a sound adapter took the blame

**Found by.** An independent test of the fixes for adapters, by a model.

**How it showed.** Servers of the new release crashed on requests for a trusted adapter. The roll never halted, and the good replica was stopped.

**Cause.** The fix of `bad_adapter_ends_every_replica` took the adapter's trust, and then counted no crash against the release.

**Fix.** The crashes of a release that is being rolled out count against it, and cost no adapter its trust.

**Test.** `test_a_release_that_crashes_on_a_trusted_adapter_halts`.

**Cost.** A bad adapter that is attached during a roll can halt a sound release until its retry.

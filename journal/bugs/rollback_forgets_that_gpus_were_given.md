# A rollback forgot that GPUs had been given

**Found by.** A model that used the real programs.

**How it showed.** After `--gpus 2`, `--gpus 4` and a rollback, the next version got its own default of one GPU.

**Cause.** A release did not record what had been given, so a rollback guessed it from the counts.

**Fix.** Each earlier release records it. Keeping the present marks instead would fix a count that nobody gave: that of a release which
followed its version's default. Only releases that 0.8.0 left are treated so.

**Test.** `test_a_rollback_goes_back_to_what_had_been_given`.

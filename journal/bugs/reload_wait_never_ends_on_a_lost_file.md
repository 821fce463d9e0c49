# `scale --reload --wait` never ended if the origin had lost a file

**Found by.** An independent test of everyday commands, by a model.

**How it showed.** It printed the reason, and still waited after 150 s.

**Cause.** The wait ends on failed starts, and a reload makes none. Nor does a roll that has no room beside its replicas.

**Fix.** In both cases the deployment shows the cause `no_source`. The wait fails once that has lasted 15 s, which is longer than machines take to try again.

**Test.** `test_a_release_whose_files_are_lost_fails_the_wait_unless_that_soon_passes`.

**Cost.** None.

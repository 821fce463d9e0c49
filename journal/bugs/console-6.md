# The console's counts disagreed with its lists

**Found by.** A model that used the console in Chromium.

**How it showed.** "20 machines have a copy" stood above a list of one, a rolled-back deployment was "replacing" the version that
it kept, and an adapter in use had 0 servers.

**Cause.** The list was filtered without a word, the roll was compared with the halted release, and only a start's main version
was counted.

**Fix.** The list says when it is filtered, a roll is compared with its target, and every version of a start counts.

**Test.** `tests/system/console/test_truthfulness.py`, in Chromium: `test_counts_and_lists_agree`.

**Cost.** None.

**Scripts.** `console-6`, which has no script.

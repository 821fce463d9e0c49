# The console looked live while it showed old starts

**Found by.** A model that used the console in Chromium.

**How it showed.** With its controller paused, the page brightened after 3.6 s but kept old starts until 13.6 s. The banner of the
failover never went.

**Cause.** Only the snapshot's call moved to another controller or dimmed the page, and nothing tried the first controller again.

**Fix.** Each part dims while its own call is overdue, and all calls begin again when the page moves. The page asks its own
controller in the background, and goes back when it answers.

**Test.** `tests/system/console/test_truthfulness.py`, in Chromium: `test_old_starts_are_never_shown_as_live`.

**Cost.** One small call at a time to a controller that is away.

**Scripts.** `console-3`, which has no script.

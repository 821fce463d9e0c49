# `scale --delete` ignored its other options

**Found by.** An independent test of the clients, by a model.

**How it showed.** Repeating a canary's command with `--delete` removed the whole deployment.

**Cause.** The command returned before it looked at them.

**Fix.** It refuses any setting beside `--delete`.

**Test.** `test_scale_keeps_what_is_not_given`.

**Cost.** None that is known.

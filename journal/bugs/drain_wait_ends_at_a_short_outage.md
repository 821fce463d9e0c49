# `drain --wait` failed at a short outage

**Found by.** An independent test of the clients, by a model.

**How it showed.** With the only controller paused for 12 s it exited 1, while the drain finished and `scale --wait` succeeded.

**Cause.** Each wait had its own loop, and this one bore no passing error.

**Fix.** The waits for rolls, attachments and drains share `client/patience.py`, and go on for a minute without an answer. `forget` is a
write, and still says that its outcome is unknown, since a repeat could not tell its own success from a mistyped name.

**Test.** `tests/unit/cli/test_drain_outlasts_outages.py`.

**Cost.** None.

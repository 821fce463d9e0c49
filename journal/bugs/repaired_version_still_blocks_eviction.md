# Starts were refused for 30 s for a loss that had been repaired

**Found by** a model that tested the agent. Script: `repaired_version_still_blocks_eviction`.

**How it showed.** After a version was repaired, a start still got `no_disk_space`, since the only copy that could go was called the last of a lost version.

**Cause.** A loss at the origin was remembered for 30 s, and nothing asked again meanwhile.

**Fix.** Before a start is refused, the losses that were found before it came are forgotten, so the origin is asked again.

**Test.** `test_no_start_is_refused_for_a_loss_that_was_found_before_it_came` in `tests/unit/policy/agent/test_last_copies.py`.

**Cost.** Each such start waits for a look at the origin, or for a read if only that shows the loss.

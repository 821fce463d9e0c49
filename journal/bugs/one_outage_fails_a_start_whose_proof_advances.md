# One short outage failed a start whose proof was advancing

**Found by** a model that tested the agent. Script: `one_outage_fails_a_start_whose_proof_advances`. No release had it.

**How it showed.** The bucket answered 503 for 8 s near the end of the read of a last copy. The start showed that reason until it timed out, although the read had begun again.

**Cause.** A try that failed kept nothing, and [a repeated read is no progress](start_waits_for_ever_on_a_refused_file.md).

**Fix.** The ranges that were read right are kept, with the object's ETag and date, for ten minutes after the last try that got further. That also serves `drain --wait` and `forget`. A new range is progress, and so is a holder's read, whatever the origin had sent before.

**Test.** `tests/contract/origin/test_resumed_proofs.py`, and `test_a_try_that_goes_on_from_a_failed_read_is_progress_at_once` in `tests/unit/policy/agent/test_last_copies.py`.

**Cost.** One entry in memory for each 8 MiB of a read that is unfinished. A proof's first bytes may be older by the outages that it lasted through.

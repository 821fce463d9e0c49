# A start waited for ever while the proof of a last copy kept failing

**Found by** a model that tried to break the agent's fixes. Script: `start_waits_for_ever_on_a_refused_file`. No release had it.

**How it showed.** The bucket refused one of 601 files, or a gateway failed every large read. The start was still queued after five times `stall_timeout_s`.

**Cause.** [A look counted as progress](well_origin_is_called_unavailable.md), by a counter that never went back, so every retry did too.

**Fix.** Each try counts from nothing. After a failure, its reason stays and nothing is progress until a try gets further than any before.

**Test.** `test_a_try_that_repeats_a_failed_read_is_no_progress_until_it_gets_further` in `tests/unit/policy/agent/test_last_copies.py`, and `test_what_earlier_tries_have_read_is_no_part_of_the_progress` in `tests/unit/agent/test_confirming.py`.

**Cost.** A start could time out while a long read that failed late was being repeated, until [such a read went on from there](one_outage_fails_a_start_whose_proof_advances.md).

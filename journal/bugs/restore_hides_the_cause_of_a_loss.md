# The fault suite missed an operator's word when a restore followed

**Found by** the fault suite, with `--seed 7202 --hosts --disasters`. The bug was the checker's.

**How it showed.** `ended_without_cause` named two starts that were lost because m2 "was declared dead by an operator". The record has that act: it was sent 0.05 s before the loss was seen.

**Cause.** A loss needs a cause that is no older than the start's last live sighting, less 5 s. A backup from before the act was then restored, and showed both starts as running for a moment, 25 s after their loss. The checker took that for the last live sighting, and so looked for a cause in a span that began after it ended.

**Fix.** A live sighting does not count if it came after the end, and a recorded loss of writes may have undone that end. The same record now has no violation.

**Test.** `test_a_loss_that_a_restore_undid_is_judged_by_its_own_time` in `tests/unit/fault_checks/test_excuses.py`. Its two cases with a cause failed before. No cause, an old one, a later one and another machine's are still reported.

**Cost.** None.

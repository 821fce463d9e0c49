# A rescue waited behind a plain `warm`, and missed a deadline

**Found by** an independent test of copies and custody, by a model.

**How it showed.** A copy of 1 s was not made in 30 s, because the machine that stayed was warming another version.

**Cause.** A rescue went only to machines with an idle link, and any other fetch could call it off.

**Fix.** It takes a busy machine if none is idle, calls off that one's warming, and gives way to nothing.

**Test.** `test_a_rescue_does_not_wait_for_a_plain_warm` in `tests/unit/policy/test_custody.py`.

**Cost.** It may share a link with a start's fetch.

**Scripts.** `rescue_waits_behind_a_plain_warm`

# Two slow victims never passed together

**Found by** reading, and confirmed with the real scheduler and agents.

**How it showed.** With the origin away, a start needed the room of two copies that had one other holder. It waited for ever, and never failed, since that holder's reads counted as progress.

**Cause.** A custodian's read marks a copy for 10 s, and a custodian reads large copies one after another. No victim went until all had passed, so the first mark had always lapsed when the second came.

**Fix.** A victim that has been marked during the wait counts as having passed, as one does that the origin has confirmed. The second then goes, and the first after one more read. Each still needs a mark that is in force.

**Test.** `test_with_the_origin_away_victims_go_whose_slow_reads_never_count_at_the_same_time` in `tests/unit/policy/test_custody.py`.

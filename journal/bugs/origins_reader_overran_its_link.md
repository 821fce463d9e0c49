# The origin's reader overran its own link

**Found by** a rehearsal for [a thousand replicas on separate machines](../at-scale-on-real-machines.md), with 16 agents on links that the kernel caps.

**How it showed.** Bursts took 1.2 to 1.3 floors, and the origin sent 1.1 to 1.5 copies, most of the excess as packets that were dropped. The readers ended last, and some were judged slow.

**Cause.** A reader's pace is never less than an even share of its link, and it took the link to be the highest total that it had ever seen over 0.8 s. Ranges end in batches, so that
total was too high. The pace then kept the queue full, losses made the batches larger, and the estimate climbed to 1.25 to 1.5 times the link. The acknowledgements of the reader's children waited in that queue.

**Fix.** The reader goes by the best mean over 3 s, which stays within 4% of the link. Peers' windows still follow the peak.

**Test.** `test_a_reader_does_not_take_ranges_that_ended_together_for_a_faster_link` in `tests/unit/transfer/test_share.py`.

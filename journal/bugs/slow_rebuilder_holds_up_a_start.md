# A rebuild from a slow disk held up starts on sound machines

**Found by** an independent test of the bytes on the disks, by a model.

**How it showed.** A start was fed at 2 MB/s for 81 s, and never turned to a fast origin.

**Cause.** A rebuilder's pauses were excused like those of a relay that waits for its own source.

**Fix.** Its keepalives say that the delay is its own, so its pace is judged like any holder's.

**Test.** `test_a_peer_leaves_a_rebuilder_whose_disk_is_slow` in `tests/contract/transfer/test_rebuild.py`.

**Cost.** The origin may send whole what a slow rebuild would have saved it.

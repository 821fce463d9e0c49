# An upload that was given up kept a mirror full

**Found by** publishing 110 MB to a mirror of 100 MB, and then purging half, by a model that wrote none of the code.

**How it showed.** The mirror stayed full, and the version that now fitted was not copied. The parts of the upload that had been left out held all free room for an hour. Any publish that failed or was interrupted also left its parts in the mirror, where a bucket keeps and bills them.

**Cause.** obstore takes an upload's parts away only when its input fails, and the mirror's input merely never went on. While it repeats a part that a full disk refuses, it does not read its input at all.

**Fix.** The mirror's input now fails once the mirror is left out or the origin's upload has failed, and the publisher waits a second for that. Weightline's own origin ends an upload 30 s after a failed write that nobody has repeated.

**Test.** `test_a_publish_whose_source_fails_leaves_no_parts_in_the_mirror` and the next in `tests/contract/origin/test_mirrors.py`.

**Cost.** A publish takes a second longer if its mirror falls silent during a large file. A bucket still keeps the parts of a publisher that is killed, unless it has a rule for incomplete uploads.

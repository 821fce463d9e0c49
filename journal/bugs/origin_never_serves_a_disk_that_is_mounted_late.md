# An origin with two folders never served a disk that was mounted late

**Found by** an independent test of the catalog and the own origin, by a model.

**How it showed.** The disk came 5 s after the origin had started, and its folder was answered with 503 and "mount its disk" until an operator restarted the origin.

**Cause.** Each folder was opened once. If only one failed, the origin served a fixed refusal for it.

**Fix.** A request for a folder that is not open has it tried again, at most once a second.

**Test.** `test_a_disk_that_is_mounted_late_is_served` in `tests/contract/origin/test_bounds.py`.

# Copying a file of 1.6 TB to a mirror took the controller to 855 MB

**Found by** an independent test of the system's limits, by a model.

**How it showed.** The controller grew from 70 to 855 MB within 36 s.

**Cause.** An upload has at most 10,000 parts, so this file's have 178 MB. The copier read four at once, and sent four.

**Fix.** It reads 8 MiB at a time whatever the size of a part, and sends only as many parts as fit in 128 MiB, or one. A file of over 600 GB therefore goes over one connection.

**Test.** `test_a_huge_file_is_read_in_small_ranges_and_sent_a_part_at_a_time` in `tests/contract/origin/test_cost_of_a_copy.py`.

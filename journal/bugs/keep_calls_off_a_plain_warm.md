# `warm --keep` called off a plain `warm`

**Found by** an independent test of the bytes on the disks, by a model.

**How it showed.** After a request for four copies and one to keep one, there was one copy.

**Cause.** A request to keep overwrote the plain request's fields too.

**Fix.** It leaves them alone. `--copies 0` still ends both.

**Test.** `test_a_request_to_keep_leaves_a_plain_one_in_force` in `tests/unit/policy/test_order_of_eviction.py`.

**Cost.** None that is known.

# A warmed copy was evicted before an idle one in custody

**Found by** an independent test of the bytes on the disks, by a model.

**How it showed.** Within a minute of `warm --copies 5`, a start took one of the five.

**Cause.** Copies that may go at once came first, so the idle one was never made ready either.

**Fix.** A warmed copy is last ahead of need, and in need follows every victim that is ready.

**Test.** `test_a_warmed_copy_outlasts_an_idle_one_in_custody` in `tests/unit/policy/test_order_of_eviction.py`.

**Cost.** The idle copy is read at the origin ahead of need. A start that comes sooner still takes the warmed one, and does not wait for that read.

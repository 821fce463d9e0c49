# After a rollback of a second, a purge deleted a separate cluster's file

**Found by** a reading of the code, by a model.

**How it showed.** A cluster saved a version and died. The stores lost that save, and another cluster's purge deleted a file which it shared.

**Cause.** Nobody had seen the seal of that save, so the stores looked whole.

**Fix.** A purge [asks each separate cluster](../asking-the-neighbours.md) to confirm its records first.

**Test.** The stories `..._after_a_rollback_of_a_second` in `tests/support/simulation/neighbour_stories.py`.

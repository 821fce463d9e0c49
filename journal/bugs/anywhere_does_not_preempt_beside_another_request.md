# A high priority was refused if another request was on its way to the same site

**Found by** an independent test of gateways and `anywhere`, by a model. Script: `anywhere_does_not_preempt_beside_another_request`.

**How it showed.** Three of four requests of priority 10 were refused while seven preemptible servers ran on.

**Cause.** Starts on their way were taken off the free GPUs, and room that preemption would make was not among those.

**Fix.** An offer marks the places that need preemption. They count as room of their own, and come after the free GPUs of every site.

**Test.** `test_a_request_on_its_way_takes_only_its_own_part_of_what_can_be_preempted` in `tests/unit/policy/sites/test_splitting.py`.

**Cost.** An offer is worked out twice, with and without its priority. A replica may now fetch in an idle site where it used to preempt in a warm one.

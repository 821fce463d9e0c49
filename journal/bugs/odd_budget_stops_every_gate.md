# One odd disruption budget crashed the gate controllers, and one odd character made them list all Pods

**Found by.** A model that read the gate controller's code.

**How it showed.** With a budget whose condition had a time in the year 0, the gate controller crashed when it came to evict a Pod of that namespace
from a damaged copy. A Pod with U+0085 in any text ended the watch each time that it changed.

**Cause.** Budgets were decoded into the client library's strict models. And the HTTP library splits lines wherever Python does, which includes U+0085.

**Fix.** Budgets and taints have narrow models in `kubernetes/objects.py`, and the two other places that read a whole Node use the narrow one. The
gate controller's connection splits a watch at line feeds only. Events, signing requests and the Lease keep the library's models: errors in the first two were
already passed over, and the Lease is in the chart's own namespace.

**Tried and dropped.** Nothing else was tried.

**Test.** `test_a_budget_that_the_clients_models_cannot_hold_stops_no_gate` with the real API server, and `test_text_with_a_unicode_line_break_does_not_end_a_watch`.

**Cost.** None.

**Scripts.** None.

# A new controller got the settings of `init`

**Found by** a model that tested the operator's tools.

**How it showed.** In a cluster with `dead_after_s = 900`, a successor declared a machine dead after 300 s.

**Cause.** Its configuration was made from the template that `init` left.

**Fix.** `catalog replace` and `add` ask a running controller for its limits, rates, budgets and origin, through `GET /v1/catalog/settings`. If that controller is of 0.5.0, the command warns.

**Test.** `test_a_new_controller_gets_the_settings_that_the_cluster_runs_with` in `tests/system/catalog/test_operator_slips.py`.

**Cost.** One more call in the API. Controllers still do not compare their settings.

**Scripts.** `replacement_forgets_settings`

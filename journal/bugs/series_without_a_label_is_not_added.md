# The bridge dropped a series with no `deployment` label

**Found by** an independent test of everyday use, by a model.

**How it showed.** A gateway's queue was left out of the sum if the replicas' series had the label, and the count fell under load.

**Cause.** The unlabelled sum was only a fallback.

**Fix.** Both are added.

**Test.** `test_a_series_with_no_deployment_is_added_and_a_note_is_no_warning` in `tests/contract/bridge/test_scaler.py`.

**Scripts.** `series_without_a_label_is_not_added`, `series_without_the_label_is_not_added`

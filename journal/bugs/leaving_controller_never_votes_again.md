# A controller that restarted while it was being replaced never voted again

**Found by** a model that tested the operator's tools.

**How it showed.** Before its successor's first start, it said that it could be shut down, and one more failure closed the catalog. With one controller, the successor's empty disk then counted as a loss.

**Cause.** Only members were invited back, and nothing recorded that a successor had not voted yet.

**Fix.** The membership names each leaving controller's successor until that has a vote. Until then the old one rejoins like any other, and the successor's empty disk is no loss.

**Test.** `test_a_leaving_controller_that_restarts_votes_until_its_successor_does` and `test_a_lone_controller_that_restarts_hands_its_catalog_to_its_successor` in `tests/system/catalog/test_operator_slips.py`.

**Cost.** A new optional field in the membership. A controller of 0.5.0 drops it, and behaves as before.

**Scripts.** `leaving_controller_never_votes_again`

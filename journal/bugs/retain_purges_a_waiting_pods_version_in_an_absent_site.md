# A rule purged a waiting Pod's version once its site was cut off

**Found by** an independent test of sites, by a model.

**How it showed.** A rule spared a tag that a waiting Pod named, and purged it seconds after the Pod's site was cut off.

**Cause.** Markers had their own list of uses, which lacked such Pods.

**Fix.** The usage markers are gone. A request [stands until each site has consented](../standing-consents.md). Each site judges by the one list in `policy/needs.py`.

**Test.** `a_rule_spares_what_a_waiting_pod_names_in_an_absent_site` in `tests/support/simulation/absence_stories.py`.

# After restores of both sites in turn, a retry ran replicas twice

**Found by** an independent test of an operator's tools, by a model. Script: `two_restores_double_anywhere_replicas`.

**How it showed.** The running site was restored, and 15 s later the asked one. A retry under the same key then left four servers for two.

**Cause.** The first restore lost the running site's copy of the request, and the asked site had deleted its split once the share was taken.

**Fix.** A split stays while any of its starts lives elsewhere, and is given again to a site whose catalog has a new generation. A recall also hands back a trusted site's live starts whose keys are gone, so they can be listed and stopped.

**Test.** `a_key_outlasts_the_restores_of_both_sites_in_turn` and `a_start_whose_key_every_site_has_lost_is_still_found` in `tests/simulation/test_asking_stories.py`.

**Cost.** One more record for each request with live starts elsewhere. If both sites are restored before they have spoken, the key is lost, as in a lone cluster.

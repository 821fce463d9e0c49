# After a restore, or in a fleet, `retain` purged the tag that was published last

**Found by** an independent test of losses, by a model. Script: `restore_makes_a_rule_purge_the_newer_tag`.

**How it showed.** Staging saved two tags, and production published them in the other order on the same origin. Production's rule purged the later one after a restore, and with no fault at all if production had two sites.

**Cause.** A version that came from another cluster's claim took that claim's time as its exact place. Only a lone cluster's publish recorded its own place, and only in the catalog. A site imports such a version before it publishes it.

**Fix.** A version that is recovered or imported from another cluster's claim has a span of possible places, from the claim to its arrival, and a rule takes it only if the whole span lies before the last tags. A publish narrows the span to a point, which is a lasting fact. Our first span ended at the controller's time, and a simulated slow clock put that before the neighbour's later claim. It now ends no earlier than any tag of the name.

**Test.** `a_restore_keeps_the_order_in_which_a_neighbours_tags_were_published`, `tags_whose_order_is_lost_stay_until_a_later_one_is_saved` and `a_fleet_orders_a_neighbours_tags_by_its_own_publishes` in `tests/support/simulation/purge_stories.py`.

**Cost.** Tags whose order is not known stay until later ones are saved, and `retain` says so. That includes those of a removed site that the others imported late.

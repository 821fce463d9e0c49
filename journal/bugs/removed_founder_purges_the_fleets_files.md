# A removed founder deleted what it had saved before it had a name

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An unforced purge in the removed site deleted a version of the fleet.

**Cause.** A version counted as the fleet's only if its claim named a site.

**Fix.** A purge reads the register of every other fleet on the origin, and spares what one has and has not purged. Force does not overrule a fleet from which this cluster was removed. A site that joins again spreads no retirement of a version in that register.

**Test.** `a_fleet_keeps_what_its_removed_founder_saved_before_it_had_a_name` in `tests/support/simulation/purge_stories.py`.

**Cost.** One more listing for each purged version and other fleet.

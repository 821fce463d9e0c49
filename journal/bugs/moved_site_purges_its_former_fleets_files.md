# A site that had moved to another fleet deleted its former fleet's files

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An unforced purge deleted a version that the first fleet listed, but had yet to use.

**Cause.** The former fleet was known only by the site's present record, which the second join replaced.

**Fix.** A purge reads the register of every other fleet on the origin, and spares what one has and has not purged. Force does not overrule a fleet from which this cluster was removed.

**Test.** `a_fleet_keeps_what_a_site_purges_after_it_has_moved_to_another` in `tests/support/simulation/purge_stories.py`.

**Cost.** One more listing for each purged version and other fleet.

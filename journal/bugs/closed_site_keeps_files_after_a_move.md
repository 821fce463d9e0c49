# A site that had closed kept files for ever, once its fleet's last site had moved

**Found by** a model that followed up the test of the operator's tools, in the simulation of sites.

**How it showed.** One of two sites closed and was removed. The other joined another fleet, whose rule of `retain` then freed none of its earlier tags.

**Cause.** The move replaced the only record of the removal, so the closed site's last list looked like a live fleet's.

**Fix.** A site notes its fleet's removals at the origin before it moves, and purges read those notes.

**Test.** `a_site_that_has_closed_keeps_no_files_once_the_last_other_has_moved` in `tests/support/simulation/purge_stories.py`.

**Cost.** One empty object for each removed site.

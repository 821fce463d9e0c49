# A late copier deleted files in a promoted mirror

**Found by** the simulation of promotions, once the marks of imports had changed the order of its events.

**How it showed.** A file was deleted at the new origin while an absent site had yet to write its records there. That site's versions may have had the same file.

**Cause.** A copier that finds its version purged deletes the version's files. Unlike a purge, it did not wait for a promotion to end.

**Fix.** Every such deletion passes the purge's check.

**Test.** `a_late_copier_deletes_nothing_while_a_site_is_behind` in `tests/support/simulation/store_stories.py`.

**Cost.** Those files stay until the purge is repeated.

# Each old release crossed a site's link whole before it was evicted

**Found by** a model that played streams of releases among narrow sites. Scripts: `old_releases_cross_the_link_whole`, `retention_rule_does_not_spare_the_reads`, `narrow_site_reads_what_a_wide_site_holds`.

**How it showed.** Five deltas of under 1% cost a site over three whole copies, and the reloads waited for them.

**Cause.** The evicting machine downloaded each last copy in order to hash it.

**Fix.** Weightline's own origin hashes the files itself, and stores that check themselves [need only a look](../evidence.md).

**Test.** `test_each_store_is_read_as_its_row_says_and_each_time` in `tests/contract/origin/test_evidence.py`.

**Cost.** A bucket at an unknown endpoint, with no mirror, is still read whole by each site.

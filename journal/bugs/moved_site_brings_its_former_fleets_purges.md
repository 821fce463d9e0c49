# A site that moved to another fleet brought its former fleet's purges along

**Found by** a model that followed up the test of the operator's tools, in the simulation of sites.

**How it showed.** Two fleets on one origin had a version, and one purged it. One of its sites then joined the other, where the version was at once purged too.

**Cause.** A ruling names no fleet, and a site passed on all that it had.

**Fix.** The commit that makes the move drops each ruling on a version that the new fleet's register has, unless its files are gone. The rulings in a list or a backup from before the move are void. A fleet's name in each ruling was rejected, since those of 0.7.0 have none and sites compare rulings by checksum.

**Test.** `a_fleets_purge_does_not_follow_a_site_into_another_fleet` in `tests/support/simulation/purge_stories.py`.

**Cost.** A move lists the origin's versions, and reads the new fleet's register. A leader of 0.7.0 still keeps the rulings.

# A site's drill lacked the other sites' versions

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A drill with a site's backup called a version unknown that another site had saved.

**Cause.** A site imports such a version when it is first named, which a drill cannot do since it has no links.

**Fix.** A drill's recovery also saves the settled claims of the other sites in its backup. It also goes on reading which named tokens production revokes. Both only read the origin.

**Test.** `a_drill_has_the_fleets_versions_and_ends_the_tokens_that_it_revokes` in `tests/support/simulation/fleet_stories.py`.

**Cost.** A site's drill saves every version of the fleet, and reads production's lists every 10 s.

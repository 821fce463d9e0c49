# A guest of 0.8.0 showed one team's versions to another

**Found by** running a guest of 0.8.0 in a fleet of 0.9.0, by a model that wrote none of the code.

**How it showed.** For up to 3 s after the guest had taken in a team's version, another team's forwarded `versions` or `copies` listed it.

**Cause.** [Guests are no longer sent all teams' names](guest_learns_all_teams_names.md). One of 0.8.0 relied on those, and ignores the owner that now comes with a version.

**Fix.** Unless the guest says that it reads the owner, the trusted site tells it of that one team before it answers. Sending all names to such a guest was the other way, but any guest could then have had them by posing as one.

**Test.** `a_guest_that_reads_no_owner_is_told_the_team_before_the_version` in `tests/support/simulation/asking_stories.py`.

**Cost.** One more round trip when a guest of 0.8.0 takes in a team's version.

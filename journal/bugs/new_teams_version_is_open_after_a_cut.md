# A team reached the version of a team that was made during a cut

**Found by** an independent test of teams, by a model. Script: `new_teams_version_is_open_after_a_cut`.

**How it showed.** At the end of a cut, a token of `ads` read and deployed `search/chat:v1` in a site that had yet to hear of the team `search`.

**Cause.** A name whose team was unknown counted as nobody's, and access was judged before the import.

**Fix.** A claim names the team that owns it, and saving the version records that team in the same commit. Access is judged after the import. In a list, the answering site leaves out its own teams' versions too. `team` names the sites that have not heard.

**Test.** `a_version_brings_its_team_to_a_site_that_is_cut_off` in `tests/simulation/test_fleet_stories.py`.

**Cost.** None. A site that is cut off still takes a version for nobody's if that was saved before its team was made.

# A guest learnt the names of all teams

**Found by** reading the code, by a model.

**How it showed.** Each call that was forwarded for a team's token carried them.

**Cause.** The guest filtered its answer by that list.

**Fix.** Before it answers a team, the guest asks which prefixes of its own versions and deployments are teams. A version brings its team when it is imported, so an open stream never shows it as nobody's.

**Test.** `tests/unit/controller/api/test_what_guests_are_told.py`, and `a_guest_knows_its_versions_teams_before_it_answers_another_team` in `tests/support/simulation/asking_stories.py`.

**Cost.** One more round trip, if the guest has a prefix that is no team. A guest can still test a name that it guesses. One that runs 0.8.0 learns of its versions' teams up to 3 s late.

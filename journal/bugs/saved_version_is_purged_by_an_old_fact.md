# A purged name was saved again, and then purged with no request

**Found by** an independent test of the operator's tools, by a model. Script: `saved_version_is_purged_by_an_old_fact`.

**How it showed.** The origin and the catalog were both restored to before a version was saved and purged. Other bytes were accepted under its name, and were purged at the next lasting change.

**Cause.** The controller's own list still had the name, and a save did not look there.

**Fix.** A save refuses a name that the list has as retired.

**Test.** `a_retired_name_that_only_the_controllers_remember_is_not_saved_again` in `tests/simulation/test_fleet_stories.py`.

**Cost.** None.

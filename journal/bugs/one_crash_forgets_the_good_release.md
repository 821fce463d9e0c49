# One crash made a deployment forget its last good release

**Found by** a model that tested the fixes to deployments.

**How it showed.** After one crash and a scale to 0, a later bad release went back two releases.

**Cause.** The fix for small deployments took one crash, with no replica running, for a bad release.

**Fix.** That rule is undone. It is not needed, since a release that keeps dying is now rolled back at its third failure. A retired release no longer takes the place of one in a crash loop.

**Test.** `test_only_a_release_that_keeps_dying_loses_its_place_as_the_last_good_one` in `tests/unit/policy/scheduler/test_small_deployments.py`.

**Cost.** None.

**Scripts.** `one_crash_forgets_the_good_release`

# A guest that was cut off started a version after `retire` was acknowledged

**Found by** an independent test of sites, by a model. Script: `guest_starts_a_retired_version`.

**How it showed.** `retire` exited with 0 and named no site, and a later start in the guest ran.

**Cause.** Only reachable guests were told, and their failures were dropped.

**Fix.** A guest that the version admits counts as any site that has yet to obey. The version is retired, and the answer is 503 with its name, or lists it under `unheard` if forced. It has no veto, and one that has been removed does not count.

**Test.** `a_retirement_is_not_acknowledged_before_a_guest_has_heard` in `tests/simulation/test_asking_stories.py`.

**Cost.** An unforced `retire` answers 503 for as long as such a guest is away.

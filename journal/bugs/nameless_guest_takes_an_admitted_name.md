# A nameless guest took a name that a version admits

**Found by** an independent test of teams, by a model. Script: `nameless_guest_takes_an_admitted_name`.

**How it showed.** The only site that had a version for the guest `partner` was removed. A cluster with a nameless invitation then joined as `partner`, and ran that version.

**Cause.** The join looked only at what the present sites had imported, but a guest can get any version at the origin.

**Fix.** The join also reads the origin's other claims.

**Test.** `a_nameless_guest_takes_no_name_that_a_claim_admits` in `tests/simulation/test_fleet_stories.py`.

**Cost.** Such a join reads each claim that the inviter has not imported. With tens of thousands it can time out, and the guest must then be invited by name.

# A restored guest lost its fleet

**Found by.** An independent test of the operator's tools, by a model. A test of restores found the second case, `guest_restore_forgets_new_authorities`.

**How it showed.** A guest whose folders and backup were older than its join was no site after a restore. One whose folders were older than the trusted site's authorities was cut off for good.

**Cause.** The trusted site kept the guest's facts, but the guest could fetch them only over a link, for which it needed those very facts. It must not believe whoever claims to be its fleet.

**Fix.** A guest signs its list of trusted sites with a controller's key, and a trusted site keeps that at the origin before the join is acknowledged. Trusted sites bring it to a guest with which they have no link. The guest checks its own signature, so the caller needs no trust. A secret shared with the trusted sites was rejected, since a removed site would keep it.

**Test.** `a_guest_that_is_restored_from_before_its_join_is_reminded_of_it` in `tests/support/simulation/fleet_stories.py`, and `tests/contract/net/test_signatures.py`.

**Cost.** While a guest is unreachable, each trusted site reads the origin and dials it every 5 s. A guest that only dials out cannot be reminded, and is [invited again](guest_that_was_off_never_finds_a_new_controller.md).

# A new cluster gave up the last copies of the lost cluster's versions

**Found by** a model that tested the operator's tools, as a lead. Another showed it on a real cluster.

**How it showed.** A machine enrolled in a new cluster before its restore, and the origin had lost a file of which it had the last copy. `forget` passed. A start of a newly published version evicted that copy, and the file was gone.

**Cause.** A version that the catalog lacked was taken for another cluster's, unless a restore was still saving versions again.

**Fix.** For such a name the controller reads the origin's record. If there is one and it was not purged, the copy is checked like any other. That there is none must be borne out by a listing.

**Tried and dropped.** Refusing while the catalog has no versions, on paper. It is the first publish that brings evictions.

**Test.** `test_a_version_whose_claim_is_lost_is_still_known_by_its_spare` in `tests/contract/origin/test_purge.py`, and `test_a_version_that_only_the_origin_remembers_is_checked_like_any_other` in `tests/system/origin/test_departures.py`.

**Cost.** A copy of an unknown version cannot go while the origin is away, and one with no record costs a listing of the versions. If the origin has lost the record and its spare too, no restore could save the version again, and the copy still counts as another cluster's.

**Scripts.** None.

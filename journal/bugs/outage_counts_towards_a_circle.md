# The controllers' absence counted as time that a budget and a repair had waited for each other

**Found by.** A model that tested Kubernetes, by reading.

**How it showed.** In a test, a circle was seen once before an outage and once after it, and its Pods were deleted at once. It was not run on the real system.

**Cause.** The 5 s were measured from the first sighting.

**Fix.** They begin again after a failed read of the catalog, and when a gate controller takes the lead.

**Test.** `test_a_circle_must_be_seen_to_last`.

**Cost.** Up to 5 s after an outage.

**Scripts.** None.

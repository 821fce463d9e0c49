# After a promotion, a purge deleted a separate cluster's version

**Found by** an independent test of mirrors, by a model.

**How it showed.** Two clusters had one version, and one was down. The other promoted the mirror and purged the version, which deleted its only copy.

**Cause.** Mirrors got no notes of who had saved a version, and the purge took a missing note for proof.

**Fix.** Each cluster leaves its notes in every store. One that has sealed a store only as its mirror is [unheard](../roll-of-clusters.md) once that is the origin, and no file goes until it has written its records again.

**Test.** The stories that end in `after_a_promotion`, in `tests/support/simulation/neighbour_stories.py`.

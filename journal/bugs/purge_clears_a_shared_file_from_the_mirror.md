# A purge cleared the mirror's only sound copy of a shared file

**Found by** the simulation of mirrors, whose judge was first changed to excuse it.

**How it showed.** Two versions shared a file, and the mirror had only the first, since the terms of the second kept that out. The file rotted at the origin, and the first version was purged. The mirror's copy went, so the origin could not be mended.

**Cause.** A mirror spared the files that it had a hold on, and those of the versions in the clearing site's catalog. A version that only another site knew, and that the mirror did not admit or had yet to get, was in neither.

**Fix.** Among sites, the mirror also spares what a saved version holds at the origin. That version's own purge clears every mirror, so the file goes then. Each purge leaves its mark at the origin before it clears a mirror, so of two at once the later one sees that neither needs the file.

| Option | Why not |
|---|---|
| Read the shared files at the origin, and mend them, before clearing | A purge of a fine-tune would read its whole base |
| Spare whatever has a hold at the origin | A refused publish leaves a hold, and nothing sweeps a mirror |
| Ask the other sites | One that lags would leave the file in the mirror for good |

**Test.** `a_purge_spares_in_the_mirror_what_another_sites_unmirrored_version_shares` in `tests/support/simulation/store_stories.py` failed before. The simulation's excuse is gone.

**Cost.** Among sites, clearing a mirror takes one listing at the origin for each file, and waits while the origin is away.

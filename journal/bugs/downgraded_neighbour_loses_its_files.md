# A purge deleted the files of a cluster that had gone back to 0.8.0

**Found by** reading the index of holds beside the way back from an upgrade. No release had it.

**How it showed.** Two separate clusters shared an origin, and both were upgraded. One went back to 0.8.0 by restoring its backup, and saved a version with the same file as one of the other's. The other purged its version and freed that file, so the first one's starts failed with `origin_changed`. Sites of one fleet were safe, since a purge asks them or reads their claims.

**Cause.** `uses/complete/ID` said for good that the cluster's holds were in the index, but 0.8.0 writes no entries. A second upgrade found that marker, and so did not complete the index either.

**Fix.** Every restore leaves a beacon under `controllers/ID/`, in 0.8.0 too. The index counts only if each beacon has a marker of its own, which an upgraded leader writes after completing the index. A beacon needs none if its catalog is one that 0.8.0 cannot open, and no earlier beacon needed one. Its key says so. So an ordinary restore still reads only its own versions.

| Option | Why not |
|---|---|
| A marker for every beacon | Each restore would list the whole origin |
| Read each cluster's generation | It costs every purge a read for each site |

**Cost.** One more listing for each purge, and one for each store every 30 s. A cluster that has a beacon from 0.8.0, or has grown from one controller, completes the index once more after each restore or change of controllers.

**What is left.** Old copies of a cluster's folders take it back to 0.8.0 with no beacon. The known issues say to restore a backup instead.

**Test.** `a_neighbour_keeps_what_it_saved_after_going_back_to_an_earlier_release` in `tests/support/simulation/index_stories.py`, which failed before.

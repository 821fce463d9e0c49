# After a restore, a controller loaded the catalog again and again

**Found by** reading the logs of a full site's restore.

**How it showed.** A controller that loaded after the others said twice in a row that its watch was stuck, and began anew. It may be why an earlier restore had
not ended after 170 s, but that run left no log.

**Cause.** The watch began after the load, and by then the leader had rewritten tens of thousands of records of custody. etcd measures a whole fragment again for each event that it
adds, so it needed more than the 3 s that a watch is given. Each new load left a new backlog.

**Fix.** The watch begins with the load, and up to 128 MiB of its events wait in memory. With 52,000 records committed during a load, the image was current after one load
and 0.5 s, against two loads and 4.1 s.

**Test.** `test_what_is_committed_during_a_load_is_watched_meanwhile_and_applied_after_it`.

**Cost.** That memory, for the time of a load.

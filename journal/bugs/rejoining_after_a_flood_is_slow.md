# After many refused starts, a controller took most of a minute to rejoin

**Found by** a model that tested the fixes to the catalog, which saw 9 to 11 s. The check of the history, which was never released, had caused it.

**How it showed.** After 255,000 refused starts, a restarted controller voted again after 48 to 55 s, with all three on three cores of a busy host. In the run whose log was read, 51 s passed before the invitation.

**Cause.** The leader read the whole history of the last two minutes before it gave out a copy. The likely reason why that is so slow is that etcd measures a reply afresh for each event that it adds to a fragment; that was not profiled.

**Fix.** A leader whose copy is trusted gives that check 2 s. Then it compacts the history, which removes any damaged mark from its file, and checks what is left. The same case then took 14.6 s beside other tests on those cores, and 12.9 s alone.

**Test.** `test_a_history_that_takes_long_to_read_is_dropped_with_its_damage` in `tests/contract/catalog/test_rotten_keys.py`.

**Cost.** After such a compaction, an event stream cannot resume at the restarted controller from before it, and gets 410. A founder, whose keys come from the file, still reads all of the history, and so does the leader of a catalog of over 2 GiB, where a compaction takes longer.

**Scripts.** None; the test shows it.

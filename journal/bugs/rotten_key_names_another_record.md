# A damaged key became that of another record

**Found by** the model that wrote the check of deletions, as a doubt. The model that reproduced it found the second case by reading how etcd opens its file.

**How it showed.** With real etcd members, one bit of `web-0` was flipped in one file, which makes `web-1`. In the mark of a deletion, that brought `web-0` back and deleted `web-1`. In a record that was older than the last compaction, it made `web-0` vanish. A controller that rejoined took the damage over, and after a restart of all, every controller did.

**Cause.** A mark has no checksum, and the check only asked whether the record had existed. A record's checksum covers its key, but a member that opens the file reads only the latest record under each key, so the damaged one was never read.

**Fix.** Each transaction that deletes records also writes the checksums of their keys, and the check of the history compares the marks with that list. Before each compaction etcd's leader stores how many keys there are (`etcd/census.py`), and a founder, a learner or a resumed member whose copy is checked counts them again. A live record that the history shows as created must not have existed before.

**Test.** `tests/contract/catalog/test_rotten_keys.py`. Five of its six cases failed before; the sixth holds that a deletion by 0.5.0 is no damage.

**Cost.** Five bytes for each deletion, and a count of the keys and a small write every 10 s. etcd applies no write while it counts, so from 256 MiB on the count leaves out ended starts and request keys, and one of those could still vanish in this way. What a leader of 0.5.0 writes or compacts has neither guard.

**Scripts.** None; the tests show it.

# The time to open the catalog grew with the square of its tags

**Found by.** An independent test of large catalogs, by a model.

**How it showed.** With 85,000 purged tags, the first write came 27 s after a restart.

**Cause.** Versions are read 32 at a time, since one can be megabytes, and etcd counts all the remaining keys for each page.

**Fix.** While many keys remain, a request covers only those that begin as its first does. The prefix grows or shrinks by a byte at a time. Larger pages would have been simpler, but a page of large manifests could then take gigabytes.

**Test.** `test_reading_small_pages_takes_time_in_proportion_to_the_keys`. For 20,000 keys etcd went over 6.3 million before, and the test allows one million.

**Cost.** None that is known.

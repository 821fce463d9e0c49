# In a large catalog, one flipped bit made a retry start its servers again

**Found by.** An independent test of large catalogs, by a model.

**How it showed.** One bit of a request's key was flipped on the disk of etcd's leader, and the controllers restarted in turn. The key then gave a new start.

**Cause.** From 256 MiB on, the count of keys left out ended starts and requests, because etcd applies no write while it counts.

**Fix.** The census always counts every key, in slices of at most 250,000, so that writes go on between them. It begins from the last census's slices, dividing those that have grown and joining those that have shrunk. The stored record has the same form as before.

**Test.** `test_the_census_of_a_large_catalog_counts_every_key_in_slices`.

**Cost.** etcd's leader goes over all keys every 10 s, whatever their number.

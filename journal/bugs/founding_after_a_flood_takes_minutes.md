# After a flood, founding the catalog anew took minutes

**Found by** a model that tried to bring a large catalog's reopening under the promised 15 s. The founder's check of its history, which was never released, had caused it.

**How it showed.** `python -m bench.catalog_reopening DIR --clients 5 --rounds 1 --found` writes 450,000 records and kills all five controllers. On three cores of a busy host the first read came after 144 s, of which the founder took 131 s.

**Cause.** The founder reads all the history that is not yet compacted, and asked for it in fragments. Without fragments the same work is quick, so it is etcd's cutting that takes the time.

**Fix.** A founder of a catalog of up to 512 MiB asks for whole replies. The first read then came after 21 s, and the founder took 9 s. That is one run each.

**Test.** `tests/contract/catalog/test_sizes.py`. It looks at the request, since a time would depend on the host.

**Cost.** The founder's controller holds up to 1,000 revisions in memory at once. A larger catalog with a flood in its last two minutes is still slow.

**Not fixed.** 21 s is still over the 15 s. The rest is etcd starting four times in a row, and the founder's checks, and each grows with the number of keys.

| Option | Why not |
|---|---|
| Leave out the founder's checks | One rotten disk would again be copied to all |
| Let the others join side by side | etcd allows one learner at a time |
| Open with fewer voters | An acknowledged write would be on a minority of disks |
| Resume an old or empty disk | It would vote before it has caught up |
| Fewer keys | A day of keys is promised, and packing them is a new format |

**Scripts.** None; the benchmark shows it.

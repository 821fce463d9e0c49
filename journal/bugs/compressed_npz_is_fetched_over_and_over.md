# A compressed `.npz` was fetched over and over, and kept in memory

**Found by** a model that tested [the fix](interrupted_npz_of_many_arrays_is_published.md) that caused it. No release had it.

**How it showed.** Publishing 400 MB from a server that ignores `Range` fetched 22 GB, and 800 MB fetched 82 GB. Reading the code for that showed that every block also stayed in memory, from any source.

**Cause.** The last member was unpacked through ranged reads of 4 MiB, and such a server sends everything before each range. Each read left a callback that held its result.

**Fix.** A plain URL gives that member in one stream. The callback names only the latest read.

**Tried and dropped.** Larger blocks were worked out on paper. The traffic stays quadratic, and sixteen files at once take gigabytes of memory.

**Test.** `tests/publish`.

**Cost.** None beyond the one further reading of that member.

**Scripts.** `compressed_npz_is_fetched_over_and_over`.

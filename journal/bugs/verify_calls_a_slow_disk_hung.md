# `verify` took a slow disk for one that hangs

**Found by** a model that tried to break the agent's fixes. Script: `verify_calls_a_slow_disk_hung`. No release had it.

**How it showed.** A disk read 200 kB/s. `verify` failed after 60 s, and said that it had read nothing.

**Cause.** [The limit of a minute](verify_never_ends_on_a_hung_disk.md) goes by finished spans, and up to 16 of 64 MiB end together.

**Fix.** A read of the disk itself begins with spans of 2 MiB, which grow only while each takes under a second.

**Test.** `tests/contract/agent/test_slow_reads.py`.

**Cost.** A few more calls for each reader. A disk below about 0.6 MB/s, or one that slows down greatly in the middle of a read, can still fail a `verify` of a large copy.

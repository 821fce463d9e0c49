# `direct_io = false` let a direct loader read unchecked bytes

**Found by** a model that reviewed the known issues.

**How it showed.** The shipped runtimes for vLLM say it for the sake of their event loop. One more flag, such as a load format that opens with `O_DIRECT`, then read a disk that nobody had read yet.

**Cause.** The setting switched the whole filter off, although only the making of an io_uring was in the way.

**Fix.** It leaves only that call out of the filter. A kernel that cannot hold calls now waits for the read.

**Test.** `tests/contract/agent/test_direct_reads.py`.

**Cost.** Such a server cannot install a seccomp listener. A ring that opens a file for direct reads by itself is still not held, since a filter cannot see its requests.

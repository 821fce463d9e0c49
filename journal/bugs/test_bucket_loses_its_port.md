# The tests' S3 server lost one of its ports

**Found by** a model that ran the tests of publishing on a busy host.

**How it showed.** SeaweedFS ended with "address already in use", and 13 tests had errors.

**Cause.** The ports were chosen and then let go, so another process could be given one first. That is inferred, since the other process was not seen.

**Fix.** Each port stays bound, without a listener, for as long as the server runs.

**Test.** None of its own. `tests/system/publish/test_buckets.py` uses the server.

**Cost.** None.

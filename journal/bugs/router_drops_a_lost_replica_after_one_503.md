# The example router dropped a lost replica after one 503

**Found by** an independent test of the clients, by a model.

**How it showed.** During a long cut, one busy answer made every later request fail.

**Cause.** A 503 counted as no answer.

**Fix.** Only a replica that does not answer is dropped.

**Test.** `tests/contract/client/test_example_router.py`.

**Cost.** None.

# A count of 0 forgot which release had served

**Found by** an independent test of the core, by a model.

**How it showed.** A release served alone but had yet to settle when the count went to 0. After the next release, `rollback` was refused or went back two. The first script is lost, so the tests reproduce this.

**Cause.** Which release had served was read from the running replicas when the next was set, and by then there were none.

**Fix.** The same is now read and recorded when the count goes to 0.

**Test.** `tests/unit/policy/scheduler/test_release_that_served.py`.

**Cost.** None.

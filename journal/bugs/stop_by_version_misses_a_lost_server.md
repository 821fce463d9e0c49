# A stop by version missed lost servers

**Found by** an independent review of stops and adoptions, by a model.

**How it showed.** The servers of a retired and stopped version were adopted when a cut healed.

**Cause.** The leader did not know the version of a lost server.

**Fix.** A machine's record keeps it from the death on, and the commit of the stop rules those adoptions out.

**Test.** `tests/unit/policy/scheduler/test_returns.py`.

**Cost.** A server of unknown version is not adopted after any stop by version. That is one which 0.7.0 declared lost, or whose machine's record has been dropped.

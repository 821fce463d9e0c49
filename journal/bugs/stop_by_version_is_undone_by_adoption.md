# After a restore, an adoption undid a stop by version

**Found by** an independent review of stops and adoptions, by a model.

**How it showed.** A machine that was heard after the stop had its server adopted.

**Cause.** The stop reached only the starts on record.

**Fix.** A restored catalog notes the stop. A server that is found later began before it, so it is stopped as it is adopted.

**Test.** `tests/unit/policy/scheduler/test_returns.py`.

**Cost.** The latest 1,000 such stops are kept, until the next restore.

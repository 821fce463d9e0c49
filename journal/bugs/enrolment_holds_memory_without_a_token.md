# Unfinished enrolments exhausted a controller's memory

**Found by** a model that tested the guards and credentials.

**How it showed.** 120 calls of 8 kB each, with no token, held 2 GB for good.

**Cause.** Enrolment had no deadline and the general limit of 8 MiB, and the HTTP parser inflated bodies before any check.

**Fix.** The parser no longer inflates. One function reads every JSON body within a limit, which is 16 KiB for enrolment, and every call has the deadline. Connections that have shown no token share a budget of bytes and are closed after a minute without a call (`controller/api/connections.py`).

**Test.** `tests/system/api/test_strangers.py`.

**Cost.** Bodies are inflated only for gzip and deflate, and a backup that is sent for a restore not at all.

**Scripts.** `enrolment_holds_memory_without_a_token`

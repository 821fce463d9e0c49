# One machine's hung disk kept `verify` from ending

**Found by** a model that tested the agent. Script: `verify_never_ends_on_a_hung_disk`.

**How it showed.** `verify` of two machines had printed nothing after 120 s, while one had a disk that did not answer.

**Cause.** An agent answered only when its reads ended or failed.

**Fix.** It answers with `disk_error` once such a read has stood still for a minute, and at once to later requests while that lasts.

**Test.** The last test of `tests/unit/policy/agent/test_asked_reads.py`.

**Cost.** A `verify` fails, and must be repeated, if a disk or an agent pauses for over a minute.

# A replica on a damaged copy kept its traffic

**Found by** a model that tried the limits that the journal admitted. Script: `damaged_replica_keeps_its_traffic`.

**How it showed.** `verify` found the copy under one of two replicas damaged. 45 s later that replica was still an endpoint, with no reason, and answered with wrong bytes.

**Cause.** `Holdings.advance` told only Pods' holds whether their copies were sound.

**Fix.** The store tells wrong or missing bytes (`Store.condemn`) from harmless causes of a withdrawal, such as a stray file or a failed write-back under a private copy.
A server on wrong bytes gets `disk_error` with the cause `copy_damaged`, which no probe clears. A replica is stopped and so replaced, and so is any server that is not ready yet.

**Test.** `tests/unit/policy/agent/test_known_damage.py`, the last four tests.

**Cost.** A replica is stopped even if it loaded its weights before the damage, since the agent cannot tell.
A copy that a stray file has withdrawn is still read under its servers, but after a restart of the agent only in the files that it shares.

# A machine went on reading from a peer that had been forgotten

**Found by** a model that tested the credentials, as a lead.

**How it showed.** A fetch that was under way ran to its end from a source whose key had been revoked. Each chunk was still checked, so no wrong byte could arrive.

**Cause.** A revocation closed only the connections that peers had opened.

**Fix.** It also closes those on which this machine reads.

**Test.** `tests/contract/transfer/test_faults.py`.

**Cost.** Such a fetch moves to its next source.

**Scripts.** None; the tests show it.

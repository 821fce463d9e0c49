# A team's publisher read another team's file by its hash

**Found by** an independent test of the admitted faults, by a model.

**How it showed.** Two requests with the pass of one team gave a private file of another. The team could also have saved a version that named the hash.

**Cause.** The own origin let a pass see every copy under a hash that it could name.

**Fix.** A pass sees only its team's uploads, and the files of versions that its team may use. A team's save is checked with such a pass. Mirrors are told each pass's team too. [The decision](../what-a-pass-may-read.md) has the costs.

**Test.** `tests/system/publish/test_other_teams_files.py` and `tests/contract/origin/test_passes.py`.

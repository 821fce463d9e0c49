# A failed publish left its name both taken and unknown

**Found by.** A model that followed leads.

**How it showed.** After a crash between claim and commit, or a refusal by the leader, the name read as 404 but took no other
bytes. A restore then saved the refused version.

**Cause.** The name is claimed at the origin before the commit, and nothing finished a claim or took it back.

**Fix.** `controller/api/saving.py` checks the key, the size and the catalog's room before the claim, and any refusal after it is
answered as 503. A claim now names its cluster. A read or a publish that meets this cluster's claim for a name that the catalog
lacks commits it. Any other claim gets a message that says how to go on.

**Tried and dropped.** Taking a claim back, or writing it after the commit, was rejected on paper. With a crash and a restore,
either could give a saved name other bytes.

**Test.** `tests/system/api/test_saving.py`.

**Cost.** A read of an unknown version asks the origin once, for at most a second. Lists and starts see an interrupted save only
after such a read.

**Scripts.** `failed_publish_takes_its_name`, also with `--refused`.

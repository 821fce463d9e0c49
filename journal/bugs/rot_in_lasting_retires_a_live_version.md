# A flipped bit in `lasting.json` retired a live version

**Found by** a model that tested the operator's tools.

**How it showed.** A bit turned `chat:v2` into `chat:v3` in one controller's list of retired versions. After its restart `chat:v3` was retired by force, for good.

**Cause.** The list is applied at every start, and had no checksum. Nor had its copies at the origin, or `members.json`.

**Fix.** All three end with a checksum (`common/checked_json.py`), and one that fails it counts as missing. They are still JSON that 0.5.0 reads. A list without a checksum gets one when it is first read.

**Test.** `tests/unit/etcd/test_files_beside_credentials.py`.

**Cost.** Rot in a file that 0.5.0 wrote cannot be noticed.

**Scripts.** `rot_in_lasting_retires_a_live_version`

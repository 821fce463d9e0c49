# An agent deleted another program's folder in its `cache_dir`

**Found by** an independent test of the launcher, by a model.

**How it showed.** `cache_dir` named a disk that other programs used too. At each start the agent deleted `incoming/` there, with the only copy of a model.

**Cause.** The folder for shared caches on their way had a common name, and was emptied unseen. A look at every other deletion found three more that took whatever lay in a folder: the trimming of `cache-of-*/*`, and `pins/` and `revoked/` beside the credentials. The store was safe, since it refuses a folder that no agent wrote.

**Fix.** The folder's name now has a digest of the agent's store, so two agents do not share it either. The other three delete only names of the form that the agent makes. The `incoming/` of 0.9.0 is left alone.

**Test.** `test_an_agent_deletes_nothing_that_others_keep_among_its_folders` in `tests/contract/agent/test_what_servers_leave.py`.

# An origin deleted whatever lay in a folder called `drafts`

**Found by** a search for [the agent's like mistake](agent_deletes_a_folder_called_incoming.md) elsewhere, by a model.

**How it showed.** An origin whose folder already had a `drafts/` emptied it at each start.

**Cause.** It removed the whole folder to be rid of unfinished uploads.

**Fix.** It deletes only files with names of the form that it makes.

**Test.** `test_a_restart_deletes_its_own_drafts_and_nothing_that_others_keep_beside_them` in `tests/contract/origin/test_disk_faults.py`.

# Another program's `blobs/` was deleted

**Found by** a model that tested the agent. Script: `foreign_blobs_folder_deleted`.

**How it showed.** A folder named `blobs` in the agent's directory was emptied at each start of the agent.

**Cause.** The last step of the migration from format 1 ran on every store.

**Fix.** The migration first writes the file `migrating-from-format-1`, and the step runs only while that is there. Going by the files' names was not enough, since a Hugging Face cache names its blobs in the same way.

**Test.** `test_another_programs_blobs_are_left_alone` in `tests/system/agent/test_migration.py`.

**Cost.** If an earlier release's migration was cut short and never run again, its `blobs/` stays, and counts against the cap.

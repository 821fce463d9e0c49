# A folder whose name is not UTF-8 killed the agent

**Found by** a model that tested a machine's store.

**How it showed.** With a folder in `copies/` whose name had an `@` and a byte that is not UTF-8, the agent exited with a `UnicodeEncodeError` after it had started.

**Cause.** The agent took the folder for the remains of a version, and put its name in a message to the controller. The message of a disk error could carry such a name too.

**Fix.** A folder whose name is not text is no version's, so it is evicted like any other stray. The message of a disk error escapes such bytes.

**Test.** `test_a_folder_whose_name_is_not_text_stops_no_agent` in `tests/system/agent/test_real_store.py`, and `test_a_failure_at_a_name_that_is_not_text_can_be_reported` in `tests/contract/agent/test_unusual_disks.py`.

**Cost.** None.

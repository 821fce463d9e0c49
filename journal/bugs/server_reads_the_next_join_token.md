# Running servers could read a join token in the agent's folder

**Found by** a model that followed the manual as the units' user.

**How it showed.** To enrol again, the operator puts `join.token` there while servers run. They could read it until the agent had used it.

**Cause.** It was not hidden, since a first enrolment deletes it before any server starts.

**Fix.** Its path is hidden like the configuration beside it.

**Test.** `test_the_place_of_the_next_join_token_is_hidden_from_servers` in `tests/system/install/test_missed_changes.py`.

**Cost.** Servers that an earlier release launched can still read it.

**Scripts.** `server_reads_the_next_join_token`

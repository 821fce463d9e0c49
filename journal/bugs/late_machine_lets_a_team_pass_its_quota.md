# After a restore, a late machine let a team pass its quota

**Found by.** A model that read the code.

**How it showed.** A machine that the backup lacked reported after a minute, and its team by then had 6 GPUs of a quota of 4.

**Cause.** Such a machine counted only while deployments waited for reports, which is 15 s. A node whose GPUs come through DRA counted as
none.

**Fix.** It counts until it reports, is declared dead, or has been silent for `dead_after_s`, as one that the backup has does. Waiting for
an operator alone, as purges do, would stop every team's growth for the machines that died in the week before the backup. A node that shows
no GPUs counts as the most that one can have.

**Test.** `tests/simulation/scheduler/test_restored_quotas.py`, and `tests/unit/policy/test_uncounted.py`.

**Cost.** Teams near their quota cannot grow for five minutes after a restore if such machines stay away. One that returns later still has
its servers adopted, as any dead machine does.

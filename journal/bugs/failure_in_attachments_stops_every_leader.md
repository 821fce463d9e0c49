# A failure in attachments, custody or guidance would stop each leader

**Found by** a reading of the code, by a model.

**How it showed.** With a fault put into any of those parts, each new leader failed in its first steps.

**Cause.** Only deployments, machines, groups and queued starts were set aside after a failure.

**Fix.** So is an attachment, a version's custody or fan-out, and a machine's guidance. A failure that is traced to none of them, or that recurs on five, sets that whole part of the work aside. `status` names it.

**Test.** `tests/unit/policy/scheduler/test_defects.py`.

**Cost.** What is set aside stands still for ten minutes, as it does while nobody leads. It takes two terms on a controller to find a record. A failure while a record is taken in is still traced to nothing.

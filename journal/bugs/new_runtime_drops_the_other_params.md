# A new runtime with one param removed the others

**Found by** an independent test of the commands and the client, by a model.

**How it showed.** `scale --runtime NEW --param a=5` also removed `b`.

**Cause.** That was meant, but against the help and the manual.

**Fix.** Params change only by name.

**Test.** `tests/unit/policy/scheduler/test_named_fields.py`.

**Cost.** Params that the new runtime lacks must be removed in the same write, or the roll halts with `unknown_param`.

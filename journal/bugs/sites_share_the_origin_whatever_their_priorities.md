# Sites shared the origin evenly, whatever their priorities

**Found by** a model that read the recovery after a wipe.

**How it showed.** A low priority in one site came back before a high one in another.

**Cause.** Each site ordered only the versions that it needed itself.

**Fix.** Summaries carry what each site needs of the origin, and every site runs the same turns over all of that.

**Test.** The last five tests in `tests/unit/policy/fanout/test_origin_turns.py`, and the last in `tests/unit/policy/scheduler/test_spares.py`.

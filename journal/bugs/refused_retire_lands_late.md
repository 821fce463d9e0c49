# A refused `retire` retired the version later

**Found by.** A model that checked a record of clients' requests.

**How it showed.** A paused controller woke with its copy of a call that another had refused with 409, and the version was retired
for good.

**Cause.** The handler dropped the call's key, so the leader never recorded the refusal. A stop of an unknown version, a large
fleet call with an unknown machine, and the checks before `forget` were refused by the controller itself, with the same gap.

**Fix.** `retire` passes its key on, and the leader judges a stop's version. A controller that refuses a keyed write by itself
first uses up the key with a command that does nothing (`controller/api/refusals.py`). For a large fleet call it uses up
[the first slice's key](large_fleet_call_applies_twice.md).

**Test.** `tests/system/api/test_outcomes.py`: the first three tests.

**Cost.** One commit for each such refusal.

**Scripts.** `refused_retire_lands_late`.

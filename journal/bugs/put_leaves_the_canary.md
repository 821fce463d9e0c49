# A `PUT` with `"canary": null` left the canary

**Found by** an independent test of the commands and the client, by a model.

**How it showed.** The wait then succeeded with most replicas on the old version.

**Cause.** Null could not be told from a field that an old autoscaler leaves out.

**Fix.** Null and false end a canary and a reload. `Client.scale` sends them only if they are given.

**Test.** `tests/unit/policy/scheduler/test_named_fields.py`.

**Cost.** A program that always sends null now promotes a canary.

# A new version changed the `--gpus` that had been given

**Found by** an independent test of the commands and the client, by a model.

**How it showed.** After two rolls that gave only a version, 4 GPUs had become 1.

**Cause.** A value that equalled the old version's default was taken for a default.

**Fix.** A deployment records whether `gpus` and `machines` were given, and keeps `same` while a replica has one machine. A `PUT` that sends the present release back fixes no default.

**Test.** `tests/unit/policy/scheduler/test_named_fields.py`.

**Cost.** Deployments that 0.7.0 wrote are still judged by their values, until those are given again.

# Each repeat of a refused `attach` cost one more replica the old adapter

**Found by** an independent test of the core, by a model. Script: `repeated_attach_unloads_every_replica`.

**How it showed.** After three tries with `--replicas 1`, none of three replicas served the name.

**Cause.** Asking again cleared the record of the failure, and a first try went to a replica that had the old version.

**Fix.** Every try goes to a replica without the old version, if there is one.

**Test.** `tests/unit/policy/scheduler/test_kept_adapters.py`.

**Cost.** A change on some replicas may move the name to other replicas.

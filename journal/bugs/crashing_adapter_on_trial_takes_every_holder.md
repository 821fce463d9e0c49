# A crashing adapter was tried on every holder of the old one

**Found by** an independent test of the core, by a model. Script: `crashing_adapter_on_trial_takes_every_holder`.

**How it showed.** A new version with `--replicas 1` ended its server in `on_attach`. After 22 s none of three replicas served the name.

**Cause.** The failed binding went with its replica, so each retry passed for a first try. Only a refusal kept further replicas from giving up the old version.

**Fix.** After any failed try, no replica gives up the old version until one has loaded the new.

**Test.** `tests/unit/policy/scheduler/test_kept_adapters.py`.

**Cost.** A retry waits for the crashed server's replacement. Another `attach` before that serves tries at once, on a further holder.

# A dead mount inside a hidden folder stalled every launch

**Found by** the fault suite's `restart_on_hung_disk`, with `--seed 3 --stubborn --seconds 100 --machines 4`.

**How it showed.** While a mount inside one machine's store hung, no server began on any machine of the local cluster, for 25 s. Three then read a file that had rotted during that wait, after its check, which the suite reported as `wrong_bytes`.

**Cause.** The code that hides every path to a secret, which is new since 0.5.0, looked at each mount inside a hidden folder before it covered the folder.

**Fix.** Only the outermost paths are looked at and covered.

**Test.** `tests/agent/test_dead_mounts.py`.

**Cost.** None.

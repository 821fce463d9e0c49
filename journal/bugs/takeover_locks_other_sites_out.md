# The takeover runbook locked the other sites out of Weightline's own origin

**Found by** an independent test of earlier leads, by a model. Script: `takeover_locks_other_sites_out`.

**How it showed.** After step 2, a sound site could neither invite the new cluster nor fetch from the origin.

**Cause.** The runbook gave the origin new keys and tokens, although other sites used the old ones.

**Fix.** Where other trusted sites remain, the new cluster is made with `--same-origin-as`, and the origin is left alone. The steps that rotate the origin's tokens now speak of every site.

**Test.** The script hard-coded the faulty steps, so it was run in a form that takes them from the runbook. `tests/system/sites/test_joining.py` covers `--same-origin-as`. No test in the repository follows this branch of the runbook.

**Cost.** The origin keeps the certificate that the lost site gave it, which lasts ten years.

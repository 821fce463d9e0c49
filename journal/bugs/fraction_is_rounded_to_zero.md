# `--replicas 0.5` stopped every replica

**Found by.** A model that tested the connectors.

**How it showed.** Fractions given for counts were rounded, also for a version's GPUs. `nan` passed as a time, `--cluster ""`
meant the default cluster, and `--label a=1,b-` set one odd label.

**Cause.** cyclopts rounds a decimal that is given for an integer. The others were not checked.

**Fix.** One converter for all options refuses fractions for counts, and numbers that are not finite. An empty `--cluster` is
refused, and a removal may follow a comma.

**Test.** `tests/unit/cli/test_options.py`.

**Cost.** None.

**Scripts.** `fraction_is_rounded_to_zero`.

# A mistyped or dead successor could not be corrected

**Found by** a model that tested the operator's tools.

**How it showed.** After `catalog replace` named a host that never started, every further `replace` and `add` was refused.

**Cause.** A successor that had never voted counted towards the limit on controllers that are leaving.

**Fix.** Only those with a vote count. Beside it, from leads: a repeated `replace` or `add` finishes a run that was cut short after the commit, a replacement at the same address is refused if it would leave no majority, and `accept-loss` is sent to one controller only.

**Test.** `tests/system/catalog/test_operator_slips.py`.

**Cost.** None.

**Scripts.** `successor_cannot_be_replaced`

# An emptied mirror stayed `ready` while the origin was away

**Found by** a model that tested promotions.

**How it showed.** The list of mirrors called it whole, and `mirror promote` looked for files for only 3 s. Beside it, the runbook's first step for a replicated mirror failed with 503.

**Cause.** The look for a few files gave up at the first store that was away, and at a version whose only claim was in the emptied store. A change of settings waited for the origin's record of it.

**Fix.** The look skips stores that are away, and a store that lacks a claim lacks the version. The promotion looks for every file. A change of settings does not need the origin.

**Test.** `an_emptied_mirror_is_noticed_while_the_origin_is_away` and the three stories after it in `tests/support/simulation/store_stories.py`.

**Cost.** A promotion takes as long as its look, unless it is forced. That has not been timed on a large fleet.

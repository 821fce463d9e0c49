# One copy whose folder could not be listed failed the machine's other starts

**Found by** an independent test of earlier leads, by a model.

**How it showed.** With one idle copy's folder owned by root, the machine listed no copies.

**Cause.** The survey excused only a refused permission below a copy's own folder.

**Fix.** It excuses that folder too, and errors of input and output within one copy.

**Test.** `tests/contract/agent/test_unlistable_copies.py`.

**Cost.** The cap does not count what cannot be listed.

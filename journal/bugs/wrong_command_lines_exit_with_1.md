# Wrong command lines exited with 1

**Found by** an independent test of the clients, by a model.

**How it showed.** Seven mistakes gave the status of a refusal.

**Cause.** The commands' own checks raised the same error as the API.

**Fix.** They raise `UsageError`, which gives 2. The parser's messages now end in a code too.

**Test.** `tests/system/client/test_true_answers.py`.

**Cost.** None.

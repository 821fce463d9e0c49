# Some lists hid why they were empty

**Found by** an independent test of the clients, by a model.

**How it showed.** `releases --site all`, `changes` and `endpoints --follow` said nothing.

**Cause.** These calls neither made nor passed on a notice.

**Fix.** They use the same notices as the other lists.

**Test.** `tests/system/client/test_true_answers.py`.

**Cost.** None.

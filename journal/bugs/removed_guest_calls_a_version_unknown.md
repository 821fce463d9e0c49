# A removed guest called a saved version unknown

**Found by** reading the code, by a model.

**How it showed.** It had listed the version, had not imported it, and then said that no such version admits it.

**Cause.** It gave a member's answer, although it could no longer ask.

**Fix.** It answers 403 and says that it has been removed.

**Test.** `a_removed_guest_calls_no_saved_version_unknown` in `tests/support/simulation/restore_stories.py`.

**Cost.** A mistyped name gets the same answer there.

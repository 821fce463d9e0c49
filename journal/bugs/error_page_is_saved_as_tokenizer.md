# An error page was saved as a tokenizer's file

**Found by.** An independent test of the clients, by a model.

**How it showed.** A page was saved as `tokenizer.model`, `vocab.txt`, `merges.txt` and `chat_template.jinja`.

**Cause.** Only settings in JSON were looked into.

**Fix.** These files are too. A single line with a word of failure, or JSON with only a message, also counts as an error in any of them.

**Test.** `tests/contract/publish/test_stated_contents.py`.

**Cost.** Those files are read once more.

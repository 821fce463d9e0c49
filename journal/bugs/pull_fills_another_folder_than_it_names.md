# `pull` filled another folder than it named

**Found by** an independent test of clients and connectors, by a model.

**How it showed.** `pull m:2 current/../next`, where `current` was a link, reported a verified folder. That path still led to other bytes.

**Cause.** `os.path.abspath` drops `current/..` as text, whereas the kernel follows the link first.

**Fix.** One function, `full_path`, makes a typed path absolute as the kernel reads it. It also serves the source and patterns of `publish`, a client's `ca_file` and the token of `join`.

**Test.** `test_the_files_are_found_by_the_path_that_was_given` in `tests/contract/publish/test_pulled_folders.py`.

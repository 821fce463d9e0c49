# A detached copy that was still in use lost its other files

**Found by** an independent test of servers, by a model.

**How it showed.** A copy was attached before its write-back, and the server kept one file open after the detach. The copy stayed pinned, but its folder had only that file left.

**Cause.** Each file was a mount of its own. The keeper unmounted and unlinked them in turn until it met a busy one, and put none back.

**Fix.** A copy is now mounted and unmounted only as a whole, so a busy file keeps all of it. See [Giving up a private copy](../giving-up-private-copies.md).

**Test.** `test_an_early_attachment_stays_whole_while_one_of_its_files_is_open` in `tests/contract/agent/test_attaching.py`.

**Cost.** None of its own.

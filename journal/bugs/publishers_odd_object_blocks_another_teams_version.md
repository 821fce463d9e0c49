# An oddly named upload left another team's version unable to start

**Found by.** An independent test of teams and tokens, by a model.

**How it showed.** One byte was uploaded beside a saved file, under a name with no size. Starts, `verify` and `publish --repair` all failed.

**Cause.** Any key of five parts was parsed as a copy, and a pass could write any key under `files/`.

**Fix.** One pattern, in `layout.copy_at`, says what a copy's key is. Listings of any origin pass over all else, and a pass can write nothing else. Two related holes were closed with it: a record could name any object as a hint, which a purge then deleted, and a link or mark could take the id of another file's copy.

**Test.** `test_an_oddly_named_object_is_refused_and_harms_nothing_if_it_is_there` and `test_a_record_cannot_make_a_purge_delete_another_object`.

**Cost.** None that is known.

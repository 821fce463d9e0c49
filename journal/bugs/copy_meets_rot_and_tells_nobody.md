# A version that no store had right stayed `saved`

**Found by** reading the code and then damaging both stores of a lab, by a model that wrote none of it.

**How it showed.** The origin had lost a file and the mirror's copy was rotten. The version stayed `saved`, the mirror `ready`, and `verify` said that it was being mended. The same held for rot at the origin that a new mirror's fill met. Two stores that were rotten in different chunks of one 8 MB part did not mend each other, although a start could read the file.

**Cause.** A copy passed over a source with wrong bytes and told nobody, so only sizes spoke for that store until the scrub came by. It also took or refused a part as a whole.

**Fix.** A store that gives a copy wrong bytes has that file examined, which marks it. A part is put together from the right chunks of all sources.

**Test.** `tests/support/simulation/store_stories.py`, and `test_a_copy_that_meets_rot_in_its_source_marks_that` and the next in `tests/contract/origin/test_mirrors.py`.

**Cost.** One more read of a rotten file.

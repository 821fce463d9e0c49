# A spot drain copied a sound version first, and lost the one that the origin had lost

**Found by** an independent test of the fixes of last copies and purges, by a model.

**How it showed.** Each of two sole copies took 17 s to copy, and the notice was 28 s. The sound one was saved. Release 0.7.0 saved the lost one.

**Cause.** Since drains copy whatever only the leaving machine holds, such a copy ranked with the rescue of a known loss, which waited for it.

**Fix.** A version that the origin has lost, and that no dependable machine has, goes first. It calls off less urgent copies on its receiver, and the stranded ones that its holders feed.

**Test.** `test_a_known_loss_has_the_links_before_a_copy_that_is_only_stranded` in `tests/unit/policy/test_custody.py`.

**Cost.** The copy that was called off goes on later, and may miss the deadline.

**Scripts.** `sound_copy_holds_up_a_rescue`

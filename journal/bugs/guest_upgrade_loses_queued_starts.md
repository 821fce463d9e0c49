# The upgrade of a guest of one controller lost queued starts and drains

**Found by** a model that followed the changelog on real programs.

**How it showed.** After the prescribed `accept-loss`, an acknowledged queued start was gone and a draining machine was only cordoned, against promise 9.1. A local cluster of 0.8.0 with such a guest would not have opened.

**Cause.** The guest needs [an operator's word](guest_trusts_old_folders.md), and the only way to give it began a new generation.

**Fix.** The word is the setting `never_grew`, given before the restart, so the catalog is never held closed. No witness can replace it: a guest could grow while it was cut off, so a trusted site may not know, and nor may a machine that was off.

**Test.** `test_a_guest_that_never_grew_is_upgraded_with_no_loss_on_its_operators_word`.

**Cost.** One setting, which only this upgrade needs.

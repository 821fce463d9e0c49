# A card whose device was missing was replaced by the next

**Found by** an independent reading of this round's changes to servers, by a model.

**How it showed.** Only in a test: a start on GPU 1 got the device of GPU 2, which another start may have.

**Cause.** A card that no UUID identifies is found by its place among the devices, even if one of those is missing.

**Fix.** Its place counts only if there are as many devices as `nvidia-smi` lists cards. Otherwise the start fails with the reason.

**Test.** `test_a_card_whose_device_is_missing_is_not_replaced_by_the_next` in `tests/contract/agent/test_own_cards.py`.

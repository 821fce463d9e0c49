# After an upgrade, one server closed all idle GPUs among unlike cards

**Found by** an independent test of this round's changes to servers, by a model.

**How it showed.** Beside one server of 0.9.0, every start failed with `no_capacity`, although the machine showed two free GPUs.

**Cause.** That server numbers the cards in CUDA's order and the agent in `nvidia-smi`'s, so the agent took it to be on every card. The same happened if `nvidia-smi` failed at a restart.

**Fix.** Like cards keep their order, so the server holds only those that can stand in its place. A restarted agent keeps the order of its running servers. **Part of this is open:** the server may still hold more cards than the catalog has booked for it, so a start on the last free ones fails, with that reason. Closing it needs either CUDA's own answer, which we had no unlike cards to try, or a report of closed GPUs to the catalog.

**Test.** `test_but_not_on_one_that_cuda_cannot_have_put_in_that_place` and the next in `tests/contract/agent/test_gpu_names.py`. `test_an_earlier_server_holds_no_more_cards_than_were_booked_for_it` is expected to fail.

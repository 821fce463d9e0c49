# A server could use every GPU of its machine

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** On a real H200, a server with no GPU dropped `CUDA_VISIBLE_DEVICES` and made a context.

**Cause.** Every server was shown all of `/dev/nvidia*`.

**Fix.** Other cards and slices are hidden as secrets are, and its own are numbered from 0: [only settings give](../only-settings-give.md).

**Test.** `tests/contract/agent/test_own_cards.py`.

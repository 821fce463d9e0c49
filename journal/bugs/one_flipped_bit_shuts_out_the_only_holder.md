# One flipped bit shut out the only holder of what the origin had lost

**Found by** a model that tested the agent. Script: `one_flipped_bit_shuts_out_the_only_holder`.

**How it showed.** On a link without encryption one bit was flipped, once. The start failed with `origin_changed`, beside a sound holder.

**Cause.** A peer that sends a wrong chunk is left alone for 60 s, and a fetch waits 20 s for a holder. Repeated silences gave a pause that was too long as well.

**Fix.** Whenever the origin answers that a file is missing or wrong, every peer's pause is cut to 5 s.

**Test.** The last test of `tests/unit/transfer/test_stripe_machine.py`. With a holder that stays wrong, the fetch still fails within 30 s.

**Cost.** Such a holder is asked a few more times.

# A drill gave out a token for production's origin that nothing ended

**Found by** an independent test of the operator's tools, by a model. Script: `drill_gives_out_lasting_origin_tokens`.

**How it showed.** A publisher that production had revoked got a pass from the drill, and read weights that were saved afterwards.

**Cause.** A standby's write token is production's read token. The origin took a pass that was sealed with it for a machine's token, which has no expiry, under a name that no revocation matches.

**Fix.** A drill gives no pass. The origin never takes a pass for a machine's token, which also ends those that were given already.

**Test.** `test_a_pass_that_is_sealed_with_the_read_token_is_no_machines_token` in `tests/contract/origin/test_passes.py`.

**Cost.** None.

# A revocation by 0.7.0 missed a rotated token after the upgrade

**Found by** an independent test of the fixes to names and tokens, by a model. Script: `upgrade_drops_a_revocation_of_a_cut`.

**How it showed.** An upgraded site rotated a token behind a cut. A site of 0.7.0 then revoked that name, and was upgraded before the cut ended. The rotated token went on working.

**Cause.** A time counted as that of a revocation by 0.7.0 only on a record with no newer revocation, and a merge put both on one record.

**Fix.** The record keeps that time in a field of its own. A revocation that a controller of 0.7.0 sends to an upgraded leader is recorded there too.

**Test.** `test_one_by_the_last_release_ends_a_rotated_token_after_the_upgrade` in `tests/unit/policy/scheduler/test_revocations.py`.

**Cost.** One more number in a revoked token's record. A revocation that a site of 0.7.0 has passed on also goes by the clocks, as it does in that site.

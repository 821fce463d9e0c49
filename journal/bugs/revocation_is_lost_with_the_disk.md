# A token that was revoked while the origin was away worked again after a restore

**Found by** an independent test of teams, by a model. Script: `revocation_is_lost_with_the_disk`.

**How it showed.** The revocation was acknowledged with the origin down. The only controller then lost its folder, and the restored catalog accepted the token.

**Cause.** `Recovery.secure` returned after 2 s or a failed upload, and every caller acknowledged.

**Fix.** It raises 503 with the cause `not_yet_lasting` [until the origin has the facts](../revocations-that-last.md). That covers `token --revoke`, `team`, `retire`, `purge`, `retain`, `forget`, `site join` and `site remove`. Each list is stored twice.

**Test.** `a_revocation_is_acknowledged_only_once_it_would_last` in `tests/simulation/test_fleet_stories.py`.

**Cost.** While the origin is away these calls take effect but answer 503.

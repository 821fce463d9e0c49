# Two upgraded sites of three cannot publish while the third, of 0.7.0, is down

**Found by** an independent test of the fixes to names and tokens, by a model. Script: `upgraded_majority_cannot_save`.

**How it showed.** `publish` failed with "most trusted sites must answer", although most did.

**Cause.** A site of 0.7.0 saves without a vote, so the others count no majority until all are upgraded. Neither the error nor the manual said so.

**Fix.** None; this is open. The error and the manual now give the reason. No safe majority exists: if the two saved alone and the origin were then set back, the third could return behind a cut and save other bytes. Only its own record of the name prevents that. Saving goes on once it is back or removed.

**Test.** None yet.

**Cost.** During the upgrade, saves and looks for unknown names get 503 while any trusted site is away.

# A stop's wait was wrong about a lost server in another site

**Found by.** A model that used the real programs under faults.

**How it showed.** `stop --version --wait` succeeded while the server ran, and `stop ID --wait` failed for ever after it had gone.

**Cause.** A start of `--anywhere` had no `may_still_run`, and no site was asked about a start that had ended.

**Fix.** A read of a lost start asks its site. Without an answer the server may still run. So may one whose record a restore has lost, while
any machine has not been heard since.

**Test.** The story `a_lost_server_elsewhere_may_still_run_until_its_site_says_otherwise`.

**Cost.** Such a read takes a round trip, or 1.5 s if the site is away. The wait fails for the lost starts of a removed site until it joins
again or they leave the history.

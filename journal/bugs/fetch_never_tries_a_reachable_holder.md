# A fetch never tried the one holder that it could reach

**Found by** a model that checked clients' records against the promises.

**How it showed.** Peers could not reach four of five holders, and the origin was down or had lost the file. Up to six of six starts failed with `origin_unavailable` or `origin_changed`. Release 0.5.0 does it too.

**Cause.** A route named its source and the same two holders for as long as the burst lasted. A source was replaced only once its receiver read from another, so a receiver with no source at all was never helped.

**Fix.** While the origin fails a receiver and one of its stripes has no source, its two holders change every 5 s. One that it reads from stays in its plan. The turn follows the clock, so a new attempt or a new leader does not begin with the same two.

**Tried and dropped.** Skipping the holders that reports call unreachable was considered. A report names only eight, and a holder can also fail by lacking the file.

**Test.** `tests/unit/policy/fanout/test_unreachable_holders.py`. With the fix, the script's twelve starts ran on their first attempt, within 15 s.

**Cost.** A stranded machine gets a new plan every 5 s. One reachable holder among many takes 2.5 s for each that is tried before it, so beyond about sixty a start can still fail first. Nothing changes while the origin works.

**Scripts.** `fetch_never_tries_a_reachable_holder`, with and without `--lost`.

# In a burst, one machine read a whole version from the origin although thirty others kept it

**Found by.** A model that timed the fixes.

**How it showed.** In the standard burst the origin sent 2.01 to 2.07 copies, and the 99th percentile was 1.18 to 1.52 times the floor.
Release 0.5.0 had 1.00, and 1.09 to 1.12. The extra bytes were just the size of the two versions that each machine must evict.

**Cause.** A fix's own: the rule that no copy goes unconfirmed. Only the eight holders of highest rank were asked to vouch. In a burst
they are evicting too, and so refuse the one machine that outranks them. It then read the origin over the link that it needed for the burst.

**Fix.** The controller goes on through all the holders, three at a time, within the same time limit.

**Tried and dropped.** Nothing.

**Test.** `tests/origin/test_many_holders.py`.

**Cost.** One question to each holder that refuses. [The cost of the fixes](../cost-of-correctness.md) has the burst's figures afterwards.

**Scripts.** None. `python bench/play.py standard-burst --seed 5101` showed it.

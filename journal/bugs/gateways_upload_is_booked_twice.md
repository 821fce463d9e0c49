# A gateway's upload was booked twice

**Found by** a model that ran three sites with one gateway each and narrow machine links.

**How it showed.** The sites took 1.7 to 2.0 floors.

**Cause.** A site's own trees used all of the gateway's slots, and the site then offered those to other sites too. Repairs and later tiers did the same to a gateway that had begun free.

**Fix.** A gateway is a leaf of its site's trees. If other sites are fed through it and it has lost its slots, the tiers are merged while they are still about level.

**Test.** `test_the_gateways_keep_a_whole_link_for_other_sites` in `tests/simulation/fanout/test_fanout.py`.

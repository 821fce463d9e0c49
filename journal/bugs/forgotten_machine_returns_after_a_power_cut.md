# A forgotten machine came back after a power cut and a restore from old folders

**Found by** a model that tested the earlier fix, by which running agents hand back their list. It was a known issue of 0.8.0.

**How it showed.** With the origin away and every agent restarted, the machine registered again, and its peers served it.

**Cause.** Agents kept the signed lists only in memory, and took the restored catalog's short list for the whole one. So did other sites.

**Fix.** Agents save the signed lists. While a restore awaits the origin, its list has a digest that says so. Such a list takes nothing from an agent, and lets no restarted agent begin to serve.
No gateway of any site admits that site's machines meanwhile. One list that cannot be verified no longer hides those after it.

**What remains.** If no machine that heard of the revocation is back either, nothing within reach knows of it. Refusing every machine until then would leave all running servers without routers.

**Test.** `tests/system/catalog/test_forgotten_machines.py`, and the story `a_forgotten_machine_stays_out_after_a_power_cut_too`.

**Cost.** One small synced file on each machine for each `forget`. Such a restore starts nothing new anyway, so only warming and other sites miss the peers.

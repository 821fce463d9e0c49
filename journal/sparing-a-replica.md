# One replica is kept free of adapters that may end servers

**Problem.** An adapter was trusted for good after 30 s. One that crashed on a later request left a deployment of three with no endpoint for 84% of 40 s. Weightline sees no requests, so it cannot tell an idle adapter from a sound one.

**Options.**

- A longer trial only moves the limit. Trials that grow with each crash would also leave most sound adapters unserved for hours when the base model is what crashes, since suspects wait for each other. This was not built.
- Blaming every adapter for every crash would put hundreds on trial for one killed process. This was not built either.
- Counting crashes, and keeping one serving replica free of suspects. It holds however long the adapter idles, and costs a sound adapter one replica for a while. This was chosen.

**What failed.** The first version told by a binding's serial whether it came before a crash. The spared replica's binding is old but loads late, so it cleared the adapter, and the fourth and fifth of six crashes took every replica. A binding now records the watch under which its hook was ordered. The second passed its unit tests, and lost 17 servers on a real cluster. An agent reports a server as down before it reports its end, and in between the attachment had moved on, so the end counted against nothing. A failing replica now keeps its bindings.

**What remains.** An adapter that is on every replica can end them all once before one is spared, and again once its watch has run out. Crashes of several servers that leave no replica count as two; at first they counted as one, which allowed a second outage. Nothing can prevent the first, short of never giving an adapter to every replica. Sparing for good was not built, since a fault of the hosts would then cost every sound adapter a replica until an operator came. The watch lasts 15 minutes, and four times as long after each crash, up to a day. A deployment of one has no replica to spare.

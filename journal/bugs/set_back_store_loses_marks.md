# A store that was set back let a purge take an absent site's version

**Found by** the model that wrote the marks of imports, for an origin with no mirror. A model that tested them found that a mirror was no help, since each mark goes to one store.

**How it showed.** A site marked a version and went away, and the store was put back to a copy from the same round. An unforced purge then deleted the version. In the other order the copy lacked a bar, and the absent site took up a retired version.

**Cause.** Only the store had seen a mark, and only a lost round showed that it was set back. A round lasts six hours.

**Fix.** Each site writes a pulse to each store every 15 s, and commits its key. If the last one is gone, it voids every site's round there. Sites tell each other their round, their pulses and their last 16 marks. The purger looks for the pulses of all present sites, so it does not depend on their having noticed. A site whose round was voided reads the others' lists of rulings.

| Option | Why not alone |
|---|---|
| Each site reports its marks to the others | It misses all that a site marks while it reaches only the origin, and a restart forgets the reports |
| Pulses | They miss a copy from the last seconds, as a replica of a disk is |
| Void the rounds after any gap in the pulses' times | It needs right clocks, and every outage of a store would block purges until each absent site is back |
| No use until a second store or site has the mark | It leaves no gap, but a site that reaches only the origin could start nothing new, which 0.8.0 could |

**What is left.** A mark is lost unnoticed only if no present site has committed a pulse since the copy, and the purger has not heard of the mark. Pulses are 15 s apart, or 30 s while another store hangs. No protocol can tell such a store from one in which nothing was marked. A lost bar can let its site start a retired version for up to two such intervals after the store is back.

**Why that cannot be closed.** Take two runs. In one, a site that reaches only the origin marks a version and uses it, and the origin is put back to the moment before. In the other, that site does nothing. The store and every present site are then the same in both, so a purger must act alike in both. A design must therefore give up the purge past an absent site, or have the mark witnessed before the version is used:

| Design | What it gives up |
|---|---|
| Use a version only once a majority of the sites has committed its mark | Every first start waits for 50 commits among 100 sites, and a site that reaches only the origin starts nothing new |
| Use it only once a present site has left a pulse after the mark | A first start waits up to 15 s, and for ever if no other site is up |
| Excuse a site only for versions saved after its last sign of life, and have it wait after a silence | `retain` purges the oldest tags, which are just those that it would keep |
| Void the rounds whenever the origin restarts | A bucket has no restart, and a virtual machine can be put back with its memory |
| Keep a purged version's files until the site is back | The purge frees nothing |

A lost bar is the same with the roles exchanged. Both have a strict expected failure in `tests/simulation/test_absences.py`.

**A site that goes back to 0.8.0** writes no marks, while its round still looks whole. That takes a restore, and a restore of either release writes its generation to the origin. So a round now records the catalog's generation, and the purger compares the two, at the cost of one listing for each absent site. Other sites' word would not do, since they remember its last summary, and may never have seen it again. The site's list of lasting facts would not either, since 0.8.0 rewrites that only if it has changed. This leaves a downgrade by old copies of all folders, which looks like a power cut, and a restore that has yet to reach the origin.

**Test.** The six stories with `set_back` in their names in `tests/support/simulation/absence_stories.py`. Each failed before, as did the one with `taken_back`.

**Cost.** After a store is set back, the sites that are away block everything until they are back.

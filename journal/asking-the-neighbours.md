# A purge asks the separate clusters

**Problem.** [Seals](roll-of-clusters.md) show a rollback only if somebody has seen the later seal. If the stores lose a cluster's newest
save and that cluster dies within seconds, the purger's whole view is the same as if the cluster had died without saving. So no reading of
the stores can be safe. Either the save must wait for a witness, or the purge must wait for the saver.

| Option | Why not |
|---|---|
| Seal the mirrors before a save is confirmed | It misses a cluster with no mirror, and a second folder that is rolled back with the first |
| A save waits for each neighbour's receipt | It cannot wait for ever, so it misses a neighbour that is down then. The receipt would also have to be in the neighbour's catalog, since any of its controllers may purge |
| The purger writes a pulse, and notices its loss | It misses a rollback between two pulses, and idle clusters would write all day |
| Separate clusters share no files | The rollback then takes the saver's own copy instead |
| **The purge leaves a question, and waits for the answer** | Chosen |

The neighbour's leader already looks at its folder every 5 s. It answers once its sealer has checked the records against a current catalog.
The daily sweep asks too, and so does the clearing of a mirror that is another cluster's origin.

A cluster that is gone for good must not stop `retain` for good. An open question stays, with its time, and the silent cluster keeps only
versions that were claimed before that. Where two clusters' clocks are compared, an hour is added. A forced purge dates the open questions
back to 0, so that an operator need not force every old version, which would overrule living clusters too. The cluster's notes and holds
still count, and it deletes the questions if it returns. A site that was removed while it was down counts as given up.

The first version asked every cluster with a seal, and the simulation of disasters failed: a spare leaves a seal, and can never answer once
it is a drill. So a cluster that has no version is not asked. Its first save instead waits until the others have had a look at its new seal.

**Costs.** A purge beside a separate cluster takes up to 5 s longer, and 8 s the first time that one is silent. A neighbour that is down
delays the deletion of older versions' files, though not the purge itself. A cluster's first save beside another takes 6 s longer. Starts are unchanged.

**What is left.** A cluster that has long been silent can return, save and die again, all within the span that a rollback takes. It then
looks as if it had never returned. Only never deleting anything beside a cluster that has once existed would cover that. A rollback during
the purge itself, after the answer, is not seen either, and nor is one that takes a cluster's very first save while the purger was down. Release 0.9.0 neither asks nor answers.

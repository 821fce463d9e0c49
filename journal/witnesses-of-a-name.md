# Who remembers a name that the catalog and the origin have both lost

**Problem.** In a lone cluster, such a name took other bytes while a server ran the first. Publishing the same bytes again is
the way to recover, so it must still be accepted.

| Option | Outcome |
|---|---|
| Refuse any name that a machine holds | It refuses the same bytes too |
| Put each name's hash among the lasting facts | Every save would rewrite each controller's list at the origin, where it is set back along with the claims |
| Put a hash of each copy into the inventories | They are committed at each change, for the sake of a rare case |
| Ask a holder to vouch, as before an eviction | Only a custodian vouches, and an unknown version has none |
| A note beside the controller's credentials | Chosen. It needs no machine, but is lost with that folder |
| A new question to the holders, once the catalog has lost writes | Chosen for when the note lacks the name. If none can answer, the save is refused |
| In a fleet, each site asks its witnesses as it votes | The claim is made by then, and would keep the right bytes out |
| The saver asks every trusted site that it reaches, before the claim | Chosen, at one more round trip for each save |
| The agent compares the copies under running servers | Chosen for a machine that reports only after the save. A deployment's replica there is replaced |

Only the chosen ones were built. If the controller's folder is lost too, and no machine that is heard has a copy, nothing
knows the name, and it can take other bytes.

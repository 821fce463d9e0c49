# A restart is a roll to a new edition

**Problem.** A restart was a mark on each start. An adoption or a restore lost it, a replica on a dead machine never got it,
and six places had to remember to treat a marked replica as old. The restart also stopped sound servers for new ones that
crashed, and their crashes were held against the weights.

| Option | Result |
|---|---|
| Keep the mark, and have agents keep it too | Not built. A machine that is cut off never hears of it |
| A new release, with the one before as the good one | Not built. A halt fills losses with the good release, and lets a retry displace it, but no server of the runtime as it was can be started again. `rollback` would also change its target |
| An edition in the spec, raised in all of the deployment's releases at once (chosen) | Old servers are of no wanted release, so the ordinary roll replaces them. A machine reports the edition with the spec, so it outlasts adoptions and restores |

The edition is shared as the priority is, so a `PUT` need not carry it, and the `etag` leaves it out. Each generation of the catalog
begins at its own number, so a restore repeats none. An agent of 0.9.0 drops the field, and a server that is adopted from one is
then replaced once more, which is the safe side.

## No way back

A roll that cannot go back needs another guard than a halt. After two crashes, a replica takes an old one's place only once it has
outlived them, by the measure that a halt's retry has. The first to do so ends the wait for all. Every roll and drain has this rule.
Beside a canary or in a halt it covers the good release's replicas too, but a halted release's own servers never wait for it,
unless they are from before a restart or an edit of the runtime.

A restart ends the release's probation, and no deployment goes back to the release before while its good one still serves under an
earlier runtime.

## Costs

- `scale --restart` is refused until every controller is upgraded. One that 0.9.0 has begun is finished.
- Two early crashes delay a roll or a drain by one and a half times the longer life, and by ten minutes at most.
- The servers that were stopped before the second crash are gone. Only `min_ready_s` can prevent that.
- The crashes of stand-ins are counted only in the leader's memory, so a new leader waits for two more.

# One step must not unseat every leader

## The problem

Standbys take the lead when commits pause for about a second. A step that took longer was never committed, so the next leader began the same step. Independent tests stopped
all writes in this way with 25,000 deployments, with a roll of 1,000 groups, and with one version of many parts.

## The options

| Option | Result |
|---|---|
| End a step by the clock | The decisions have no clock, so that simulations repeat exactly. Not tried |
| Give the standbys more patience | Every real failover would pay for it. Their patience already grows with recent terms, but those are forgotten after 8 s |
| Take the first so many deployments in the queue's order | Deployments that wait are due again at each sweep, so the last would never have a pass |
| Count the work, and give half to the queue's head and half to those due longest | Chosen. A pass counts as 20 replicas, and a step as 20,000 |
| Warn the standbys of a step that has already cost a term | Chosen as well, for the long steps that nobody has found yet |

## The warning

A controller times each step by the lesser of the clock and three times its processor time, so that a pause of the process does not count. If a step of 0.3 s or more was never committed,
it tells the standbys to wait three times as long, before each step in the first 30 s of its next term. So such a step lands once some controller leads for the second time.
A leader that hangs up is still replaced at once, but one that is paused during those 30 s is replaced later.

## Still unbounded

One deployment's pass is one piece, whatever its count. A record on which the scheduler fails outside a command is not yet set aside.

# Teams and named tokens

**Problem.** In a trial as an inference host, one team's token deleted another's deployment, nothing recorded it, and every training job held the admin token.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who owns a name? | Its prefix, if a team has that name | A field in each record would need a migration whenever a team is made, and a restore could undo it |
| Who owns a start? | Its deployment's team, or else `spec.team`, or else its version's. The spec already travels to other sites, to members and to agents | The version alone: teams share base models. A deployment's spec has no team, or making one would begin a roll |
| How do sites learn of tokens? | As facts that merge in any order, beside the rules of `retain`. A record is keyed by its hash, so `revoked` only ever turns on | Signed tokens would still need a list of revocations, and could not be listed. A key by name would let a new token overwrite a revocation |
| What outlasts a restore? | Teams and revocations | Valid tokens: the lists lie at the origin, so whoever can write there could add an admin |
| Who makes the secret? | The Python client, which sends the hash. For `curl`, the controller | Always the controller: a hedged call would make two secrets for one key |
| Where is the check? | `access.py` refuses unlisted calls, and checks arguments by their names. Lists take a viewer | Filtering finished pages: cursors hold names, and pages would come back empty |
| Other teams' names in reasons | One pass over the reply's sentences | About ten messages of the planner and the agents name a neighbour, and the next one would be forgotten |
| Publishing to the own origin | A pass, sealed and revoked as machines' tokens are | The origin's write token would let a training job delete all weights |
| Where are changes kept? | In the write's own commit, 10,000 of them, dropping from the commonest principal and action | One ring: an autoscaler would push a deletion out within hours, and a culprit could do so on purpose |

## A wrong guess

The first design trusted a controller's mirror for 3 s after a barrier, to spare each call one. That needed a further barrier before a version with an unknown prefix was
taken for nobody's. The simulation then showed a standby that lacked a new team (1 seed of 24), and reading the code for that cause found two more places that needed a barrier, both in
forwarding. It also showed revoked tokens that still worked (2 seeds of 5, once sites were restored while cut off). Now every call with a named token waits for one barrier, which callers share, and the special cases are gone.
With the same checks, 100 seeds pass.

A revocation at first ended only the tokens that its site knew. A site that was cut off, and restored to before a rotation, answered "Revoked", and the new token worked
everywhere after the heal. A revocation now records its time, and ends every token of that name that was made earlier, wherever it turns up.

## Figures

`python -m bench.teams`, with one controller, on four cores of a host whose load was 50 to 120. The two kinds of token take turns.

| Median | `tokens.toml` | A team's token |
|---|---|---|
| A start, trusting the mirror | 7.8 ms | 7.9 ms |
| A start, with the barrier | 7.7, 6.4 ms | 9.4, 7.8 ms |
| A list of 800 refused starts, each with a sentence to search | 27, 22 ms | 35, 28 ms |

Two floods of 1,000 connections, one with 200 tokens and one with a single token:

| The 200 tokens are of | Their calls served, over the single token's | A modest team's median start |
|---|---|---|
| No team | 1.96, 1.81, 1.76 | 537, 409, 346 ms |
| One team | 1.07, 1.05, 1.02 | 386, 344, 308 ms |

So shares are even, but a modest team still waits far longer than on an idle controller. It waits as long with a token of `tokens.toml`, so the barrier is not the cause.
The likely one is that each turn of the loop reads and answers hundreds of the flood's calls. That has not been profiled.

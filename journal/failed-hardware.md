# Dead drives and bad GPUs

## The problem

A model that ran a fleet through hardware faults found two gaps. A machine whose file system answered only `EIO` stayed
`ready`, kept its custody and was never named. And a GPU on which every server crashed was offered again and again: strikes
were kept for whole machines, and any success on one of its other GPUs wiped them. Where no other GPU was free, the whole
machine was set aside instead.

## Stores

| Option | Why not, or why |
|---|---|
| Count failed jobs | An idle machine has none, and one bad block fails many |
| A probe with its own state in the agent | It would repeat the state of a store that cannot be listed, which already drops its copies, keeps its servers and tries again every 5 s |
| **A probe that is part of the survey** | Chosen. A watcher runs it every 10 s, and on a failure merely asks for a survey |

The probe fails only if a write fails, and not for lack of room, and none of eight records can be read past the page cache.
It syncs only after some failure, since a sync every 10 s would wait behind a fetch's write-back. The verdict travels in the
inventory, which is committed already, so it needed no record and no timer in the leader.

## GPUs

Strikes are a field of the machine's record, and `Machine.closed_gpus` is a pure function of it. The planner applies that
in `free_gpus`, through which every choice of GPUs goes. The hard part was the evidence.

| Rule | What goes wrong |
|---|---|
| The machines' rule: the release runs elsewhere now | A runtime that is edited breaks every new server while the old ones vouch for it. This also set good machines aside, so their rule now lapses once three have failed since the release last came up |
| Three different models fail, and their runtime works elsewhere | Three models that are too large for one GPU look the same. Rejected on paper |
| The release comes up elsewhere afterwards | A model that crashes after 5 s vouches for itself, as does one that fails half of the time, or only on small GPUs |
| **The same, but lasting twice as long, on a machine of the same kind, and four more times for each other failing place** | Chosen |

That rule is slow where each model starts rarely: three strikes may wait long for their witnesses. So a GPU with three
unproven strikes is used last in the whole fleet, which costs nothing if it is good. The proof is committed with the
strike, because the witness may have stopped by the time of the third.

A model that wrote none of this then ran bad models against it, on twelve small and nearly full fleets each, beside two
good models. Three failures during one outage, followed by one success elsewhere, set a good GPU aside for a day. And a
deployment that filled the fleet at once never got a bad GPU named, since its other replicas were no later than the failure.
So servers that were launched together are now witnesses. A release's repeated failures count only if one follows the
first's proof, and if Fisher's exact test gives odds of 50 to 1, with each failure on a good GPU counted four times.

| Runs of 12 in which good hardware was set aside | GPUs, before | after | Machines, before | after |
|---|---|---|---|---|
| It fails at random in 30%, 50% and 80% of starts | 2, 2, 2 | 0, 0, 0 | 0, 1, 3 | 0, 0, 0 |
| The same, alone, filling and emptying the fleet | 0, 0, 0 | 0, 0, 0 | 5, 7, 8 | 2, 2, 0 |
| It dies after a random time | 3 | 0 | 0 | 0 |
| A second server on a machine fails | 5 | 1 | 4 | 0 |
| It fails during every other half minute | 5 | 1 | 1 | 1 |

The price is that a new release's first three failures on one GPU are believed sooner, if its other servers came up beside
them. In all, good GPUs were set aside in 5 of 288 runs, against 19 before, but three of the five were of kinds that had shown
none. Their history was just that of a bad GPU. No test of odds can end that.

## One model's word

So the judgement was split from its consequence: what only one model has shown may cost only that model. Each strike names its models, without tags and with
the further versions, and hardware closes for everybody only if no model had a part in all the strikes.

| For one model's strikes | Verdict |
|---|---|
| Nothing happens | A fleet of one model never has a bad GPU named |
| The GPU is named, and used last | Chosen for GPUs. It loses only where that GPU is the last free one |
| The GPU is closed to that model | Not built. Free GPUs are indexed once for all models, and reservations count on that |
| The machine is named, and used last | Tried. A roll no longer got past a broken machine that had the only free room, in one test and one seed of a simulation |
| The machine is closed to that model | Chosen for machines. It is one more mask in the planner's rule for usable machines |

The simulation's judge now has a bad model fail on exactly one GPU, and on exactly one machine, which no statistics could pass.

A machine's strikes stay in the leader's memory. They come within seconds, so a new leader soon has them again.

## What the simulation found

A deployment's priority rose and its count fell in one commit, so that a replica whose GPU another start awaited became a
standby. Nothing looked at that machine until the next sweep, and the start waited behind a standby for half a second. And
removals that had failed with a whole drive were not tried again for ten minutes after it was back, so it had no room.

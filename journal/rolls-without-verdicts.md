# Rolls without verdicts

**The problem.** Release 0.6.0 rolled a failing release back for good, so it had to be sure that the release was at fault and not the machines. The catalog sees the same history in both cases
([two_machines_kill_ready_servers](bugs/two_machines_kill_ready_servers.md)). Trials of the good release were added to take verdicts back, then rules for their length, and each round of fixes brought new cases.
Three stayed open: a false halt that could be final, a false rollback after one long life, and a roll that lost its freed GPU because a claim took a whole machine or nothing.

## Options

| Option | Outcome |
|---|---|
| More rules for trials | Not built. No rule can tell two equal histories apart |
| No fall-back: show `stalled` and wait for `rollback`, as Kubernetes does | Not built. A release that dies under traffic after its roll would be an outage until somebody woke up |
| Fall back at once, but keep retrying | Chosen. A wrong fall-back then costs time and nothing else, so it needs no proof |

A roll, a canary and a halt became one `Plan`: so many replicas of the new release, so many of the good one, and how long a new one must serve before it counts. A halt is a canary of one beside the count,
whose `min_ready` is half as long again as the failed servers lived. So `--canary` and `--min-ready` needed almost no code of their own.

## Measured

The scheduler with scripted agents, for 600 s each: 1, 2 or 4 replicas, three limits, servers that fail before they are ready or after 8 or 50 s, loads of 2 or 20 s, and spare machines.
"Short" is replica-seconds below the count.

| Case | Runs | | Ever halted | Finished | Failed servers | Short |
|---|---|---|---|---|---|---|
| Good release, 1 to 3 broken machines | 162 | 0.6.0 | 28 | 157 | 488 | 5,352 |
| | | Now | 17 | 162 | 246 | 3,554 |
| Bad release, `max_unavailable` 0 | 18 | 0.6.0 | 18 | | 58 | 329 |
| | | Now | 18 | | 189 | 326 |
| Bad release, `max_unavailable` 1 | 36 | 0.6.0 | 36 | | 149 | 1,805 |
| | | Retries may displace | 36 | | 282 | 2,423 |
| | | Only spare room | 36 | | 264 | 1,754 |
| | | Now | 36 | | 282 | 2,163 |

So a bad release costs more than it did: its retries fail, with traffic, about once a minute until somebody rolls back.
A good release on broken machines does better.

In a roll of 5,000 replicas on 800 machines, a step of the scheduler took 82 ms of CPU on average, against 78 ms; with no surge, both took 53 ms. Each is one run on a loaded host.

## Decisions, and what failed

- **When to halt.** Three failures, as before. But while an untried machine has room, they must be on three machines, and a release with something to fall back to never goes back to a machine where it failed once.
  That is what ends the false halts on two or three machines that kill ready servers. If the only room is on broken machines, it halts. That is new, and it is the price of having no trial.
- **Only a replacement's end completes a loop.** One seed in 2,000 halted a sound release on a hung worker, a broken machine and a crash, although the last replacement served.
- **A retry that stops a good replica.** The first version did that after five minutes, doubling, so that no halt was final on a full fleet or with `max_surge` 0. It cost 38% more replica-seconds in the first ten minutes alone,
  for a release that is most likely bad, and with one replica it was an outage. The second took only spare room, so a sound release stayed halted for good on a full fleet, where 0.6.0 would have acquitted it.
  Now a retry takes a place only after five minutes with no retry at all, doubling. The 18 runs with a surge are 611 replica-seconds short, and the 18 with none 1,552; only those ever give up a place.
  The ten minutes measured hold the first such retry, and the next ones come after 15 and 35.
- **When the good release fails on the same machines,** the two take turns, the halted one first, and a retry that comes up where nothing could start lifts the halt at once. The first version lifted it after any such failure,
  and the halt then came and went on a machine that killed every server after 100 s. It also waited five minutes if the mending fell into the good release's turn.
- **A group was stopped every 6 s for a retry that never began.** To avoid two machines, the roll counted on GPUs that it had just freed together with those of a further stop, but a stand-in took the first.
  Those no longer count, and a place that goes back unused now counts as a failed turn. `--long-halts` simulates this, and found a retry that stopped two groups just to change machines.
- **Retries framed sound machines.** After a long outage of something that the servers need, every machine had three failures of a release that now ran elsewhere, so a third of the fleet was set aside just as the halt cleared.
  A release that comes up where it had failed now takes its strikes back. And a fall-back that failed for 15 s on its only machine had that set aside for ten minutes, on the strength of a server that the roll had stopped long before. That no longer counts.
- **A `PUT` keeps the canary of the same release.** An autoscaler that reads a deployment and puts it back with another count knows nothing of the field, and would promote every canary at once.
- **After a halt clears,** the machines that had failed are `unsound`: tried last, and their failures excused. Otherwise the rest of the roll would halt on them again.
- **Claims count GPUs.** Whatever a replica frees is its deployment's until the next pass, which keeps what it has a use for. The old code claimed only where there was no other room, since a claim closed a machine,
  and that check was the bug. A machine is still closed while a roll frees disk room on it. Only `room.py` knows how room is booked.
- **A canary never dips below the good release's share.** The first version did, and a wide canary then stopped the same good replica for ever, because that restarted first and took the place under `max_surge`.
- **The count is not "met" by good replicas that the canary is about to replace.** The first version stopped a silent replica on that ground, and then the last serving one.
- **`min_ready_s` is None and not 0 by default.** The encoder leaves a default out only if it is the very same object, so a 0 would have changed each `etag` under a controller of 0.6.0, and that release refuses a body with an unknown field.
- **The record stays flat,** with `Desired` as its base class, because a leader of 0.6.0 must read and write it. That leader treats a halt as final for as long as it leads. It drops `lived_s`, and a retry then has to last ten minutes.
- **After a restore,** starting nothing until the deployment is set would leave losses unreplaced for as long as an operator takes. So replacements are started, but listed as `guessed`, and stopped in the commit that finds another release.
  Until then the backup's release may serve alone. A backup from the middle of a roll or a canary counts as stale too, and replaces nothing.
- **`retire` after a finished roll** still takes the release before, although a fall-back could use it for ten minutes. Pipelines do this straight after `--wait`, and the deployment can run without it.
- **A failed GPU** is only ranked last on its machine, for an hour, by the same judge that sets machines aside. Setting it aside would need a verdict again.

## Tests that changed

The simulations keep their seeds and workloads, and `--controls` adds canaries, `promote`, `rollback` and `min_ready_s`. Two of their checks had to change.

| Check | Was | Is |
|---|---|---|
| Blame, in `small_rolls.py` | A sound release never halts | It may, if it has failed on the broken machine and no untried machine has room. Every halt must then clear once nothing fails, wherever the fleet or `max_unavailable` leaves a retry room |
| Count | Exactly the count runs | The same, or during a halt: the good release has the count, beside at most one retry. |

Unit tests that expected a trial to acquit a release now expect that no good replica is lost, and that the roll finishes once the machines are mended. Those about a trial's own workings went with it.

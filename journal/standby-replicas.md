# Replicas that stand by

## The problem

With a warm copy, Weightline's share of a start is 0.02 s, and a compiled vLLM on a CPU then needs 45 to 54 s. No further
work on copies could shorten that. A replica that has started already can, with any engine. This entry is about the
deployment's own loop. How standbys give way, and how idle GPUs are shared out, are decisions of their own.

## Where a standby lives

| Option | Why or why not |
|---|---|
| A second deployment beside each | An activation would move a start between deployments, with two rolls and two halts to keep in step |
| A flag, with standbys among the deployment's replicas | About 25 places read that index: the census, quotas, halts, restores, endpoints. Each that forgot the flag would count a standby or offer it |
| **A flag, and an index of their own** | Forgetting means that a standby is left out, which is right nearly everywhere. Seven places opt in: deletion, namesakes, ranks, restarts, the machines' wishes, attachments and the count of work |

The existing judges of rolls read the same index, so they check unchanged that a standby counts for nothing.

## When one is activated

The rollout activates where it would have started a replica, for the new release and for stand-ins. So surge, canaries,
halts and quotas need no rule of their own. Two things go beyond that.

- **The pause after failures holds back no ready standby.** It exists to prevent a busy loop, and there are only so many
  standbys. With it, a second crash soon after the first would wait 2 s, and a third 4 s.
- **A replica that has left the endpoints gets a standby beside it at once,** within the surge and the quota. Waiting for
  its end takes up to 3 s for lingering workers, up to 15 s for a silent machine, and `unhealthy_timeout` for a hang.
  The first idea was to count it as absent. That would have launched a cold replica, and perhaps preempted for it, a
  moment before its own GPUs came free. Letting it be stopped as surplus would have ended it as `stopped`, so that no
  crash counted towards a halt. It now stays until it fails or recovers.

A replica's age begins again at its activation. Otherwise a release that crashes on its first request would be proven by
its time as a standby, and the old replicas would go at once.

In a roll, standbys keep the good release until the new one has served, since until then a loss is replaced by the good
one. At a count of 0 nothing can serve, so they take the new release at once. At first none was launched while a roll
lacked replicas. A test showed that this meant the whole roll, so each step paid a full start-up. Now later steps find a
standby that has a head start. A deployment that reloads does so with its standbys too, since a release every five
minutes would otherwise keep them starting for a fifth of the time.

## Lowering the count

A start never goes back from `stopping`, and clients rely on that. So a replica that is to stand by stays `running` with a
reason, and drains on the usual timer. It gets the flag only afterwards, because anything that has the flag may be
killed. A count that comes back during the drain now takes the replica back, where it used to need a new one.

## After a restore

A standby in the backup may be serving, and one that was made since has no record.

| Option | Why or why not |
|---|---|
| All serve | They would be listed with nobody asking, pass quotas and canaries, and raise the count, which a restore takes from what it finds |
| The backup's word | A replica with traffic would be killed with no drain |
| The agent's word alone | Routers hear of an activation from a controller, so the agent may have missed the last one |
| **The agent's word, and a drain** | Each change of role has a stamp, which the agent keeps with the server's notes. The later stamp wins. Whatever is then still a standby drains once more, from when its machine is heard |

That costs a drain period after each restore, in which the standbys' GPUs do not count as free. An agent of 0.8.0 drops
the limit from the settings that it keeps, so a restore during an upgrade may lose a change of it since the backup.

## Checks

`python -m tests.simulation --standbys` runs seven of the simulated worlds, the judged rolls and a story of restores, each
with standbys and a moving count. It found [hidden disk room](bugs/standby_hides_the_room_that_a_roll_frees.md), and that a
deployment could take the name of an attachment that a standby had for itself. A model that tested the first version found
that a ready standby never overtook a replica that was still starting, that activations could put all replicas in one
rack, and that the surge held back the standbys of a silent machine. Two seeds failed
with no standby involved, on what those worlds assume, and are left as they are:

- The world of deadlines gives an agent 1 s after a pause, but an agent that wakes past its deadline waits up to 10 s for
  orders.
- The world of attachments expects its deployment to find room, but starts that nobody stops can fill the fleet.

`python -m tests.support.faults.standbys run` found no violation in six runs of 20 s, one of 40 s, and one of 120 s with four
restores.

## Measurements

These are of `bench.servers.standbys`, on four cores of a host that was overloaded with other work. vLLM ran SmolLM2-135M, compiled, at `7f213188`. llama.cpp ran a tiny model of random weights, a
little earlier.

| Seconds | vLLM | llama.cpp |
|---|---|---|
| From the higher count to an endpoint, with a standby | 0.027, 0.013, 0.011 | 0.026, 0.032 |
| The same to the first token | 2.9, 1.1, 4.6 | 0.083, 0.097 |
| A further request to that server, alone | 3.0, 0.066, 2.0 | 0.005, 0.005 |
| To the first token with no standby | 50.7, 46.3, 38.9 | 0.19, 0.21 |
| From a server's SIGKILL until its standby is an endpoint | 0.29, 0.27, 0.27 | 0.036, 0.025 |
| That standby's first request | 2.0, 0.31, 0.28 | 0.066, 0.086 |

The target for the first token is 0.3 s and one request's own time. Weightline's share is under 0.04 s, and the rest is
the request. That varied from 0.07 to 4.6 s with the host's load, so these runs cannot say how much slower an engine's
first request is than its next. Nothing sends a standby a request ahead of time. vLLM's deaths take longer than
llama.cpp's by about the 0.2 s for which the agent [waits for lingering workers](bugs/dead_replica_is_listed_while_workers_linger.md).

On a quiet host, with distilgpt2 at `8c573a5f`, the first token came after 0.100 and 0.108 s, a further request took 0.04 s,
and a start with no standby 42 s. A dead server's standby was an endpoint after 0.31 s. The first of three runs gave no figure
within its limit of 150 s. The other two took 141 s, nearly all in the engines' start-ups.

The first version of the benchmark timed the start with no standby just after it had killed a server. So it counted the
pause after a failure, and made llama.cpp look 7 to 20 times slower to start than it is.

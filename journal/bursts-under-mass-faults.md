# Bursts under mass faults

On 2,000 real agents, a restart of all of them in a cold burst cost three floors and 8 to 9 copies from the origin, and a loss of power on 400 cost 2.46 floors.

## Who waits for whom

| Question | Chosen | Rejected |
|---|---|---|
| How do registrations and calls share the leader? | Two lines that take turns, each with its own limit | Callers first, since a flood of starts would then keep machines out. A line for each kind of command, since a team that floods would get one share for each kind |
| What does a start get while every machine is away? | It is queued with `machine_silent`, as far as the absent machines have free GPUs | Holding the call, which takes longer than the promised 10 s. A 503, which only moves the wait into the client |
| Does a half-fetched start leave a silent machine? | At once, unless over half of the fleet went within 5 s. It then waits for as long as it had fetched, and for as long as others keep returning | The threshold of a third that puts off deaths, since a cut of a third would then wait for nothing |

A closed connection would tell a restart from a cut more sharply. It was not used, because a machine that is shut down for good closes its connection too.

# Simulating faults with the real controller

## The problem
Races between a commit, a failover and an agent's report take milliseconds, and real processes hit them too seldom. A seeded simulation
can try thousands of orders a minute, but it is worth only as much of the real code as it runs.

## Options
1. **Drive the pure scheduler and agent from a hand-written model of the controller.** This was the plan. It would leave out the hub,
   the relay, leadership, keys and the agent's link, which is where messages race, and it would write their logic a second time.
2. **Run the real controller and link on an event loop with a fake clock.** Only sockets, etcd and the agent's disk are stand-ins.
   Each callback belongs to a process through its context, so pausing or killing a process is setting its callbacks aside.

The second was built, and the first was not. A seed is 30 s of faults and then convergence, with three controllers and five machines.
It costs about 0.7 s of one core, and repeats exactly whatever Python's hash seed is.

## What it found
- **A start came back from its end** (seeds 59, 209 and 237, of 240). An agent moved to a controller whose mirror lagged and reported a
  running start that the mirror did not have yet. The controller took it for a survivor of a restore and asked the leader to adopt it.
  The command was delayed until the start had ended. The test for an orphan was "the agent has seen these orders", and had to be "the
  agent has seen these orders and no newer ones". The first 400 or so runs missed it.
- **Copies of the same commands filled the leader's queue** (seed 10122, the one failure in seeds 10,000 to 19,999). While commits were stuck,
  controllers and clients kept sending their commands again, until a start was refused as `overloaded` at a load of a few requests a second.
  A copy now joins the call that is already waiting.
- **A fault of the simulation's own** (seeds 18, 20, 69 and 151): a timer that had been cancelled during a pause still ran afterwards.
  It now sets aside whole handles, so asyncio's own check applies.

Seeds 1,000 to 4,999 were clean. The long run had 167,684 faults, 547,583 launches and 59,580 terms of leadership. It was made
before the queue's fix; after it, that seed and the suite's 240 were run again.

Seeds 30,000 to 30,999 were later clean too, and so were 40,000 to 49,999 on 28939ef: 167,142 faults, 547,516 launches and 59,663 terms.

## What it did not check at first
An independent review found that it never read through the barrier, never raced two contents under one name, had no check on the
10 s promise or on starts that fail without cause, and ignored crashed background tasks. All five were added.

It still has no transfers, no etcd rejoin and no restore, its clocks are wrong by seconds and not days, and it checks that a pin was
granted, leaving "still held" to the fake agent's own assertions. The suite on real processes covers those; it found the faults with
wrong clocks that this one could not.

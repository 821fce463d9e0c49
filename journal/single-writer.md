# One writer, whole-state messages, and a key on every command

## The problem
Four things must never happen: a GPU booked twice, a start placed twice, a server launched without a committed placement, and a
server stopped without a record. Messages are lost, late and repeated, and the leader changes at any moment.

## Options, and why
These were settled by argument before the first line. Only the chosen ones were built, so the others have no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Who writes the catalog? | Only the leader, one transaction at a time, each comparing one fence key | Each controller writing its own agents' inventories. It spreads the encoding, but every controller decodes each record anyway, and it needs a second kind of guard. It also lets `placed` overtake the copy that it rests on |
| How is the leader known to live? | It moves the fence every 150 ms; standbys watch | An etcd lease: its shortest life is about two election timeouts and it is extended on every election. Heartbeats between controllers: they say nothing of whether the leader can commit |
| What do agents and controllers exchange? | Each side's whole state for that machine, with a position | Commands with acknowledgements, which need a retry queue for each agent that survives a change of controller |
| How does a lost start get stopped? | Its id stays on the machine's record until the agent reports it gone | Looking up ended starts: they expire, and a machine can be away for longer |
| What stops a second launch after a disk is rolled back? | `placed` names the agent process's incarnation, and only that process may launch | A durable launch record alone: an old disk has the pin and lacks the record. The price is that an agent crash in the few milliseconds between `placed` and launch fails that start |

Winning the fence also proves that the winner's mirror is whole, because nothing else writes. So a standby needs no reload on takeover:
it has fed every commit and report to its own scheduler all along.

## What was wrong at first
- **Only starts had keys.** The client sends a request to a second controller after a second. The first copy can sit in a paused
  controller and arrive minutes later, so "scale to 3" could undo a later "scale to 5". A deadline on forwarded commands does not help,
  because a paused process reads the request after it wakes. Now every command has a key that the catalog remembers.
- **Machines in doubt were to take no work.** With one of three controllers paused, a third of the fleet is in doubt for a second, and a
  full burst would be refused although there was room. A queued start can move for free, so such machines stay usable.
- **A refusal looked as if it needed no commit.** A deposed leader would then answer "unknown version" for a version that is saved.
  Every answer now waits for a transaction, even an empty one.
- **A new leader found the history's totals with a reverse scan.** etcd reads the whole range to sort it. The totals now have fixed keys.
- **The planner moved a start straight back** onto the machine where that release had just failed, since that machine was warm. A scripted
  test caught it. Moves now avoid the same machines as placements.

# Events that resume on any controller

## Problem
Waiting by polling adds half an interval to every wait, and a warm start takes about 40 ms in a local cluster. A stream has to survive its
controller, without a missed event and without showing a start going backwards.

## Ids
| Option | Why not |
|---|---|
| A counter in each controller | It means nothing to another one |
| The catalog revision | One transaction can change 5,000 starts, so a stream that breaks inside it repeats or loses the rest |
| **Generation, revision and the event's place among that revision's starts, sorted by id** | Chosen |

That needs the mirror to announce each revision by itself, however etcd batches its watch replies. A quiet stream is sent the current
revision as a bare `id`, so a listener's place does not expire while nothing happens. Those ticks are sent only when the revision has
moved, which the scheduler's steady commits guarantee. So silence is evidence: a cut-off controller cannot keep a listener by sending
keep-alives of its own.

## Holding them
A queue for each listener costs memory for each slow one. Here a listener is a position in one shared log, and is dropped when the log
passes it or a write blocks for 10 s. The first version encoded every event as it was committed. Now the first reader does, so a leader with
no listeners spends nothing on it.

A controller that has restarted has an empty log. On the first resume it replays the missing revisions from etcd into the front of the log,
where later listeners find them. If they are compacted, the answer is 410. An in-stream `gap` event was rejected: a listener that looks
only at `event: start` would ignore it and carry on with a wrong picture.

## Left out
Byte counts are not events. They differ between controllers, so they could have no ids, and they would outnumber state changes many times.
The CLI reads them twice a second, only on a terminal, while events end the wait.

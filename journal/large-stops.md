# Stopping tens of thousands of starts

## The problem

A stop of a version was one command. With 20,000 queued starts of no GPUs on four machines, deciding it took so long that a standby took the lead
and the commit was refused. Every retry did the same.

## Options

| Option | Verdict |
|---|---|
| The leader keeps a list of what is left to stop | The list is lost in a failover, while the key's record already says that the stop is done. Not built |
| The API lists the version's starts and stops them by id | A late copy of the call would list afresh, and stop starts that were made since. Not built |
| **The keyed command stops the newest slice, and the API stops the older ones by id** | The key's record keeps that slice, so every copy of the call has the same cut-off. Stops by id are safe to repeat |

The cut-off is a start's id, which begins with the leader's time. A late copy could therefore stop a newer start only if that clock was set back in between.
The leader slices only at catalog format 2, since an older controller would not come back for the rest.

## What each change gave

Four machines, three controllers, a busy shared host, one run each.

| Change | Starts | Result |
|---|---|---|
| Slices of 500 | 20,000 | 9 s. Creating the starts 5,000 at a time still deposed the leader |
| The planner's imagined fleet keeps a running count of busy GPUs. It had summed a machine's starts at every change | 100,000 | Created in 0.5 to 2.4 s a request; 36,000 were left after 60 s, with changes of leader |
| A sweep looks at 5,000 queued starts at most, and slices hold 2,000 | 100,000 | 21 s, with no change of leader |

We first blamed the size of the commit. Most of the time was in fact the quadratic count. What remains grows with the starts on one machine,
because its orders and reports are always whole.

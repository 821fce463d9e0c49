# Sources that are slow or cannot be reached

## The problem

A receiver left a source only for silence, so one that sent a byte a second held a fetch for minutes. Behind a firewall it was worse:
a silent peer was preferred to the origin, each retry blocked the stripe, and each timeout doubled the next. A 2 s copy was not done
after 60 s. These decisions were mixed with sockets and clocks in one class, where they could be tried only in real time.

## What is slow

Nobody states a link's rate, and in a tree most waiting is somebody else's fault. These options were reasoned through, and the chosen
ones are played on a made-up clock in `tests/unit/transfer/test_stripe_machine.py`.

| Question | Chosen | Not chosen |
|---|---|---|
| Slow against what? | A sixteenth of the stripe's share of the best rate seen. The planner handles smaller shortfalls with a view of the whole tree | A fixed rate is wrong at either 10 Mbit/s or 100 Gbit/s. A limit on the time left would move every machine of a healthy 800 GB burst |
| Over what span? | Seconds behind the required rate, with no credit for being ahead | A moving average is reset by one large chunk, and a deadline for each chunk cannot see the last one coming |
| Who moves? | Only the machine next to the slow one. A source that waits for its own source is excused unless it says that the fault is its own | If all who are fed slowly moved, a slow origin would draw the whole tree onto itself |
| With no rate ever seen? | If one peer sends every stripe and needs over a minute, one stripe tries elsewhere | Always trying would take slots from healthy trees |

My first version let a machine that found the origin slow twice call itself slow. Its children would then have tried the origin too,
just when it had least to give. Only verdicts on peers count now. The price is that a reader whose own link is slow, and which has no
stripe from a peer, is moved by the planner alone.

Connecting again to a slow source cures one bad flow, but throws away what is in flight. Doing it at every verdict would never finish
a chunk from an origin that is slow for everyone, so it is done once, and afterwards only below 8 kB/s.

## What cannot be reached

Making the origin win over silent peers was not enough. Either a retry of the peer interrupts the origin for a timeout, again and
again, or the machine stays on the origin after a passing partition. So retries moved out of the stripe's thread: a failed peer is
probed in the background, and the stripe changes over only once it has answered.

With a tenth of 30 machines lost halfway (`bench/fanout.py killed-halfway`, side by side on a busy machine), the survivors' p99 over the floor was:

| Loss | 0.3.0 | Now |
|---|---|---|
| Killed; three seeds | 1.14, 1.07, 1.05 | 1.15, 1.08, 1.04 |
| Frozen, with no planner for 6 s; two seeds | 1.49, 1.30 | 1.30, 1.08 |

An earlier version lost both, with 1.26 against 1.20 and 1.69 against 1.56. It let a replaced source finish its piece, and took the
keepalives of one that was only catching up for a piece on its way.

## The last flush

Three ways to show it were possible. A new phase would break clients of 0.3.0. Reporting it as `verifying` would send progress back
to zero. Counting a byte as done when it is on the disk needs neither, and gives a true time left on a slow disk. It lags what has
arrived by up to half a second. The planner still sees what has arrived, since that is what can be forwarded.

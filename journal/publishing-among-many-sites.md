# Publishing among many sites

**Problem.** Among sites that knew 70,000 names, publishes failed as soon as many ran at once. The lab published 2.3 small
versions a second among four sites, where the target is 50.

**How it was measured.** Real controllers and Weightline's own origin, with round trips of 80 ms, 70,000 names unless a row says
otherwise, and versions of one file of 100 kB. Everything shared four cores of a busy host, so the rates are those cores'.
Each figure is one run. Requests and keys were counted inside the origin.

## Causes

| Cause | Change | Gain by itself |
|---|---|---|
| A listing shows that a key is absent only by running on to a later one, and each fetched 1,000 keys | The own origin's first page after a key has 20, and the client stops there if it can | 2,631 keys for each publish became 47, and the origin's 61 ms of processor time 24 |
| Each site listed 1,000 keys every 5 s, to see whether it had an heir | It lists its own folder. A false listing only delays it by 5 s | Four idle sites and a removed one listed 1,002 keys a second, and now 2 |
| Each save rewrote its shelf of the register, and writers that race write again | The saves of one controller share a read and a write | 400 racing saves in a unit test wrote over 500 times, and now under 100 |
| A shelf of 4,400 entries was taken apart for each use | It is searched and extended in place | That was 10% of the controller's profile in a flood |
| The look for a name asked the claim and then the register | It asks both at once | A lone publish took 2.08 s, and now 1.83 |
| The client asked a second controller after 0.7 to 1.8 s, which a save among sites always takes | A publish waits 3 s | Not measured apart. In a flood with three controllers, each save was claimed 2.7 times before |
| The lab published four at a time, and each waited for about 22 round trips | It widens while calls stay prompt | 2.1 a second became 19 |

## Results

| Case | Before | After |
|---|---|---|
| Four sites, 128 at once at one site | 399 of 400 fail | None of 1,000 fails, at 15 a second |
| The same with 1,500 names | Not run | None of 1,000 fails, at 32 a second |
| 23 sites, 16 at once | None fails, and the origin takes 179 ms for each when they come singly | None fails, and it takes 28 ms for each |
| The lab's way, four sites of one controller, no names | About 2 a second | 19 a second, and none of 1,500 fails |
| The same with three controllers in each site | Not run | 8 a second, and none of 500 fails |

An earlier run had 62 of 64 publishes fail among 24 sites. That did not recur here on the old code, with a quieter host.

## What failed

- A fixed width of 64 or 128 in the lab. With three controllers in each site the four cores were full, calls passed their
  time limits, and their repeats made it worse: 6 a second, and over a quarter failed.
- Listing by prefix, which was the first plan. The storage library takes only whole folders as prefixes, and reads a
  gateway's page as an empty listing, so that could not show a name to be free. It cannot ask for fewer keys either, so a cloud's
  bucket still sends 1,000 for each look.

## What is left

The target of 50 was not shown. With no round trips, four sites reach about 60 a second. With them, the controller that is asked
takes 25 to 35 ms for each publish, spread thinly over 24 requests to the origin, seven calls to each other site and three commits.
Nearly half of those come from looking for the name twice, once before the upload and once before the save. Both looks guard
a name whose records are lost, so they stayed at first.

Nothing queues saves. If more come than the controllers' cores can do within 4 s, some get 503 and must be repeated. On four cores that
was 128 at once spread over four sites, or 64 over 23.

## A second attempt

No process was full at 28 a second. The lab had stopped widening, because waits for the register made a publish 1.5 times as slow as a lone one.

| Change | Gain by itself, on four busy cores |
|---|---|
| A save skips its look if the publisher's own look, at the same controller within 10 s, showed the name free | A lone publish takes 1.47 s instead of 1.83. The rate went only from 28 to between 29 and 31 |
| The lab widens three times as fast, and until calls take twice as long | 38 a second, and 46 on a calmer host beside 70,000 names |

The second look could go after all, since a rival can come after any look and only the claim and the vote keep it apart.

On 32 quiet but slower cores, 64 publishes at once among 24 sites with 70,000 names never failed in nine rounds. Their p99 was 8.0 to 9.4 s in each run's first round, and 4.6 to 7.6 s
later. So both targets, 50 a second and 5 s, are missed. The own origin is the suspect: it is one Python process, and spent 3 to 8 processor seconds on each round.
Racing writers of the register's 16 shelves probably cause much of that, which was not profiled.

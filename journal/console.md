# The web console

## The problem
It must stay smooth with 2,000 machines in a burst, and a browser left open must not cost a controller its heartbeats.

## Choices
- **One snapshot a second, not the event stream.** Events carry starts but not machines' progress, and a page that applies them needs
  a second mirror with its own rules for gaps. A snapshot is right by construction, and passes the same barrier as any other read.
  It is built in 1 ms slices. Machines are arrays with the field names sent once, and versions are cut to the busiest 100 on the server.
- **One canvas.** Fills glide between snapshots, so the map moves at the screen's rate though the data arrives once a second. With
  nothing moving, nothing is drawn.
- **No framework and no build step.** Twenty lines patch the side panels in place. Strings only become text nodes, and the page's policy
  (Trusted Types with no policy allowed) makes the browser refuse any string as markup.

Neither a page of elements nor an event-fed page was built, so these are reasons and not a comparison.

## Measured
`python -m bench.console_frames`: headless Chromium without a GPU, made-up snapshots with 15% of the machines fetching, one run of 8 s.

| Machines | Snapshot | Frames a second | Longest frame |
|---|---|---|---|
| 2,000 | 177 kB | 60 | 17 ms |
| 10,000 | 856 kB | 57 | 67 ms |

On a real local cluster of 240 machines at the end of a burst, one snapshot was 25 kB and took 23 ms, timed from the browser's driver.

## What looking at it changed
At 2,000 machines a square is 9 pixels, and a fetch that had just begun looked the same as an idle machine. A fetching square now has its
own background. 300 lines between racks were a haze, so above 150 they are drawn only for the machine under the pointer.

## Waits, starts and failures
Used as an operator on call would, the console could not say what the p99 wait was, which starts had failed or why one was slow.

- **Waits come from the index of starts.** Counters kept as starts change would be cheaper, but they begin empty after a restart and differ
  between controllers. The index already holds every start that the catalog keeps, so it gained seven small fields, and a scan gives exact
  quantiles that are the same on every controller. Counters were not built.
- **Results are shared, and reused for 20 times as long as they took**, up to 2 s for the fleet and 15 s for history. A fixed lifetime would
  make a small cluster's console lag for nothing. The work goes on when its caller times out, so a slow result still arrives.
- **A burst is the starts of a version whose waits overlap.** The earlier rule took in whatever ran from the two minutes before, so a new request
  opened at 95%. Bursts are worked out afresh from the index, so they survive a change of controller.
- **Failures count by when they ended.** The first version used the time of the request, as for waits. A machine that died with
  day-old servers would then have left "Failed, last hour" at 0.
- **The page reads from another controller, and does not move there.** Moving would need the token in a URL or a new sign-in in the middle of
  an incident. Controllers allow cross-origin reads from each other's addresses only.
- **Each controller probes the origin** with a HEAD every 5 s. Agents' reports show a dead origin only while a start needs it, which is too late.

`python -m bench.console_calls`: the real handlers over 10,000 made-up machines, 20,000 running and 250,000 ended starts, none failed. CPU time
in three runs on a crowded machine, without reads from etcd. The work is done in slices.

| Call | First (ms) | Asked again (ms) |
|---|---|---|
| Snapshot | 97, 151, 212 | 1 to 6 |
| Waits of an hour | 4, 8, 9 | 0.1 or less |
| Waits of a week | 936, 1,185, 1,047 | 0.1 |
| Newest starts | 1, 2, 3 | 0.1 |
| A search with no match | 651, 772, 1,112 | under 0.1 |
| Slowest of a week | 540, 598, 671 | 0.2 |

On that crowded machine `bench.console_frames` gave 54 frames a second with 2,000 machines, and 46 with 10,000, in one run.

The new fields are not free. Indexing 250,000 made-up starts took 1.26 s and 80 MB, against 0.93 s and 49 MB in 0.3.0 (one run each).

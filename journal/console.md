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

# An agent's processor time in a slow fetch

## The problem

In the standard burst 330 agents used 19.5 cores, which is 11 core-seconds a GB where a fast relay needs 1. Its shards of 32 MiB have chunks of 128 KiB, so a link of 6.25 MB/s brings 48 a second.
Runs were sized for 100 a second, and so each held one chunk. Every chunk woke Python in four threads, each time with cold caches.

## The roofline

The bytes cost about 1 core-second a GB with warm caches, which is 6 ms a second here. Each chunk needs four wake-ups: for its arrival, its announcement, and each of the two caps.
At about 20 µs they add 4 ms a second. So 10 ms a second is the least for these chunks.

## What each change gained

Four relays in a chain, in one process on tmpfs, on a busy host. Milliseconds a second for each, and in brackets the times that a thread was given a core.

| Thread | Before | After | The change |
|---|---|---|---|
| The stripes' Python | 15.7 (81) | 6.5 (24) | A slow stripe's run lasts 0.15 s, up to 1 MiB |
| Sending | 13.7 (119) | 9.5 (105) | The window holds four runs, so requests are longer and fewer |
| Write-back, with its turns on the event loop | 8.7 (77) | 6.3 (54) | It is told of work and does not poll. It waits for 1 MiB at a time, and not for 256 KiB |
| Receiving | 13.2 (118) | 12.7 (144) | None |
| In all | 56 | 38 | |

Files of over 128 MiB have always moved so on slow links, since their chunks take as long. Runs shorten as a stripe nears its end, because other stripes can help only with chunks that have not been asked for.
A new route now wakes the stripe, or it would have waited for the run. A fast link's runs are as they were.

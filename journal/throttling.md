# Sharing a store that refuses requests

## The problem

A model put release 0.8.0 before a mock of S3 that served 10 or 50 requests a second, and answered the rest with `503 SlowDown`.
A fetch of 300 MB made it send 6.7 copies. A version of 200 files could not be saved, and a start that had to evict one of 100 files never ran.

A node tried each request three times and never slowed down. One failure then ended its whole batch, which began again at full speed.

## The design

- **Every request is repeated by `Bucket`, and not by obstore,** whose own repeats hide refusals. One that is refused is sent again for as long as the store serves others, up to 20 times.
  If the store serves nothing for two seconds, it counts as away, and the node turns to its peers. A listing goes on after its last page, and a range after its last byte.
- **One limit for each store in each process.** There is none until four of the last 20 answers are refusals. It then falls to 0.7 of what was served, rises ever faster, and is gone after ten seconds.
  A store that serves nothing sets no limit, so an outage does not slow the work that follows it.
- **For a minute after that, a fetch asks for its longest ranges,** and no late request is sent twice. It otherwise sizes its ranges for 100 requests a second.

## What each part gains

Each figure is of one run on a loaded host, so the times are rough.

| | Copies | Refused | Fetch | Saving 200 files | Evicting 100 files |
|---|---|---|---|---|---|
| 0.8.0, two runs | 6.7 and 2.8 | 6,541 and 1,751 | 103 and 67 s | fails | never |
| Repeating each request | 1.0 | 265 | 10 s | works | 39 s |
| With the limit | 1.0 | 21 | 11 s | | |
| With long ranges too | 1.0 | 9 | 8 s | works | 35 s |

So the repeats cure the failures. The limit does not speed one node up, but sends the store a twelfth of the refused requests, which is what other users of the bucket feel.
The eviction takes what 1,750 requests take at 50 a second.

The model in `tests/unit/origin/test_request_limit.py` has senders that each want 500 requests a second. They used all of the allowance in every case.

| Nodes | Allowed a second | Refused for each one served |
|---|---|---|
| 1 | 10 | 0.12 |
| 1 | 300 | under 0.01 |
| 30 | 600 | 0.14 |
| 300 | 1,000 | 0.75 |

No node goes below two requests a second, so a very large fleet on a small allowance is still refused often.

With no throttle, `python -m bench.transfer.origin read --size 1GB --readers 1 --passes 3` took 1.27, 1.14 and 1.25 processor seconds a GB before, and 1.28, 1.25 and 1.20 after, in alternation.

## Not chosen

These were weighed, and not built.

- **A limit on requests in flight.** Stores count requests a second, and even one quick request at a time can be too many.
- **Cutting at the first refusal.** S3 refuses a request now and then, and each would slow a sound fetch.
- **Our own uploads in parts.** obstore has no call for one part, so it still repeats those itself, and only after a status of 408, 429 or 5xx or a broken connection.
  Any other passing error, such as `400 ThrottlingException` or an error under the status 200, sends that file again, up to five times.
  Doing better means writing the protocol for three providers, with their settings for encryption. A file of over about 70 GB, whose parts are larger, gets a limit on silence in proportion, and 280 s of repeats for each part.

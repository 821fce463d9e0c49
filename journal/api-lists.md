# Lists that cost only their output

## Problem
Live starts are in each controller's mirror. Up to 250,000 ended ones are only in etcd, keyed by id. `GET /v1/starts?version=V` has to cover
both, in pages, on any controller, without missing or doubling a start that ends meanwhile.

## Options
| Option | Cost of a filtered list | Other cost |
|---|---|---|
| Merge the mirror with a scan of etcd, filtering as it goes | The whole history. Reading and indexing it once took 8.8 s in pages of 500 | A start can move between the two reads, so both must be pinned to one revision |
| Secondary keys in etcd for version, state, machine and deployment | The output | Up to four more puts and deletes for each start, in the scheduler's transaction. Not built |
| **An index of ids in each controller, with records fetched by name** | The output: 2 to 3 ms for 100 items | Memory, and that one scan in the background after each load |

The index holds live and ended starts in one order, so a start that ends keeps its place and the race does not exist. The transaction that
takes a start out of the mirror also stores its last form, which never changes: whatever is not in the mirror can safely be read from etcd
later. A cursor is the last sort key, so it means the same on every controller.

The price: for some seconds after a controller loads a full history, lists that include ended starts wait. Live lists do not.
etcd counts the whole remaining range for each page, so the scan now takes pages of 4,000. It then took 6.0 s in a run where everything
else was two to three times slower than in the first; the two sizes were not compared under the same load.

Lists now wait only for the ids that could be in their answer. The scan reads the
newest 500 or so first, in windows of time that double, and then the rest from the oldest. After a load, the newest 100 came in 0.46 s
and the oldest 100 in 0.63 s; a filter with less than a page of matches still needs all of it, 3.7 s (shared, one run).

## Measured
`python bench/api_scale.py`, with `--machines 100` and the default 10,000 (500,000 copies, 20,000 versions, 40,000 live and 250,000 ended
starts). Real etcd, no agents or scheduler. Medians of five, in ms, on a shared 32-core machine.

| Call | 100 machines | 10,000 | Longest stall of the event loop at 10,000 |
|---|---|---|---|
| 100 starts | 2.3 | 2.9 | 2 |
| One version's starts (67; 100) | 2.1 | 2.6 | 2 |
| 100 machines | 1.3 | 1.4 | 1 |
| 100 copies | 1.2 | 1.5 | 1 |
| 5,000 copies | 5.7 | 5.5 | 3 |
| 100 versions | 1.7 | 1.9 | 2 |
| 5,000 ended starts | | 56 | 14 |
| `machines?state=dead`, with no match | 1.2 | 6.6 | 3 |
| `status` | 1.4 | 27 | 7 |
| `weightline status`, Python's start included | 109 | 143 | 5 |
| `weightline machines` | 93 | 191 | 4 |
| `weightline starts` (500; 40,100 rows) | 98 | 323 | 4 |

The whole controller process held 484 MB. `status`, `explain` and filters on machines do look at the whole fleet, because silence is not in the
catalog and so has no index. They work in slices of about 1 ms, and only one such slice runs in each turn of the loop however many callers
there are. `explain` stalled the loop for 18 ms until it was sliced too, and for 3 ms afterwards.

Formatting 40,100 rows took 175 ms of CPU a cell at a time, and takes 120 a column at a time (shared). The whole command then took 309 ms
at best, over its 300. Building views by position, and the columns without a tuple for each row, came later. Commands print plain columns, and import rich only to draw progress on a terminal.

## Indexing a history

Of the 2 s that a filtered list waited after a load, over half went on sorting each of 250,000 ids into three lists, most of which nobody reads before the
next load. Ids are now appended, and sorted when their list is first used: 1.20 s of CPU became 0.54 s (a busy machine). Reading the history from etcd and decoding it remain.
Keeping the indexes in etcd would remove those too, but would add keys to every commit that ends a start, and was not built.

# One reader of the stores' bytes, and one of their records

**Problem.** Thirteen finds had one cause: each reader had its own idea of the stores. Some asked only the origin, some stopped at
the first answer or error, and all blamed the origin for wrong bytes.

## Bytes

Machines check chunks in native code, after a range has been put together, perhaps from two stores. So the caller knows that a chunk is
wrong, but not who sent it.

| Option | Verdict |
|---|---|
| Check every chunk in the reader | Hashes everything twice, on the path of every cold start |
| Probe all stores after a wrong chunk, and shun the culprit (0.9.0) | The probe had a time limit, the next read was unchecked again, and wrong bytes bypassed the rule that all stores must agree |
| Check the whole file once one chunk was wrong | A paced fetch asks for parts of chunks, and would read each chunk many times |
| **Check only the doubted chunk, store by store** | Chosen. A sound read costs one test of an empty dict, and wrong bytes become an ordinary failure of one store |

The search for a doubted chunk outlasts its caller, since it shows no progress and a slow link would otherwise never finish it.

**Cost.** Each wrong chunk restarts its stripe once. The base of a delta that is read from a store, and the files of
`verify --signed-by`, are hashed with BLAKE3 once more. Neither was timed.

## Records

`origin/every_store.py` asks all stores at once, and gives each writer a task of its own. Backups, the lasting facts of restores,
revoked tokens, the index's vouchers and `verify` use it. The lists that purges and names read are still the origin's alone, since only the
origin decides those.

A store that takes no writes cannot mark its own rot, so the catalog keeps those copies' ids until it can. Rereading the file at each look
was the other option, and would repeat a read of many gigabytes every five minutes.

## Telling a lost history's backups

| Option | Verdict |
|---|---|
| A backup's revision is yet to come (0.9.0) | A busy catalog overtakes it within minutes |
| Compare with the revision at which the controller started | Needs right clocks, and a second restart forgets it |
| Begin a series with each leader | Keeps three backups for good at every change of leader |
| **The catalog enters each backup before any store gets it** | Chosen. The entry is lost with the writes, so an unlisted backup shows a rollback however late it is seen |

**Cost.** One commit an hour, and a new record from level 6. The backups of 0.9.0 are unlisted, so their last three stay for good after an upgrade.

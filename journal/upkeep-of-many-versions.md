# Filling, flagging and clearing many small versions

With 70,000 versions of 20 tiny files, 0.9.0 filled a mirror at one version a second, flagged an emptied origin at eight, and cleared one every 10 s. The target is twice the time of the requests that the work needs.

## What the work needs

| For one version at the own origin | Requests |
|---|---|
| Filling | 107: 20 reads; 43 writes of files, their entries, the hold and the claims; 40 marks of hashed copies; two looks in each store |
| Flagging | One look, and a commit |
| Clearing | One look, which reads such small files whole, and a commit |

## What changed

| Where the work went | Change |
|---|---|
| A listing for each file, and a page of 1,000 keys to prove each absence | The own origin lists up to 120 files in one call, whose answer no gateway's page can imitate. A store that is only being filled needs no proof, since a mistake there costs one more copy |
| A listing before each read, and two requests to hash each file | One call for a version's reads, and one look for all of its files that fit in a chunk |
| One version at a time | Eight small versions are copied at once, and sixteen examined. Large ones still go alone, which bounds the memory |
| Each flagged version had its claim and hold written again, and was then examined twice more | A survey first puts the catalog right about all versions. Their records, and the versions that share their files, come afterwards |
| A report of damage waited behind the whole list | Surveys have a queue of their own, in the audit and in the upkeep |
| Nothing noticed that files were back | [A sample of the flagged versions](bugs/versions_stay_damaged_long_after_the_origin_is_back.md) |

Three more were found while measuring:

- Every examination sorted the records of all versions that shared a damaged file, and that index had a dictionary for each file. It now has one entry a file. Keeping only the strictest record was tried and dropped: a stale one would have had its versions examined for ever.
- When files came back in the middle of a survey, clearing waited behind the sound versions. The flagged ones now go first.
- Each save unpacked the manifests of all flagged versions with a full record of damage. It now skips those that have none of its files.

## Results

`python -m bench.publishing.upkeep`, on a quiet machine of 32 cores, in turns with 0.9.0. There are two runs of each, since a third, at 70,000 versions, did not end in its time. Each case had four or six cores, and was cut off after 25 or 8 s.
The changes were not timed one by one.

| Versions a second | 0.9.0 | Now | The bare requests | Processor ms a version in the controller, the origin and the mirror |
|---|---|---|---|---|
| Filling and hashing, of 400 | 1.1, 1.0 | 7.6, 6.7 | 14.6, 13.3 | From 790, 220 and 980 to 140, 80 and 130 |
| Flagging, of 3,000 | 11.7, 11.7 | 275, 261 | 558, 473, without the commit | From 52 and 68 to 4.4 and 3.0 |

On four cores of a busy host, 1,000 versions were cleared at 52 a second, beside 69 for the bare looks. At these rates 70,000 would be filled in under 3 hours, flagged in 4 minutes and cleared in about 20.

What stands in the way of more is the own origin's cost for a request. `bench.transfer.origin_requests` writes 1,250 objects a second with one caller, and only 1,400 with 32, at twice the processor time each.
A write makes about 20 system calls, and each hands the interpreter lock to another thread. That has not changed since 0.9.0. The header parser is 7% of the lock's time, so replacing it would gain little.

The controller grew by 17 to 25 kB for each flagged version, which has 20 records of damage. An emptied origin with 70,000 such versions and no mirror would therefore add over 1 GB.

A file of more than a chunk is still read in full before its flag is cleared, so large versions clear at the speed of the origin's disk.
A bucket has no call for many files, so each look there is still a listing for each file.

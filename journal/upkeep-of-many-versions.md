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

A file of more than a chunk is still read in full before its flag is cleared, so large versions clear at the speed of the origin's disk.
A bucket has no call for many files, so each look there is still a listing for each file.

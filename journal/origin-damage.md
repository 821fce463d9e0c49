# Damage at the origin

## The problem

Release 0.3.0 trusted the origin for good. With one object deleted, `verify` was clean and the only copy of a saved
version was evicted. Its one flag, `origin_broken`, was set only by a failed start, belonged to one version although
files are shared, and was cleared by any publish of the same name, even one that uploaded nothing.

## Where the fact is kept

| Option | For | Against |
|---|---|---|
| A catalog record for each damaged file | One place | A lost bucket makes a record for every file; a restore forgets them; publishers must ask for them |
| A new kind of object at the origin | Outlasts a restore | An older purge leaves it behind, and an older publisher ignores it |
| Deleting the bad copy | Simplest | Its other chunks may be the last good ones, and one false reading destroys data |
| The mark that a purge already writes (chosen) | Publishers and controllers of 0.3.0 already avoid a marked copy and upload another | A purge also leaves marks on sound copies that it spared |

The last objection is met by treating a mark as doubt and not as a verdict: a marked copy is read, and the result is
remembered until its ETag changes. A file is sound if it has an unmarked copy of the right size, which only an upload
that hashed its bytes can make, or a marked copy that reads right. So a repair needs no read-back of what it uploaded.

The catalog keeps the flag, which the planner reads, and at most 20 files for the notice. A file that an agent reported
is on record before it is marked, and a save that shares it waits until it has been read.

## How often to look

Reading everything is out of reach: 400 versions of 70 GB are 28 TB. Sizes cost two requests a file, so the audit
checks those at four requests a second, and a scrub reads 1 MiB/s. These rates were chosen for their cost, not measured.
`verify` reads up to 20 GB and says what it left out.

## Eviction before anybody has looked

In 0.4.0 only damage that had been seen protected a copy, and the audit takes hours to come round.

| Option | |
|---|---|
| Ask the origin before every eviction | Two round trips on most cold starts, 300 times over in a burst, and no eviction at all while the origin is away |
| The leader protects last copies until it has looked | Room is needed at once and on the agent, which would refuse the start meanwhile |
| Ask when the catalog shows no other holder | Two machines can evict the last two copies together |
| **One named holder of each version asks, and the others evict freely** | It sometimes asks although other copies exist. The holder is chosen by a hash of the names, so a change of leader moves nothing |

Reading a whole version before evicting it would double the cost of a cold start. But an upload writes the bytes before their record and neither again,
so bytes that are newer than their record have been overwritten, or copied from another bucket. Only those are read. That needs no new field, so it covers what earlier releases stored.
Recording each object's ETag would be exact to less than a second, but covers only new uploads, and the own origin's ETags change when its folder is moved.

## What went wrong on the way

The first examiner took an unfit copy for a marked one. A small file that was cut short is unfit without a mark, so
once wrong bytes of the right size were put back it counted as sound. The test of every harm at two sizes found it.

A purge now deletes bytes that never got a record. Their age comes from the publisher's clock, which may be wrong,
so the purge marks them and looks again first, as it does for copies.

# Indexes at the origin

**Problem.** Purging 1 MB beside 32,000 versions took 42 processor seconds, since each purge listed every object. A site with a
few versions took 796 s to restore beside 70,000 names, since it read every claim twice.

## A purge

To delete a file, a purge must show that no other version has it. The catalogs answer for what they know. Holds answer for publishes
that are under way, for separate clusters and for sites that are gone, and claims for holds that are lost. Both are keyed by name.

| Option | Why not |
|---|---|
| Move only the search for abandoned uploads into a sweep | Five listings of names remain, which is 420,000 keys, and a small site reads 70,000 holds at its first purge. It is what a purge does while the index is incomplete |
| Keep holds of uncommitted versions apart, and trust the catalogs for the rest | It needs every catalog, and among 100 sites one is always away or removed |
| A daily snapshot of all hashes, and a folder of the holds since | Two structures to keep in step, and up to a day's holds to read |
| Put the uploader's name into a copy's id, and mark only files that are shared | It costs no write, but a version can come to rest on another's copy with no sign of it, as after a loss |
| Delete nothing until the sweep | `purge` is what frees a full origin, and what removes a secret |
| **An empty object for each file of each hold** | Chosen |

An entry only points to a hold, so the protocol is as it was: a publisher writes before it looks for marks, and a purge marks before
it looks for holds. A stale entry costs a look. An entry's key has its hold's id, so no key is used twice.

Release 0.8.0 writes no entries. So the index counts only if each cluster that has a list at the origin has said that its holds are
in it, which a cluster does once its catalog's format shows that no older controller can run. The marks lie inside the index's
folder, so a loss of the folder takes them too.

It costs one more write for each file in each store. It also costs some redundancy. A version that no answering catalog has, and that shares a
file with the purged one, used to be safe until its hold, its claim and its spare were all lost. Now the loss of its entry is enough,
until the next sweep writes that again. That has [since been mended](roll-of-clusters.md).

## The sweep

It is the old purge's search, run by one leader when the day changes. Since nobody asks for it any more, it is more careful: it counts spares as
claims, asks the other sites about each file, and stays away while any site knows of damage. It keeps no record, so a change of leader at midnight skips a day.

## A restore

A site already left a note beside each claim that it used. It now leaves a second under its own prefix, and its restore reads only those claims. A seal in the same
folder says that the earlier ones are there too. The seal's name covers the site's tenure and the clusters that it has taken over, so it lapses when either changes.
With no seal, the restore reads everything as before.

A lone cluster does not use the notes. The claims that it has to read are its own anyway, and it cannot import a version whose note is lost, as a site does.

Listing `versions/` alone would also have shown the notes, with no new object. That is still 140 pages, or 11 s at 80 ms.

## Results

Single runs on four cores of a busy host. The rows with sites are from `publishing.names --files 2`, with 70,000 names and round trips of 80 ms.

| Case | 0.8.0 | Now |
|---|---|---|
| A purge in a lone cluster with 32,000 versions and 1.2 million objects | 42 processor seconds | 0.25 s |
| The same while the index is still being written, as just after an upgrade | | 10.6 s, of which 5 are the controller's |
| A purge among four sites | | 3.2 s, which is 40 round trips, and the same with no names |
| A small site's restore among four; among 24 | 796 s | 5.4 s; 7.8 s |

In the first row the other versions had no entries, which a purge does not read anyway. No gain was measured for these, beyond the counts of keys in their tests:
the look for what shares a purged copy's files, the look for many files one by one, and the own origin's search of its folder in the background.

While a site is away, each controller's first purge still reads the claims of all versions that it has not imported. A lost claim shows in no other way.

# Backups that nobody has to take

## The problem

Nothing took a backup or said how old the last was, so the runbook for a lost catalog depended on a job that each operator had to write.
A backup has deployments' params, the hashes of tokens and guests' seals. A forged one could add an admin's token.

## Where they lie

| Option | Verdict |
|---|---|
| On the controllers' disks | They are lost in exactly the case that needs a backup |
| At the origin, under a prefix that agents may not read | Only Weightline's own origin could enforce that. A bucket's key is often shared with agents, and publishers can write |
| In a store of their own | It would be off until somebody set it up |
| At the origin, encrypted with a new key in each controller's folder | Existing clusters have no such key, nor have the copies of their folders |
| **At the origin, encrypted with a key derived from the node authority** | Chosen. Every controller's folder and the folder of `init` have it, and whoever has it owns the cluster already |

Each part of about 8 MiB is sealed with AES-GCM, together with its object's name, which has its place and says whether it is the last. So parts cannot be swapped, dropped or forged.
A new authority makes a backup due at once, since the earlier ones need the old key.

## Which ones stay

Keeping the newest 24 would let a catalog that was reopened empty replace every good backup within a day. So backups form series: one for each generation, and another whenever a catalog finds a backup of its generation with a later revision than its own.
A leader keeps 24 of its own series, cuts earlier series to three once it has those, and never touches a later one. An empty or recovering catalog takes none.
For the same reason there is no "restore the latest", and the restore itself is unchanged: a stored backup is first fetched to a file.

## The leader's loop

It is the code of `catalog backup`, which reads one revision in pages and yields between slices. Encryption runs in a thread, and one part is in memory at a time.
A part that the origin does not take within a minute ends the backup, because compaction waits for it.
A backup of 500,000 records and 243 MB took 2.7 processor seconds of the loop, in steps of at most 56 ms, with a stand-in for the origin.

## Not done

A guest cannot write to the origin, and a trusted site takes only small lists from it. A cluster whose every folder is lost cannot read its backups.

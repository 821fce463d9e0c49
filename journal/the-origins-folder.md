# Where the own origin keeps its objects

70,000 versions of 20 files are 5.8 million objects. They all lay in one folder, [which ext4 fills at 3 million](bugs/own_origin_fills_its_folder_on_ext4.md).
All their keys were in memory too, so the origin needed 21 s and 2.1 GB to start with 3 million.

## The design

Objects lie at the top of `objects/` until that has 20,000, or an index of 4 MiB. All later ones go into `objects/+more/`. There, the kinds that grow with the versions are sorted into bins by the start of
their keys: three digits of the hash, or a minute's worth of ids under `data/`. So a bin is a stretch of the order of keys, and the folders are their own index. A listing reads only the bins that it passes.

Both places are always read, and nothing is ever moved. So there is no migration to crash, a backup that goes file by file misses nothing, and one of any age can be put back. A write looks in both places under
the key's lock, which keeps it write-once. The names at the top stay in memory, joined into strings, at about a byte a character.

| Other option | Why not |
|---|---|
| Moving old objects into bins | A running backup could miss a file that moves, and the next would copy terabytes again. Until the move ended, the old index would still be needed |
| Bins from the first object on | Small origins would have thousands of folders, and could not go back to 0.9.0 |
| Bins by a hash of the whole key | A listing would need every key in memory, which is over 1 GB for two folders |
| An index in SQLite | It must agree with the folder after each crash and restore, or be built at each start |
| Four digits for a bin | 65,536 folders for each kind. They were wanted only because `os.listdir` is slow, see below |
| Bins only for the large kinds, with the rest at the top | In a folder that 0.9.0 has filled, backups and revocations would go on failing |

`os.listdir` gives up the interpreter lock for each name. Among 16 threads on a busy host, a bin of 680 names took 5.7 ms, against 0.3 ms alone. So `origin/kernel.py` reads a folder with one system call.

## Results

The names of large files' objects were made as hard links, on file systems with default settings, and a real origin was then started three times and written to. These are from a busy host, so the times are only leads.

| Folder | Objects | Start | Peak memory |
|---|---|---|---|
| In bins on ext4, with no name refused | 5.8 million | 0.6 to 0.8 s | 51 MB |
| In bins on XFS | 5.8 million | 0.5 to 0.6 s | 51 MB |
| All at the top on ext4, as 0.9.0 leaves them | 3.0 million | 17 to 21 s | 408 MB |
| The same under 0.9.0, in an earlier test | 3 million | 21 s | 2.1 GB |

So a large folder from 0.9.0 takes a fifth of the memory, but opens hardly any sooner. All its names must be read before a listing can be answered.

## What it costs

- A look-up in a full origin reads a bin of about 700 names.
- The first upload of a large file with a named token reads all bins of `files/`, to learn which bytes a record names. That takes 16 s at 70,000 versions, and used to be done at every start.
- After a crash in the middle of a write, the origin syncs its whole file system before it opens.
- Release 0.9.0 does not see the subfolders. To go back, stop the origin and move their files to the top.
- `+more` is itself a name at the top. A folder that is already refusing long names almost always has room for one so short. If not, deleting objects or `tune2fs -O large_dir` makes room.

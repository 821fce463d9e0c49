# A store without blobs

**Problem.** Format 1 kept each distinct file in `blobs/DIGEST`, and a copy was a folder of hard links to them. Five faults had that shape as their cause.

| Seen | Cause |
|---|---|
| `onnx.load` refused every copy | Every file had two links |
| Versions of 17,000 equal files broke the store: 36 of 66 starts of another, warm version failed | One blob reached ext4's 65,000 links, and any failed step dropped the whole ledger |
| A 1 MB model waited 26 s instead of 3 s behind a 60 MB one | They shared a 2 kB licence, and one fetch at a time wrote a blob |
| Starts failed beside an idle, large disk | The planner counted bytes, and the agent counted two blocks for each small file |
| A warm start took 5 times as long beside 60 versions of 5,000 files | Each event looked at every file of every copy |

## Where files live

| Option | Verdict |
|---|---|
| Keep blobs, and copy the files of ONNX versions | Stores those twice, and leaves the limit on links and the shared licence |
| Symbolic links, or an overlay | ONNX refuses them too |
| Reflinks | ext4 has none |
| No sharing | A release that changes only `config.json` would take its whole size again |
| Files in the copy's folder, linked only between copies and only above 64 KiB | Shipped |

The price is that a deleted file is gone: format 1 could link it again from its blob. A fetch that was abandoned also helps only its own version now.

Chunk lists stayed in `chunks/DIGEST`. One record for each copy would need no count of users, but a linked file's list would have to be
copied out of another copy's record, and the migration would have to write. Small files have no stored list, since it is the hash of one chunk.
That halves their blocks, inodes and syncs.

## One way back from every failure

A copy that fails, is damaged or is no longer wanted becomes a leftover: a staged folder of which only the size is known. Reserving that
version again takes the folder over, and the fetch hashes what is there. Repair, resumption, a retry after a full disk and the rebuilding
of a migrated ONNX copy are therefore one path. A file with several links is copied before it is written, so no fetch can reach a pinned
inode, whatever the ledger believes. The cost is that a repair hashes all of the copy's own files once more.

Only a failed removal drops the ledger, because its space was already promised. We considered counting the stuck bytes instead. On a
read-only disk that would have unlisted every copy in turn for one start, whereas a survey lists them again.

Random lives on the fake disk found two wrong guesses, both as a broken cap:

- We let the first of two resumed copies unshare a file while the second still held the old inode, which was no longer counted (5 seeds of 300).
  A leftover is now trimmed to its own files before anything is copied.
- We did not sync that trimming, and a loss of power brought the trimmed file back (1 seed of 500).

## Two fetches, one large file

| Option | Verdict |
|---|---|
| Wait for the other fetch | The fault above, for any tokenizer of a few megabytes |
| Fetch it twice | Two releases of one model that start together would download all the weights twice |
| Take each file as the other fetch finishes it | Stripes finish their files in any order, so the wait could still be nearly the whole fetch |
| The start with less than half as much left to do takes it over | Shipped. The other fetch restarts without the file, and hashes what it had |

## A full file system

`statvfs` gives the shortfall in blocks and in inodes, but says nothing of a quota. Evicting until the write succeeds would empty the
cache for a fault that eviction cannot mend. So the agent doubles what it frees, and stops once that covers the whole copy.

## Results

One run each, on ext4, on 32 cores with a load average of 20 to 70.

| Case | Before | After |
|---|---|---|
| Failed starts of a warm version beside four of 17,000 equal files | 36 of 66 | 0 of 64 |
| Failed cold starts of 300 files, with 1,024 descriptors | 8 of 8 | 0 of 8 |
| Wait of a small model that shares a licence, and of one that does not | 26 s, 3 s | 3.1 s, 3.2 s |
| Warm start beside 60 versions of 5,000 files, over alone | 5 | 1.1 |

Small files cost more than they did. A version whose 5,000 small files are all on the machine already takes about 3.3 s to copy and sync.

# Paying less for fresh pages

## The problem

Writing into new pages of a tmpfs cost as much as all the rest of a receiver's work. And a fetch waited for its victim to be freed: for all of it on a link with no cap, and for a second of the link otherwise.

## The costs

`python bench/stages.py FOLDER...` gives these, in core-seconds a GB, for writes of 2 MiB on one Zen 5 core of a busy virtual machine. Each is a single run, and free memory was touched just before it.

| Pages | Write | Read back | Free |
|---|---|---|---|
| tmpfs, new and small | 0.65 | 0.25 | 0.22 |
| tmpfs, small and written over, as when a victim's are reused | 0.26 | 0.25 | None |
| **tmpfs, new and huge** | 0.15 | 0.06 | 0.01 |
| ext4, new; with its blocks allocated; written over | 0.24; 0.20; 0.07 | 0.04 | 0.06 |
| XFS on a loop device, new; allocated; written over | 0.06; 0.07; 0.04 | 0.05 | 0.01 |

With four threads, allocating took ext4 from 0.23 to 0.26 down to 0.15 to 0.16.

## The options

| Option | Verdict |
|---|---|
| Rename a victim into the staged file and write over it | Not built. On a tmpfs it costs more than huge pages. On a disk a victim is the coldest copy, so its pages are rarely cached. It would also need proof that nobody has the file open, mapped or linked |
| Tell users to mount with `huge=` | It works, but the default would stay slow |
| Write through a mapping | A failed write would kill the agent with SIGBUS |
| **`MADV_COLLAPSE` on the hole ahead of the writes** | Shipped. It works whatever the mount says. Collapsing each 2 MiB alone cost 0.6 to 0.9 s a GB, though partly on cold memory, so it is done for up to 16 MiB at a time |
| **Free all but 64 MiB of a victim beside the fetch** | Shipped. It takes the last column off the wait, which by arithmetic is 2 s for 9 GB of small pages. Blocks are meanwhile allocated run by run |

## What went wrong

- **Huge pages can be the dear ones.** This virtual machine gives free blocks of 2 MiB back to its host after two seconds, and keeps smaller fragments. So after a pause huge pages cost 2.0 to 2.2 s a GB, and small ones 0.56 to 0.65.
  A cold start of three replicas took 37 core-seconds where 0.6.0 took 23. Each thread now times both kinds and takes the cheaper, which also covers memory that must be compacted. On such a machine the gain comes only while free memory is warm.
- **Collapsing pages that were there already** copied them, and took a relay from 1 to 2.5 s a GB. Only holes are collapsed now.
- **A mapping for each run** had the receiving threads wait for the process's address space in about a sixth of the samples. The file is now mapped once.

# A folder that took a hidden name showed until it was covered

**Found by** the developer of the [second fix for replaced secrets](hidden_file_shows_once_replaced.md), who left it as a known issue.

**How it showed.** A server read a secret in a hidden folder that had been swapped or made anew, under a hidden name that was first made after its launch, and in a secret's swapped parent.
It had only the moment until its keeper covered the new one.

**Cause.** Only a folder with a hidden file was vetted, through a mount of its own. [Such a mount around every hidden name broke renames](hiding_breaks_renames_beside_it.md).

**Fix, under root.** The keeper makes no mount for vetting any more. It marks the server's own copies of the mounts that lead to each hidden name, so no rename can fail, and renames into a secret's folder work again.
Each hidden path is [resolved anew for each opening](secret_that_becomes_a_link_is_readable.md).

With that alone, a polling server still read 38 to 76 times in 500 swaps that came 5 ms apart: a folder was moved aside between an opening and the answer to it. So a file that has been refused stays refused under any name.
The server then read nothing in 500 swaps of each of three kinds, against over 60,000 times before the fix. A first opening can still get through if the folder comes and is moved aside again before the keeper has run at all.

**Test.** `tests/agent/test_swapped_folders.py`, with a keeper that never covers anything again. Eleven of its cases failed before the fix.

**Cost.** Under root, most files that a server opens wait for its keeper. A look at a file, its opening and its closing took 210 to 240 µs against 6 µs, on a busy host, so 10,000 files cost a server's start about 2 s. A keeper that is paused holds them all up. Its copies, cache and scratch folder are mounts that are not marked.

**Still open without root.** Linux gives an ordinary user these means, and each fails:

| Means | Why not |
|---|---|
| fanotify | Permission events need `CAP_SYS_ADMIN` on the host, which a user namespace does not give |
| Freezing the parent | This was the fix that was undone. Servers could no longer rename in their home, or add to it. For a swapped parent it would take `/etc` and `/` |
| Landlock | It can only allow what is there, so a server could not read what it later writes beside `~/.aws` |
| Refusing the start | The manual's own `hide = ["~/.aws"]` lies in a writable folder, and every secret has a parent that can be swapped. So every start would be refused |
| Stopping each `open` with seccomp | It leaks, or breaks ordinary programs. See below |

The expected failure in `tests/agent/test_replaced_secrets.py` shows that case. Under root, a file system that is mounted on the way after the launch is not marked either.
Linux tells of a mount only once it is there, so no mark can come first, and keeping later mounts from the server would end automounts.

**The attempt with seccomp.** A prototype of 70 lines ran as an ordinary user, and stopped `open`, `openat` and `openat2` with a user notification. It made no covers, so the first column is the moment before one.
A server polled through 500 swaps that came 5 ms apart. Each figure is from one run on a busy host.

| | No filter | The keeper checks the path, and lets the call go on | The keeper opens the file, checks it, and hands it over |
|---|---|---|---|
| Secrets read, folder made anew | 473 | 246 | 0 |
| Secrets read, folder moved aside | 500 | 66 | 19, with no memory of refused files |
| An opening through io_uring | Reads it | Reads it | Reads it |
| An opening and its closing | 3 µs | 104 µs | 194 µs |
| Openings of a plain file that failed with EINTR, for 200 signals | 0 | 3 | 1 |
| A second filter with a listener | Works | EBUSY | EBUSY |
| A FIFO | Works | Works | Needs a thread for each opening |
| `/dev/stdin` and `<(command)` | Work | Work | Lead to the keeper's descriptors |
| A wrapper with mounts of its own | Works | Works | Gets the keeper's files |
| The server's umask | Holds | Holds | Is the keeper's |

The first way cannot be made sound, since the kernel resolves the path again after the answer. The second would need the kernel's whole path lookup in the keeper, and io_uring would have to be refused.
Even then, `WAIT_KILLABLE_RECV`, which the prototype used, shields a call only once the keeper has received it. So any handler without `SA_RESTART`, which is every handler that Python installs, makes openings fail now and then in libraries that never expect it.
A container runtime that has a listener already would leave the keeper none. A paused or dead keeper was not measured. Nothing was landed.

**Two suspicions that needed no change.**

- A folder with a hidden link to a file is frozen under root too. That is [deliberate](secret_behind_a_turned_link_is_readable.md): the link may be turned to a mount that is not marked, and an event does not say by which name a file was opened.
- Root has 128 fanotify groups by default. With that error injected, the server ran and got no replaced file, since its folders are then frozen as they are without root. The last test of `test_swapped_folders.py` shows it.
  Refusing such a start would stop a local cluster at 128 servers.

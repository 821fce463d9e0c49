# A hidden file showed once it was replaced

**Found by** a model that tested the agent. Script: `hidden_file_shows_once_replaced`.

**How it showed.** A running server read the runtimes file, the configuration and a key after each was saved by renaming.

**Cause.** Linux drops a mount whose file is replaced from another namespace.

**First fix.** The server's parent shares its mounts, and covers whatever takes a hidden name, on an inotify event or within a second. If it cannot, it kills the server. A small folder that the server
could not write to was also frozen as it was at the launch. In any other folder a server that polled could still win, which its developer admitted with an expected failure.

**Second fix.** `hiding.forestall` leaves no gap in any folder that has a hidden file, or a link to one. A root agent keeps the folder shared, and has each opening of a file there wait for the keeper's
answer (`vetting.py`, with fanotify). Without root the folder is frozen even if it is writable or large. One that cannot be frozen fails the start, and the message names the file.
A hidden file that is a mount would show its old content once its cover had gone, so that mount is vetted too, or in `/dev/shm` taken away.
Neither way rests on an event from the file system, so both should hold on NFS, which this machine's kernel lacks.

**What lost.** Freezing under root too would break every server that writes beside its runtimes file. Landlock can only allow, so later files in every ancestor, such as a new `/etc/resolv.conf`, would be unreadable.
An overlay on the folder needs a work folder beside it, and does not define what later changes beneath it show. Vetting whole file systems would also cover replaced folders, but puts the keeper before every file that a server opens.

**Test.** `tests/agent/test_replaced_secrets.py`, and in `tests/agent/test_hiding.py`, `test_what_takes_a_hidden_name_under_a_running_server_is_hidden_too`.

**Cost.** Up to two threads in each confined server's keeper. A frozen folder misses later entries, and takes a mount for each entry. Without root, servers can no longer add entries directly beside a hidden file.
Under root, opening a file there took 42 µs against 3 µs elsewhere, in one run in which a polling server saw none of 2,000 rotated keys. A paused keeper holds up its server's opening of files there. Renames into such a folder fail. A hidden folder that is replaced, or a name that is first made, mostly still shows until it is covered, since [treating their parents alike broke servers](hiding_breaks_renames_beside_it.md). So does a secret whose whole parent is replaced. [A third fix](swapped_folder_shows_until_covered.md) ended those three, and the failing renames, under root.

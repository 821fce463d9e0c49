# Holding a server's direct reads

**Problem.** A server may start on locked pages while the disk beneath them is read. A read past the page cache would meet the disk, and a runtime need not declare that it makes any. So every warm start waited for the disk.

| Option | Trouble |
|---|---|
| Wait unless the runtime says `direct_io = false` | The default stays slow |
| Fail such calls meanwhile | A loader would crash, or fall back for good, depending on timing |
| A lease or fanotify on the copy's files | Every open waits, and fanotify needs root. Neither sees `fcntl` |
| **A seccomp filter that notifies the keeper** | It cannot be removed, and it cannot read memory |

The keeper installs the filter on itself before it forks, so the listener needs no passing. The filter holds `open`, `openat`, `open_by_handle_at` and `fcntl` with `O_DIRECT`. It holds every `openat2` and `io_uring_setup`,
whose flags it cannot see. We added clones and `copy_file_range`, since a file that shares the copy's blocks has none of its pages.

The agent must know at the launch whether reads are held. So it tries the filter once, on a thread of its own, and a keeper that then fails to install it launches nothing. If the keeper dies, so does the server.
The release is a note in the keeper's record and a signal, which the next agent repeats.

| An `open` and `close` from Python, best of seven, on a busy machine | No filter | With it |
|---|---|---|
| Plain | 2.7 µs | 2.9 µs |
| With `O_DIRECT`, after the release | 2.6 µs | 59 µs |

Reads themselves never reach the keeper. Importing torch under the filter took 0.99 of the time by hand.

The cost is in false alarms. uvloop 0.24 makes an io_uring for each event loop, and `UV_USE_IO_URING=0` did not stop that, so such a server stands still until the read has passed. Node.js 20 was not held. The shipped runtime for vLLM therefore says `direct_io = false`.
That for llama.cpp does not, since it can load directly.

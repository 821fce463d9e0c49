# Compile once

A real vLLM with a 135M model spends most of its first start compiling, and did so again on every new machine. The aim was that a machine
which never ran the model starts in at most half that time, given a cache that somebody published.

## What was tried
`python -m bench.compile_cache` times request to first token with vLLM 0.32 on two cores of a busy host. Each start is on a new machine.

| What the published cache holds | Size | Empty cache | Published cache | Ratio |
|---|---|---|---|---|
| Only `HOME` is in `{cache_dir}`, as first shipped | | Not run: PyTorch's source puts its compiled code under `TMPDIR`, which vanishes | | |
| Also `TORCHINDUCTOR_CACHE_DIR`; hidden folders not published | 4 MB | 199 s | 113 s | 0.57 |
| Also `TMPDIR`, and hidden folders | 160 MB | 208, 211, 142 s | 73, 55, 59 s | 0.35, 0.26, 0.42 |

The host's load fell from about 80 to 15 during the last row, which flatters its first two ratios.

- For a CPU, PyTorch precompiles a C++ header before it looks for a compiled kernel, and keeps it under `TMPDIR` whatever `TORCHINDUCTOR_CACHE_DIR` says.
  With it in the cache, vLLM's warm-up took 22 s instead of 44 s. With an empty cache it took 132 to 139 s.
- `publish` leaves out hidden folders, and vLLM writes to `~/.cache`. On a CPU that lost only its notes on the model's class. By its defaults on a GPU, the compiled
  graphs go there too. The guide therefore publishes with `--include '*' --include '.*'`.

## Decision
The shipped runtime sets `TORCHINDUCTOR_CACHE_DIR`, and keeps `TMPDIR` in the scratch folder: temporary files would otherwise pile up in a cache that is
published. Only the settings for a CPU move `TMPDIR`, and they keep vLLM's sockets in the scratch folder. Turning precompiled headers off was not tried.
It should slow the start with an empty cache, and so improve the ratio for the wrong reason.

## What the tests with a real vLLM found
- When a tensor-parallel worker is killed, vLLM exits with status 0 and names the worker only in a log line before its traceback. The reason quoted
  "Executor failed" and the source line of a Python warning. It now quotes that log line, and drops a closing warning.
- With tensor parallelism the first request compiles too, even under `--enforce-eager`. So the guide says to send requests before publishing a cache.
- A fourth run failed at `publish`: a kernel's hashed name held `3of63`, and was taken for one of 63 parts. Such a count inside a hash is now ignored.

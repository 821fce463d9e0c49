# One server could leave code that later servers ran

**Found by** an independent test of the admitted faults, by a model.

**How it showed.** One team's server put a module in `~/.cache/huggingface`, and another team's server imported it. The runtime named no such path.

**Cause.** Every server saw the caches in the agent's `HOME`, and all that a server saw was as writable as on the machine. That included `/usr` for root, and its own virtual environment.

**Fix.** The system, the search paths and installations are mounted read-only. Each cache in `HOME` is an overlay whose changes go to the server's scratch memory. Read-only caches would have broken the libraries that lock or compile there, and leaving them out would have hidden models that were fetched ahead. What the runtime names or exposes stays shared, since that is the operator's choice. So does the folder of a lone script, which may write beside itself.

**Test.** `tests/contract/agent/test_lasting_changes.py`.

**Cost.** What a server downloads or compiles into those caches no longer lasts, and counts towards `scratch_bytes`, unless the runtime exposes the cache or uses `{cache_dir}`. A launch makes one more call for each read-only mount.

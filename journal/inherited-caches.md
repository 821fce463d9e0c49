# Compile caches that outlive a release

## Problem

`{cache_dir}` belonged to one version. A compiled model of 0.33 GB took 57 s to its first token as a new release of the same shape, and 13 to 14 s with a filled cache.
By hand, the new release hit the old one's cache, so the engine's own keys were not the obstacle.

## Options

Only the last was built. The others fail on paper.

| Option | Why not |
|---|---|
| One folder for all tags of a name | What a bad release writes stays for the one that it is rolled back to. That was [a bug once](bugs/bad_cache_outlives_rollback.md) |
| The agent copies its most recently used folder | A machine that only ever ran the bad release would give its cache to the good one, and the next release would get it everywhere |
| Only the deployment's last good release | Plain starts get nothing. And after forty reloads, a machine has only the folder of the release that its server was launched with |
| Hard links or an overlay in place of a copy | An engine that writes a file in place would change the ancestor's. An overlay's lower folder must not change, and its server still runs |
| **A copy of an earlier release's folder, which the scheduler names** | |

## Choice

The scheduler knows when versions were published and what a deployment has gone back from, and the agent does not. So `Start.cache_from` records the ancestor at each attempt, which is early enough for a prestart.
A cache passes only forwards in time. If a server fails before it is ready on a copy, the agent deletes that and makes no other until it restarts.

`inherit_cache` is off by default, because nothing outside the engine can tell whether an entry holds weights. A cache that did would serve the old model under the new name.
vLLM's key has the model's path, so only a runtime that gives every release the same path gains; `python -m bench.running_servers vllm` times that.

## Left open

A plain start has no history, so it can inherit from a tag that some deployment has rolled back. It then pays one failed start on that machine, if the cache is bad.

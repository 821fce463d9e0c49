# Suspected faults

Independent tests, each by a model, read these in the code after 0.9.0. None has been reproduced, so none is known to be a bug. Delete a line once it has been shown or ruled out. Those that could lose data come first in each group.

## Consents and stores

- If no majority of sites is present at a purge's last consent, `SharedFiles.uses_of` spares every file, and the purge still counts as cleared.
- A repeated `purge` beside an absent site opens a new proposal for a version that is purged, and so a false notice.
- The origin opens a folder as soon as `objects/` exists, even while it is being copied back from a backup.
- A forgotten machine may read a new mirror or a refilled origin until revocations are next compared.

## Controllers

- `ReplicaDisk.begin_a_loss` is never undone, so a founder that was interrupted and then rejoined may later begin a generation with no loss.
- A restore on old folders ended the agent of a machine that had enrolled again since, with `name_in_use`. This one was seen once.
- `Recovery._findings_in` misses a repair that was made while a controller was down.
- After a restore, a server that was reloaded to a version newer than the backup may be stopped with no request.
- `accept-loss` and `restore` turn a drain that `leave` announced into a lasting cordon. Removing or forgetting a machine drops its cordons of single GPUs.
- An uncordon is acknowledged before the origin has it, and a failed `lasting.remember` waits for the next change.
- A TLS proxy that hangs is never replaced.
- The folder that `catalog replace` makes is not synced, and it drops a `wan_bytes_per_s` that was set after `init`.
- Repeating `trust` after `sign` lets `drop` pass while nodes have certificates of the old authority.

## Machines

- A keeper of 0.9.0 gives up its private copy with no read of the disk, if the agent is upgraded during a write-back.
- An output path that does not exist makes its folder writable, even if `PYTHONPATH` lists that folder.
- A card that `nvidia-smi` no longer lists gives a server no GPU, and no reason.
- A copy that was withdrawn after a crash during its write-back was not fetched again within 30 s. This one was seen once.

## Clients and connectors

- `apply --prune` deletes a team's serving deployments after a refusal by its quota, even if the write is then refused again.
- A refused `DELETE /v1/retention/NAME`, or a refused `PUT` of a deployment's cache, leaves its idempotency key free. These were seen.
- A tracker in a large fleet may keep a start's doubt for good, since the end of that doubt is no event.
- The bridge's saved list does not say which replicas were held back. One replica whose metrics never answer keeps a deployment from scaling down.
- A Node whose agent is withdrawn on purpose is tainted against all Pods until it is forgotten.
- Two versions from one commit of the hub share a snapshot in a hub cache.
- A stream takes any reply with the status 200, so a proxy's page makes it reconnect with no pause.
- `publish --check` says nothing if the command replaces a file in `{model_dir}`.

# Sharing a compile cache without a roll

A model that tried 0.8.0 as a new user needed three steps to share a cache, one of them on the machine itself. The last,
`--with cache=`, changes the release, and so restarts the very replicas that have just compiled.

## Where the cache is named

The options were compared by reading the code. Only the last was built.

| Option | Why not |
|---|---|
| Add `with cache` to new replicas, and ignore it when releases are compared | Deployments compare specs with `==` in dozens of places, and a record cannot leave a field out of that. A cache that is retired or lost would also block starts, and `with cache` turns prestart off |
| Rewrite the running replicas' specs, as a change of priority does | Their agents have not pinned the cache, and report the old spec. A restore would take that for another release |
| Add it to the orders alone | The planner would neither count its room nor build its trees |
| A field of the deployment, and a read from the origin as the folder is made | Chosen |

A cache can be recomputed, so nothing should depend on it. The chosen design touches neither releases, pins nor the
planner, and every failure ends in a server that compiles. It uses the download of `pull`. The orders carry only the
version's digest, since a manifest of thousands of kernels would be repeated in each of them.

The cost is that machines do not feed each other: 100 new machines read a 200 MB cache from the origin 100 times. A guest
site that cannot read the origin gets none. `--with cache=` remains for those cases. The read also begins only once the
weights are pinned, unless the runtime prestarts.

## Getting it off the machine

Agents may not write to the origin, so the client reads the files through a controller and publishes them. An archive
made by the agent would need a temporary file, a lifetime for that, and a call that outlasts a question's timeout.
Instead the client lists the files with the folder's seal, reads 2 MiB at a time, and lists again. The same seal
shows that nothing was written in between, and the agent keeps no state.

The version has the plain files and not an archive, so that `--with cache=` takes it too. That loses modes and times.

# Controllers in Pods

## The problem

A user of the chart had to set up three or five machines by hand first, which is most of what a Kubernetes user wants to be spared.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who makes the keys | `weightline init`, on the user's machine, as for any cluster | A Job in the chart. It would need to write Secrets, and the etcd authority's key would have nowhere offline to go |
| Where a controller's files come from | The Secret, laid over the volume at every start | Copying once. A volume that was lost would then bring back tokens that had been rotated on the others |
| The right to found an empty catalog | Each controller creates a ConfigMap, and has the right only if that was new | The marker in the Secret, with which two lost volumes of three would pass for a new cluster. `Release.IsInstall`, which is always true where charts are rendered by `helm template`. A step that the user must remember |
| When a Pod is ready | `/readyz`, which says that it votes | An open port. A restarted replica has no vote until it has copied the catalog, so an update would take down a majority. A command as the probe, which costs a Python start every two seconds |

The test runs three controllers on the real kubelet, with CoreDNS and local volumes: a rolling restart with new tokens, one lost volume, and two.

## The container file

It was first built with buildah, in a chroot, on a minimal Debian 13 from mmdebstrap. It needed no mending, and now has etcd too. The real kubelet's tests pass from that image with nothing borrowed from the host.

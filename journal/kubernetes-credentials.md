# Credentials on Kubernetes

## The problem

The gate controller held the admin token, although it needs seven calls. Every node held a join token that the guide made for a year. That token enrols any free name from anywhere,
so forgetting a node revoked nothing that its host could not get back, and on the day that it expired, new nodes would stop joining.

## The gate controller

| Option | Verdict |
|---|---|
| A rank between `start` and `admin` | It would include `read`, and so servers' logs, and `start` |
| A token derived from the admin token | It needs no upgrade step, but could be withdrawn only with the admin token |
| **A `gate` role that opens only its own calls** | Built. `declare-dead` and `forget` became one call, which refuses a machine that answers or is not a Kubernetes node |

## Nodes

| Option | Verdict |
|---|---|
| The gate controller keeps a short join token fresh in the Secret | Any node could still enrol any name, and the gate would need to write Secrets |
| The controllers check the node's service account token | They would need a route to the API server and its credentials, also when they run outside |
| The key's digest as the CSI node id, which the kubelet publishes | It needs no new right, but the id cannot change while the driver is registered |
| **A CertificateSigningRequest, approved by the gate controller** | Built. From 1.30 on, the API server notes on it the node of the Pod that sent it. It is also how kubelets join |

The request carries only the key. The certificate comes from the controllers, by the call that renews one, so no second signing path exists.
The price is that the gate token can enrol a key, and so read weights. It is in two Pods where the join token was on every node, and such a key can register only as a Kubernetes node, so it is never given a server's parameters.
At first the gate controller sent the credential's id, which every certificate shows. Its token could then enrol any machine's id under a free name and forget that name, which revoked the machine. Now it passes the request on, and the controller works the id out.
A node that has lost its key now needs no operator, because the gate controller knows that the new request comes from the same Node.

## Two limits that were faults

| The limit said | Why it was a fault | Now |
|---|---|---|
| After a restore, `allowedVersions` is the backup's until the gate controller compares them | With both gate controllers down, a namespace could mount what had been withdrawn, for any length of time | The record names the catalog's generation, and counts only in that one |
| A Pod whose pin file was not written runs on with no start, and damage does not get it evicted | One full disk and one restart left a container free to reload damaged bytes | The write is tried again, and the driver offers the Pod for adoption from memory |

For the second, the kubelet's `requiresRepublish` would survive the driver's restart too. It was not used, because every running Pod would then show a failed mount whenever the driver is down.

Rewriting pin files at the agent's start brought out an older fault. The store's survey walked `pins/`, failed if a file vanished under it, and a failed survey made every mounted copy look damaged,
so the gate controller evicted the node's Pods. The test of restarts on a real kubelet lost its Pod once, on an overloaded host. Its log was not kept, so that cause is inferred; a test of the survey alone fails without the fix.

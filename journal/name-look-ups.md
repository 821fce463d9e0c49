# Slow name servers

## The problem

With the first of two name servers down, every look-up takes the resolver's 5 s. Each layer counted that time against a limit that was meant for
connecting: 5 s for an agent and for the origin's client, and about 1.5 s for etcd. So nothing connected, although every look-up succeeded.
A node that was known by name also listened on IPv4 alone, so a name with only an IPv6 address led nowhere.

## Options

| Option | Verdict |
|---|---|
| Longer limits for connecting | A dead controller would cost that long too. Used only for the origin, whose client we cannot reach into |
| `RES_OPTIONS=timeout:1` | It breaks a name server that is merely slow, and a static etcd ignores it. Not built |
| **Look up apart from connecting, share the look-up, and keep the last answer** | `net/lookup.py`. Only a process's first look-up of a name waits |
| For etcd, a local proxy that does the look-up | Python in the path of every commit, and etcd also resolves names to check its membership. Not built |
| For etcd, numeric peer addresses | The certificates name the hosts, and the key that could issue others is offline. Not built |
| **For etcd, a hosts file of its own** | `etcd/supervisor/hosts.py` keeps it up to date, and a mount namespace puts it at `/etc/hosts`. Without namespaces etcd runs as before |

We first mended only agents and clients. A trial with the same fault on the controllers then showed that the catalog did not reopen in 70 s.
etcd always gets the file, not just when look-ups are slow, because a running leader must be able to dial a member that joins later.

## Measured

Private network namespaces, three controllers, one run each.

| With the first name server down | Before | After |
|---|---|---|
| A restarted agent connects | Not in 45 s | Yes |
| A new machine enrols and is ready | | 5.7 s |
| A command | | 5.3 s |
| A cold start | Not in 50 s | 17.6 s |
| The catalog reopens after a restart of all controllers | Not in 70 s | 7.7 s |

# Who may do what, and how a machine proves it

## The problem
Weights are customers' property, and an agent's reports decide where servers start. So every node needs an identity. But 2,000
machines are installed by a script, often hundreds at once, and nobody will carry a certificate to each. Model servers run
other people's code under the agent's own user.

## Getting a first certificate
| Option | Why not, or why |
|---|---|
| One shared secret for all agents | Any machine can speak for any other, and one leak means touching every machine |
| `init` makes each machine's key | Keys travel, and adding a machine needs the authority's key at hand. Local clusters do this, where neither matters |
| Join token, trusting the first controller that answers | Whoever answers gets the token |
| **Join token that carries the authority's fingerprint** | One string to hand out. The machine fetches the authority, checks it against the pin, and only then says the secret |

The token is read from a file, never from an argument or the environment. At first the guide put that file in `/etc`, where any
model server could have read it and enrolled a machine of its own. It now goes into the agent's folder and is deleted once used.

## The credential is derived from the name and the key
The catalog maps each machine name to one credential. The first draft drew it at random on the controller. Then a lost reply
leaves the name taken by a certificate that nobody holds, and renewal needs a protocol of its own. With the credential a hash of
the public key, and the key synced to disk before the first request:
- asking twice is harmless;
- a renewal is the same signing request without a token, since signing it proves the key;
- an expired certificate is no obstacle, so a machine that was off for a year comes back by itself;
- revoking the credential covers every certificate that the key ever got.

The name went into the hash later. A machine that failed halfway through joining as `a` and then joined as `b` had one credential
under both names, so forgetting `a` would have made peers refuse `b`.

The price is that renewal does not change the key. A new key means `forget` and a new enrolment.

300 enrolments at once took 0.9 s against three controllers, each committed to the catalog (one run, from 300 threads on the same
busy machine). Twelve keys racing for one name gave one winner.

## Renewal
| Option | |
|---|---|
| Ten-year certificates | Simplest, but a copied key is good for ten years wherever revocation does not reach |
| Renew when a third of the life is left | The code would first run eight months after release |
| Restart the agent to renew | Stops no server, but fails starts that are between `placed` and launch |
| **Renew hourly; TLS contexts reload on a changed file** | One `stat` a handshake, and under one request a second from 2,000 machines. The same reply carries the origin's token and the controllers' addresses, so those rotate for free |

The first version loaded the new certificate into the live TLS context, on the guess that a clash with another thread was too rare to
matter. It was not: a fetch opens several connections at once, and each of their threads saw the changed file. The rolling-upgrade test
lost an agent to it, and 16 threads of handshakes then crashed the interpreter on the first try. A context is now never changed, only
replaced whole, and that stress is a test.

A fault run found that a controller which started with its clock eight days ahead signed itself a certificate that was not yet valid, and was out
until its next renewal, an hour later. Certificates had been dated two days back. Giving them the authority's own dates would take the clock out of it, but
Apple's clients refuse a server's certificate that spans over 825 days. They now run from a year ago to a year ahead, and a node renews at once when its clock is set.

etcd's certificates do last ten years: renewing them would put that authority's key on the controllers.

## Two authorities, and a trap
etcd accepts any certificate from the authority that it trusts, so it has its own; otherwise every agent could write to the catalog.

Agents' certificates are also server certificates, for peer transfers, and at first they listed no host. OpenSSL clients then match
the host against the common name, which the machine chooses. A machine enrolled as `ctl1.example.com` could have posed as the API and
collected admin tokens. Every certificate now lists a host, a reserved `.invalid` one if it has no other, and a test holds that.

## Found by running the guide
Every test passed `--host`, to give each agent its own loopback address. Following the guide by hand, as an unprivileged user with a
real S3 server as the origin, showed that an agent without `--host` could not start at all. A test now joins with the fewest flags.

A replacement controller's folder holds no tokens. `init` could have kept copies, but they would bring back a token withdrawn since.

## Shutting out a replaced controller

In 0.1.0 its certificates stayed good. Any controller's certificate could submit commands or give agents orders, and etcd's could read and
write the catalog.

| Option | |
|---|---|
| Admit only the controllers that are listed | A node that was away must learn the new list from controllers that it has never heard of |
| **Refuse the names of those that were replaced** | The list travels with the membership, and agents keep it with their credentials (at first with the weights, where it would have followed them into a new cluster and barred its `c0`). A name can never be used again |
| Short certificates | The controller signs its own, and etcd's authority is offline |

etcd knows no list of names to refuse, and `peer-cert-allowed-cn` admits one name. It does read a revocation list at every connection, and
checks only serial numbers, so each supervisor writes one. Nobody had kept the serials, and a dead controller cannot be asked. So each announces its own
while it runs, and the catalog's header keeps them. That also covers certificates made by 0.1.0, which deriving serials from names would not.
The client port needs no list: it trusts the controller's own certificate and nothing else.

All of that stops a forgotten process and a copied certificate. It does not stop whoever has the whole folder, since every controller holds the node
authority's key and can sign itself a new name. Only a new authority does, so that was built too: trust both, sign with the new, drop the old.
Agents needed no code for it, because the hourly renewal already carries the authorities and goes by the key alone. The origin's client did: it
had read its authorities once.

The list of controllers had the same flaw, which a fault run found: it lay with the weights, and in the configuration only from the next renewal. After all
three were replaced within a minute, an agent that then lost its disk knew nobody, and one that kept it could never renew. Each welcome now carries the API's
addresses too, and the agent saves both beside its key. So do the controllers, since a later fault run: with every data folder emptied after a replacement, they fell back on
their configurations, waited for the one that was gone, and could not be restored.

## Join tokens that expire

| Option | |
|---|---|
| A date in `tokens.toml` | Each new token means editing every controller's file, so people would pick dates far away |
| Tokens in the catalog, with a count of uses | A new record and command, and a restore brings withdrawn ones back |
| **The date and an HMAC of it under the standing token** | Nothing is stored, any controller can make or check one, and an autoscaler can have one for each launch |

The standing token still enrols, since 0.1.0 handed it out and it is in fleets' images. It now stays on the controllers, next to the admin token.

## A forgotten machine and the own origin

Up to 0.4.0 every machine held the same read token, and kept it when it was forgotten.

| Option | |
|---|---|
| Short-lived tokens, renewed through the session | The life is both how long a forgotten machine still reads and how long fetches outlast the controllers, so no value is good. It needs agreeing clocks, and older agents renew only hourly |
| The machine's certificate, by mutual TLS | The origin's client cannot present one |
| The origin asks a controller about each token | Reads would stop with the controllers |
| **A token for each machine, and an object at the origin for each revocation** | The token is an HMAC of the credential under the standing token, so nothing is stored for a machine in good standing, and nothing expires. Agents needed no change: the hourly renewal already carries a token |

Every controller writes the revocations that the origin lacks, at once and then each minute, so an origin that was away or was put back from a backup catches up.
An origin of an older release refuses derived tokens. A controller that sees it do so hands out the standing one and raises a notice. While it cannot tell, it hands out the derived one.
Machines of earlier releases have seen the standing token, and only a rotation takes that back.

## Not covered
- Each controller holds the node authority's key, so that any of them can enrol.
- Tokens live in a file on each controller, not in the catalog. That keeps them working without a quorum and out of backups, but
  rotation means editing three to six files.
- A join token has no limit on uses, and cannot be withdrawn alone.
- All machines may read all weights, and a bucket's credentials are the provider's to withdraw.
- A restore from backup forgets revocations made after the backup.
- The systemd units pass `systemd-analyze verify` but were never run under systemd. The tests stop nodes as the units would.

# Proxies, and one path for a bucket's requests

**Problem.** With `http_proxy` set and no `no_proxy`, obstore sent requests for an own origin on loopback to the proxy, in plain HTTP and with the admin token.
Local hubs, registries and services of credentials had the same fault.

| Option | Result |
|---|---|
| Add to `NO_PROXY` at start | Not built. The Python client must not change its caller's environment |
| Never use a proxy | Not built. Many sites reach buckets and the hub only through one |
| Give obstore the proxy explicitly, with local addresses excluded, and none for the own origin | Chosen. The client of the API never used one either |

obstore has no switch for "no proxy", but ignores the environment once it has one. So it is given a proxy that every host is excluded from.
It uses one client for a bucket and for its credentials, which is why the exclusions are needed even for a bucket that is proxied.

**One path.** Requests for which obstore has no call built their own address, always in the path style. They now ask obstore to sign a request for the bucket, and take the address from that.
A link that is published in place records the style beside its endpoint.

**Credentials.** Their service was known by three paths. A failed request now counts as the service's if its URL is not the bucket's. That also keeps an `AccessDenied`
from the service from counting as a denied object, which for one in place means damage.

**Two clients were missed at first.** Google's library fetches its token with `requests`, so a local service's token still went to the proxy. The CSI driver followed the variables, although the gate controller did not.

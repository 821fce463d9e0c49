"""Which requests may go through the proxy that the environment names.

Plain HTTP is trusted on loopback and for an instance's credentials because it never leaves the machine.
A proxy would get those requests with their tokens, and could not deliver them anyway.
"""

import ipaddress
from urllib.parse import urlsplit
from urllib.request import getproxies_environment

_LOCAL_NAMES = ("localhost", "metadata.google.internal")
_LOCAL_NETWORKS = ("127.0.0.0/8", "0.0.0.0/32", "169.254.0.0/16", "::/127", "fe80::/10", "fd00:ec2::/32")

DIRECT = {"proxy_url": "http://127.0.0.1:0", "proxy_excludes": "*,0.0.0.0/0,::/0"}
"""obstore heeds the environment unless it is given a proxy. Its `*` covers names, but not addresses."""


def is_local(host: str) -> bool:
    try:
        address = ipaddress.ip_address(host)
    except ValueError:
        return f".{host}".endswith(tuple(f".{name}" for name in _LOCAL_NAMES))
    return any(address in ipaddress.ip_network(network) for network in _LOCAL_NETWORKS)


def proxy_options(endpoint: str | None, proxy: str | None, excluded: str | None) -> dict[str, str]:
    """obstore's settings for a bucket and for the service that gives its credentials.

    `proxy` and `excluded` are the bucket's own settings, which take the place of the environment's.
    """
    url, found = urlsplit(endpoint or ""), getproxies_environment()
    scheme = "http" if url.scheme == "http" and not is_local(url.hostname or "") else "https"
    if not proxy:
        proxy, excluded = found.get(scheme) or found.get("all"), found.get("no")
    if not proxy or excluded == "*":
        return DIRECT
    hosts = filter(None, (excluded, *_LOCAL_NAMES, *_LOCAL_NETWORKS))
    return {"proxy_url": proxy, "proxy_excludes": ",".join(hosts)}

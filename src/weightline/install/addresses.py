"""Hosts and ports as an operator writes them."""

import ipaddress
import re
from dataclasses import dataclass
from urllib.parse import urlsplit

from weightline.common.config import is_loopback
from weightline.records.reasons import Code, WeightlineError

ORIGIN_PORT = 7400
CONTROLLER_PORT = 7401
AGENT_PORT = 7410
GATEWAY_PORT = 7412
_HOST_NAME = re.compile(r"[a-z0-9_]([a-z0-9_.-]*[a-z0-9])?")
_IPV4 = re.compile(r"[0-9.]+")


@dataclass(frozen=True)
class Endpoint:
    """A host, and the first of the consecutive ports that a node uses on it."""

    host: str
    port: int

    @classmethod
    def parse(cls, flag: str, text: str, default_port: int) -> "Endpoint":
        """Reads HOST, HOST:PORT, an IPv6 address or an https:// URL."""
        if text.startswith("http://"):
            raise WeightlineError(
                Code.BAD_CONFIG, f"{flag} {text}: a real cluster speaks https://, not http://"
            )
        bare = text.strip().removeprefix("https://").removesuffix("/")
        try:
            parts = urlsplit(f"//[{bare}]" if bare.count(":") > 1 and "[" not in bare else f"//{bare}")
            endpoint = cls(parts.hostname or "", default_port if parts.port is None else parts.port)
            if not _HOST_NAME.fullmatch(endpoint.host):
                ipaddress.IPv6Address(endpoint.host)
            if 0 < endpoint.port <= 65532 and endpoint.host not in ("0.0.0.0", "::") and not parts.path:
                return endpoint
        except ValueError:
            pass
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"{flag} {text!r}: write HOST or HOST:PORT, with a host that other machines reach",
        )

    def address(self, offset: int = 0) -> str:
        return (
            f"[{self.host}]:{self.port + offset}" if ":" in self.host else f"{self.host}:{self.port + offset}"
        )

    def listen(self, offset: int = 0) -> str:
        """The address to listen on, which is every interface unless the host is loopback.

        On its own host a name often resolves to loopback, or to an address behind NAT. A name may have
        addresses of either family, and `::` takes both.
        """
        if is_loopback(self.host):
            return self.address(offset)
        return Endpoint("0.0.0.0" if _IPV4.fullmatch(self.host) else "::", self.port).address(offset)

    @property
    def url(self) -> str:
        return f"https://{self.address()}"

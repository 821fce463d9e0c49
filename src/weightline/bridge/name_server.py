"""The directory as SRV records: `_NAME._tcp.weightline`, or `_NAME._tcp.TEAM.weightline`.

With `_2-of-6` in place of `_tcp`, the name has the second sixth of the replicas.
"""

import asyncio
import logging
import re
import socket
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing, suppress
from ipaddress import ip_address
from zlib import crc32

from dns import flags, message, rcode, rdatatype, rrset
from dns.exception import DNSException

from weightline.bridge import srv_answers
from weightline.bridge.directory import Directory, with_addresses
from weightline.common.waiting import within
from weightline.net.listening import listening_socket

IDLE_S = 30.0
_MOST_BYTES = 65_000
_LARGE_PAYLOAD = 4_096
"""Who offers so much over UDP is unlikely to ask again over TCP."""
_SERVICE = re.compile(r"_(.+)\._(?:tcp|(\d{1,4})-of-([1-9]\d{0,3}))\.(?:(.+)\.)?weightline\.")
_IP_PKTINFO = 8
_BUFFER_BYTES = 4 << 20
_MOST_QUERIES = 10_000

log = logging.getLogger(__name__)


class NameServer:
    def __init__(self, directory: Directory) -> None:
        self._directory = directory
        self._replies: set[asyncio.Task[None]] = set()
        self._were_cut: set[str] = set()

    @asynccontextmanager
    async def listening(self, host: str, port: int) -> AsyncIterator[None]:
        """On UDP, and on TCP for the answers that are too long for that."""
        tcp, loop = listening_socket(host, port), asyncio.get_running_loop()
        with socket.socket(tcp.family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as udp:
            if udp.family == socket.AF_INET6:
                udp.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, True)
            else:
                udp.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, True)
            udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES)
            udp.bind(tcp.getsockname())
            with closing(await asyncio.start_server(self._converse, sock=tcp)):
                loop.add_reader(udp, self._receive, udp)
                try:
                    yield
                finally:
                    loop.remove_reader(udp)

    def _receive(self, udp: socket.socket) -> None:
        """It empties the socket before it answers, since a burst of queries would overflow that."""
        with suppress(OSError):
            for _ in range(_MOST_QUERIES):
                data, asked_at, _, sender = udp.recvmsg(_LARGE_PAYLOAD, socket.CMSG_SPACE(20))
                if len(self._replies) < _MOST_QUERIES:
                    self._replies.add(task := asyncio.create_task(self._reply(udp, data, asked_at, sender)))
                    task.add_done_callback(self._replies.remove)

    async def _reply(
        self,
        udp: socket.socket,
        query: bytes,
        asked_at: list[tuple[int, int, bytes]],
        sender: tuple[str, int],
    ) -> None:
        """A resolver takes an answer only from the address that it asked. Routing picks the interface."""
        source = [
            (level, kind, bytes(4) + at[4:] if level == socket.IPPROTO_IP else at[:16] + bytes(4))
            for level, kind, at in asked_at
        ]
        with suppress(DNSException, OSError):
            udp.sendmsg([await self._answer(query, over_udp=True)], source, 0, sender)

    async def _converse(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(DNSException, OSError, EOFError):
            while True:
                length = int.from_bytes(await within(reader.readexactly(2), IDLE_S))
                answer = await self._answer(await within(reader.readexactly(length), IDLE_S), over_udp=False)
                writer.write(len(answer).to_bytes(2) + answer)
                await within(writer.drain(), IDLE_S)

    async def _answer(self, wire: bytes, over_udp: bool) -> bytes:
        query = message.from_wire(wire)
        reply = message.make_response(query)
        reply.flags |= flags.AA
        code, servers = await self._fill(reply) if len(reply.question) == 1 else (rcode.FORMERR, [])
        reply.set_rcode(code)
        most_bytes = min(max(512, query.payload), _MOST_BYTES) if over_udp else _MOST_BYTES
        if not servers:
            return reply.to_wire(max_size=most_bytes, prefer_truncation=True)
        answer, count = srv_answers.encoded(reply, servers, most_bytes, may_truncate=over_udp)
        name = reply.question[0].name.to_text().lower()
        if count < len(servers) and most_bytes >= _LARGE_PAYLOAD and name not in self._were_cut:
            self._were_cut.add(name)
            log.warning(
                "only %d of the %d replicas of %s fit a DNS answer of %d bytes; see docs/guides/bridge.md",
                *(count, len(servers), name, most_bytes),
            )
        return answer

    async def _fill(self, reply: message.Message) -> tuple[rcode.Rcode, list[tuple[str, int]]]:
        """Gives the code, and the addresses and ports that are to become SRV records."""
        name, kind = reply.question[0].name.to_text().lower(), reply.question[0].rdtype
        if host := srv_answers.HOST.fullmatch(name):
            address = ip_address(bytes.fromhex(host[1]))
            if kind == (rdatatype.AAAA if address.version == 6 else rdatatype.A):
                reply.answer = [rrset.from_text(name, srv_answers.ADDRESS_TTL_S, "IN", kind, str(address))]
            return rcode.NOERROR, []
        if not (service := _SERVICE.fullmatch(name)):
            return rcode.NXDOMAIN if name.endswith(".weightline.") else rcode.REFUSED, []
        if not self._directory.is_known:
            return rcode.SERVFAIL, []
        own, part, parts, team = service.groups()
        deployment = self._deployment(f"{team}/{own}" if team else own)
        replicas = self._directory.route(deployment) if deployment else []
        if parts:
            replicas = [each for each in replicas if crc32(each.id.encode()) % int(parts) == int(part) - 1]
        if not replicas:
            return rcode.NXDOMAIN, []  # HAProxy takes an empty answer for a fault, and keeps its old servers.
        if not (found := await with_addresses(replicas)):
            return rcode.SERVFAIL, []
        return rcode.NOERROR, [*{(ip, port): None for _, ip, port in found}] if kind == rdatatype.SRV else []

    def _deployment(self, lower: str) -> str | None:
        """DNS ignores case, and the names of deployments do not."""
        names = self._directory.names or set()
        alike = [lower] if lower in names else [name for name in names if name.lower() == lower]
        return alike[0] if len(alike) == 1 else None

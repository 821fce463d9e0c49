"""The directory as SRV records: `_NAME._tcp.weightline`, or `_NAME._tcp.TEAM.weightline`."""

import asyncio
import re
import socket
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing, suppress
from ipaddress import ip_address

from dns import flags, message, rcode, rdatatype, rrset
from dns.exception import DNSException

from weightline.bridge.directory import Directory, with_addresses
from weightline.common.waiting import within
from weightline.net.listening import listening_socket

TTL_S = 1
IDLE_S = 30.0
_MOST_BYTES = 65_000
_SERVICE = re.compile(r"_(.+)\._tcp\.(?:(.+)\.)?weightline\.")
_HOST = re.compile(r"([0-9a-f]{8}|[0-9a-f]{32})-\d+\.weightline\.")


class NameServer(asyncio.DatagramProtocol):
    def __init__(self, directory: Directory) -> None:
        self._directory = directory
        self._replies: set[asyncio.Task[None]] = set()

    @asynccontextmanager
    async def listening(self, host: str, port: int) -> AsyncIterator[None]:
        """On UDP, and on TCP for the answers that are too long for that."""
        tcp = listening_socket(host, port)
        udp = socket.socket(tcp.family, socket.SOCK_DGRAM)
        udp.bind(tcp.getsockname())
        self._udp, _ = await asyncio.get_running_loop().create_datagram_endpoint(lambda: self, sock=udp)
        with closing(self._udp), closing(await asyncio.start_server(self._converse, sock=tcp)):
            yield

    def datagram_received(self, data: bytes, sender: tuple[str, int]) -> None:
        async def reply() -> None:
            with suppress(DNSException):
                self._udp.sendto(await self._answer(data, over_udp=True), sender)

        self._replies.add(task := asyncio.create_task(reply()))
        task.add_done_callback(self._replies.remove)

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
        reply.set_rcode(await self._fill(reply) if len(reply.question) == 1 else rcode.FORMERR)
        most_bytes = min(max(512, query.payload), _MOST_BYTES) if over_udp else _MOST_BYTES
        return reply.to_wire(max_size=most_bytes, prefer_truncation=True)

    async def _fill(self, reply: message.Message) -> rcode.Rcode:
        asked, kind = reply.question[0].name, reply.question[0].rdtype
        name = asked.to_text().lower()
        if host := _HOST.fullmatch(name):
            record = _address_record(name, str(ip_address(bytes.fromhex(host[1]))))
            reply.answer = [record] if record.rdtype == kind else []
            return rcode.NOERROR
        if not (service := _SERVICE.fullmatch(name)):
            return rcode.NXDOMAIN if name.endswith(".weightline.") else rcode.REFUSED
        if not self._directory.is_known:
            return rcode.SERVFAIL
        deployment = self._deployment(f"{service[2]}/{service[1]}" if service[2] else service[1])
        if not (replicas := self._directory.route(deployment) if deployment else []):
            return rcode.NXDOMAIN  # HAProxy takes an empty answer for a fault, and keeps its old servers.
        if not (found := await with_addresses(replicas)):
            return rcode.SERVFAIL
        if kind == rdatatype.SRV:
            # HAProxy gives an address to only one SRV record, so each replica needs a name of its own.
            hosts = {f"{ip_address(ip).packed.hex()}-{port}.weightline.": (ip, port) for _, ip, port in found}
            records = [f"1 1 {port} {host}" for host, (_, port) in hosts.items()]
            reply.answer = [rrset.from_text_list(asked, TTL_S, "IN", "SRV", records)]
            reply.additional = [_address_record(host, ip) for host, (ip, _) in hosts.items()]
        return rcode.NOERROR

    def _deployment(self, lower: str) -> str | None:
        """DNS ignores case, and the names of deployments do not."""
        names = self._directory.names or set()
        alike = [lower] if lower in names else [name for name in names if name.lower() == lower]
        return alike[0] if len(alike) == 1 else None


def _address_record(name: str, address: str) -> rrset.RRset:
    return rrset.from_text(name, TTL_S, "IN", "AAAA" if ":" in address else "A", address)

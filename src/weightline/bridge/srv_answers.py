"""Packs as many servers as it can into one DNS answer, which has at most 64 KiB.

dnspython drops a whole set of records that does not fit, and does not compress their targets. Then a
thousand replicas would not fit with their addresses, and HAProxy would ask for each address every second.
"""

import re
import struct
from ipaddress import ip_address

from dns import flags, message, rdataclass, rdatatype

TTL_S = 1
ADDRESS_TTL_S = 365 * 86_400
"""A host's name spells its address. nginx asks for all that have expired at once, and loses many answers."""
HOST = re.compile(r"([0-9a-f]{8}|[0-9a-f]{32})-\d+\.weightline\.")
"""HAProxy gives an address to only one SRV record, so each replica needs a name of its own."""
_HEADER = struct.Struct("!6H")
_POINTER, _POINTER_REACH = 0xC000, 0x4000
_ZONE = b"\x0aweightline\x00"


def encoded(
    reply: message.Message, servers: list[tuple[str, int]], most_bytes: int, may_truncate: bool
) -> tuple[bytes, int]:
    """Takes a reply with no records yet. Also gives how many servers it has. Addresses get the room left."""
    empty, name_ends = reply.to_wire(), _HEADER.size + len(reply.question[0].name.to_digestable())
    wire, options = bytearray(empty[: name_ends + 4]), empty[name_ends + 4 :]
    zone = _pointer(name_ends - len(_ZONE))

    def add(name: bytes, kind: int, data: bytes) -> bool:
        ttl_s = TTL_S if kind == rdatatype.SRV else ADDRESS_TTL_S
        record = name + struct.pack("!HHIH", kind, rdataclass.IN, ttl_s, len(data)) + data
        if fits := len(wire) + len(record) + len(options) <= most_bytes:
            wire.extend(record)
        return fits

    hosts: list[tuple[bytes, bytes]] = []
    for address, port in servers:
        packed = ip_address(address).packed
        label = f"{packed.hex()}-{port}".encode()
        host = bytes([len(label)]) + label + zone
        if not add(_pointer(_HEADER.size), rdatatype.SRV, struct.pack("!3H", 1, 1, port) + host):
            break
        at = len(wire) - len(host)
        hosts.append((_pointer(at) if at < _POINTER_REACH else host, packed))
    addresses = sum(add(host, rdatatype.A if len(ip) == 4 else rdatatype.AAAA, ip) for host, ip in hosts)
    bits = reply.flags | (flags.TC if may_truncate and len(hosts) < len(servers) else 0)
    _HEADER.pack_into(wire, 0, reply.id, bits, 1, len(hosts), 0, addresses + bool(options))
    return bytes(wire) + options, len(hosts)


def _pointer(offset: int) -> bytes:
    return (_POINTER | offset).to_bytes(2)

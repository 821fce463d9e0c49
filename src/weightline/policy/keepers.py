"""A choice among a version's holders that depends on names alone."""

from zlib import crc32


def keeper_rank(machine: str, version: str) -> tuple[int, str]:
    """Rendezvous hashing, so that each version has an order of its own."""
    return crc32(f"{machine} {version}".encode()) * 0x9E3779B1 & 0xFFFFFFFF, machine

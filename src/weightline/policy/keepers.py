"""Which of a version's holders keeps its copy longest."""

from zlib import crc32


def keeper_rank(machine: str, version: str) -> tuple[int, str]:
    """The highest stays. It depends on names alone (rendezvous hashing), so everybody agrees."""
    return crc32(f"{machine} {version}".encode()) * 0x9E3779B1 & 0xFFFFFFFF, machine

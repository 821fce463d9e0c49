"""Facts about the host: what tells it from a clone with the same files and key, and its memory."""

import os
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from weightline.common import cgroups
from weightline.records.machines import Hardware

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
CPU_INFO = Path("/proc/cpuinfo")
BOARD_FROM_UNIT = Path("/run/weightline-board-uuid")
"""Only root may read the board's UUID, so the systemd unit puts a copy here."""
_PERMANENT, _SET = b"0", b"3"
_GUID_CHARACTERS = 23


def host_id(root: Path) -> str:
    """Two agent processes have the same one exactly if the later can find the earlier's servers.

    That takes the same running kernel, the same PID namespace and the same store.
    """
    boot = BOOT_ID.read_bytes()
    namespace = os.stat("/proc/self/ns/pid").st_ino
    return sha256(b"%s %d %s" % (boot, namespace, bytes(root))).hexdigest()[:16]


def hardware_id(root: Path, classes: Path = Path("/sys/class")) -> str:
    """Stays the same through a reboot, but does not pass to a clone.

    A disk image keeps the store's inode number but runs on other hardware, and a copy of the files gets
    another number. A host that shows no hardware gets a new id at each boot, so it is never mistaken.
    """
    board = _read(BOARD_FROM_UNIT)
    hardware = _read(classes / "dmi/id/product_uuid") + _first_card(classes, _PERMANENT)
    hardware = hardware or _first_card(classes, _SET) or board or BOOT_ID.read_bytes()
    first_part = sha256(b"%s %d" % (hardware, root.stat().st_ino)).hexdigest()[:16]
    # Apart, so that a machine is still recognised when it first gets the unit's copy.
    return f"{first_part}/{sha256(board).hexdigest()[:16]}" if board else first_part


def hardware_facts(classes: Path = Path("/sys/class")) -> Hardware | None:
    cards = sorted(filter(None, map(_own_address, classes.glob("net/*"))))
    board = _read(classes / "dmi/id/product_uuid") or _read(BOARD_FROM_UNIT)
    if not cards:
        return None
    return Hardware(_hashed(BOOT_ID.read_bytes()), _hashed(b" ".join(cards)), _hashed(board), _is_physical())


def _hashed(fact: bytes) -> str:
    return sha256(fact).hexdigest()[:16] if fact else ""


def _is_physical() -> bool:
    """Only x86 processors say, so any other counts as virtual."""
    flags = next((line for line in _read(CPU_INFO).splitlines() if line.startswith(b"flags")), None)
    return flags is not None and b"hypervisor" not in flags.split()


def _own_address(card: Path) -> bytes:
    """The address that a physical card was made with. Only the end of an InfiniBand address lasts."""
    if not (card / "device").exists() or (card / "device/physfn").exists():
        return b""
    unchanged = _read(card / "address") if _read(card / "addr_assign_type") == _PERMANENT else b""
    return (_read(card / "bonding_slave/perm_hwaddr") or unchanged)[-_GUID_CHARACTERS:]


def _first_card(classes: Path, assigned: bytes) -> bytes:
    """The address of the first card that got it in that way, since clouds add and remove later ones.

    A bond sets its cards' addresses, and shows what they had before.
    """
    cards = [
        (
            int(_read(card / "ifindex") or 0),
            _read(card / "bonding_slave/perm_hwaddr") or _read(card / "address"),
        )
        for card in classes.glob("net/*")
        if (card / "device").exists() and _read(card / "addr_assign_type") == assigned
    ]
    return min(cards, default=(0, b""))[1]


def _read(file: Path) -> bytes:
    with suppress(OSError):
        return file.read_bytes().strip()
    return b""


def default_memory_bytes() -> int:
    """Half of the machine's memory, or of the limit on the agent's cgroup, which pays for the page cache."""
    limits = (limit.bytes for limit in cgroups.memory_limits())
    return min([os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"), *limits]) // 2


def available_memory_bytes() -> int:
    """What the agent's servers could still take, if the page cache gave way."""
    free = int(Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0]) * 1024
    return min([free, *(limit.bytes - limit.held_bytes for limit in cgroups.memory_limits())])

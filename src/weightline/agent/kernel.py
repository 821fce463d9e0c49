"""System calls that Python lacks. Conda's builds lack more than others, as they are made for old systems."""

import ctypes
import errno
import mmap
import os

_PIDFD_SEND_SIGNAL, _PIDFD_OPEN = 424, 434
_MFD_CLOEXEC = _MLOCK_ONFAULT = 1
_F_DUPFD, _F_SETFL, _F_SETOWN, _F_SETSIG, _F_SETLEASE, _F_GETLEASE = 0, 4, 8, 10, 1024, 1025
READ_LEASE, WRITE_LEASE, _NO_LEASE = 0, 1, 2
LEASE_SIGNAL = 23
"""SIGURG. It is ignored by default, unlike the usual SIGIO, which would end the process."""
_MADV_HUGEPAGE, _MADV_NOHUGEPAGE, _MADV_POPULATE_READ = 14, 15, 22
_FAULT_AROUND_BYTES, _MOST_SPANS = 64 * 1024, 1024
_TMPFS, _EXT4, _XFS, _BTRFS = 0x01021994, 0xEF53, 0x58465342, 0x9123683E
_RAMFS = 0x858458F6
_AT_FDCWD, _RENAME_EXCHANGE = -100, 2
_MOUNT_SETATTR, _AT_RECURSIVE = 442, 0x8000
_PR_SET_NAME = 15
_PUNCH_HOLE = 3
_PAGEMAP_SCAN, _PAGE_IS_PRESENT = 0xC0606610, 8
_PAGEMAP_BYTES = 1 << 20
_IS_ABSENT = bytes([1] * 128 + [0] * 128)
"""By the top byte of a page's entry in /proc/self/pagemap."""
START_WRITING, WRITE_AND_WAIT = 2, 7
_WAIT_FOR_WRITES = 1
"""Flags of sync_file_range."""

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_ssize_t
libc.mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long)
libc.mincore.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_void_p)
libc.munmap.argtypes = libc.munlock.argtypes = (ctypes.c_void_p, ctypes.c_size_t)
libc.madvise.argtypes = libc.mprotect.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)
libc.mlock2.argtypes = libc.madvise.argtypes
libc.fallocate.argtypes = (ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64)
libc.sync_file_range.argtypes = (ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint)


def memfd_create(name: str) -> int:
    return check("memfd_create", libc.memfd_create(name.encode(), _MFD_CLOEXEC))


def punch_hole(descriptor: int, offset: int, size: int) -> None:
    check("fallocate", libc.fallocate(descriptor, _PUNCH_HOLE, offset, size))


def pidfd_open(pid: int) -> int:
    return check("pidfd_open", _system_call(_PIDFD_OPEN, pid, 0))


def pidfd_send_signal(handle: int, number: int) -> None:
    check("pidfd_send_signal", _system_call(_PIDFD_SEND_SIGNAL, handle, number, 0, 0))


def cache_huge_page(descriptor: int, offset: int) -> None:
    """Only advice: it does nothing where it cannot, and a bad sector raises no signal.

    The mmap module would hold the interpreter lock while the disk reads.
    """
    size = mmap.PAGESIZE
    address = libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, offset)
    if libc.madvise(address, size, _MADV_HUGEPAGE) == 0:
        libc.madvise(address, size, _MADV_POPULATE_READ)
    libc.munmap(address, size)


def map_file(descriptor: int, size: int, huge: bool = True) -> int:
    """The address of a shared mapping that allows no access."""
    address = check("mmap", libc.mmap(None, size, 0, mmap.MAP_SHARED, descriptor, 0))
    libc.madvise(address, size, _MADV_HUGEPAGE if huge else _MADV_NOHUGEPAGE)
    return address


def unmap(address: int, size: int) -> None:
    libc.munmap(address, size)


def lock_mapping(address: int, size: int) -> None:
    """Locks the pages that are mapped, now or later, and maps none itself."""
    check("mlock", libc.mlock2(address, size, _MLOCK_ONFAULT))
    # To join small pages into a huge one, the kernel would unmap them, and so unlock them.
    libc.madvise(address, size, _MADV_NOHUGEPAGE)


def unlock_mapping(address: int, size: int) -> None:
    libc.munlock(address, size)
    libc.madvise(address, size, _MADV_HUGEPAGE)


def fill_mapping(address: int, size: int) -> None:
    """Maps the pages of one part of a mapping that allows no access, and leaves it so.

    A fault also maps the pages around it, but never any beyond the part that is readable.
    """
    set_readable(address, size, True)
    try:
        populate(address, size)
    finally:
        set_readable(address, size, False)


def set_readable(address: int, size: int, readable: bool) -> None:
    check("mprotect", libc.mprotect(address, size, mmap.PROT_READ * readable))


def populate(address: int, size: int) -> None:
    """Maps the pages of a readable mapping. One that cannot be read stays a hole. Needs Linux 5.14.

    The advice alone would visit every page, which takes five times as long as the faults. So the kernel first
    reads one byte for each fault, which unlike a read of ours cannot raise SIGBUS.
    """
    from array import array

    ends = os.pipe()
    try:
        touches = range(address, address + size, _FAULT_AROUND_BYTES)
        for batch in (touches[at : at + _MOST_SPANS] for at in range(0, len(touches), _MOST_SPANS)):
            spans = array("L", [0, 1]) * len(batch)
            spans[::2] = array("L", batch)
            if libc.writev(ends[1], ctypes.c_void_p(spans.buffer_info()[0]), len(batch)) > 0:
                os.read(ends[0], _MOST_SPANS)
    finally:
        for end in ends:
            os.close(end)
    for start, stop in holes_in_mapping(address, size):
        failed = libc.madvise(address + start, stop - start, _MADV_POPULATE_READ)
        if failed and ctypes.get_errno() == errno.EINVAL:
            check("madvise", -1)


def is_on_tmpfs(descriptor: int) -> bool:
    return _file_system(descriptor) == _TMPFS


def is_local(descriptor: int) -> bool:
    """Whether a lease is known to see every writer of this file, and `blocks_read` every read.

    Under an overlay the file has a second inode, and with FUSE another process makes the reads.
    """
    return _file_system(descriptor) in (_TMPFS, _EXT4, _XFS, _BTRFS)


def takes_direct_writes(descriptor: int) -> bool:
    """Whether they go to the disk, in pieces of 4 KiB, and `bypass_cache` can show that."""
    return _file_system(descriptor) in (_EXT4, _XFS) and os.fstatvfs(descriptor).f_bsize <= 4096


def speed_cost(descriptor: int) -> str | None:
    """What a store loses on this file system."""
    if not is_local(descriptor):
        return "no copy counts as resident, and every start reads its copy twice"
    if not (takes_direct_writes(descriptor) or is_on_tmpfs(descriptor)):
        return "a copy that is larger than memory is read once more after its fetch"
    import re

    if _file_system(descriptor) == _EXT4 and [*map(int, re.findall(r"\d+", os.uname().release))] < [6, 16]:
        return "this kernel caches ext4 in small pages, which doubles a fetch's processor time"
    return None


def _file_system(descriptor: int) -> int:
    status = (ctypes.c_long * 32)()
    check("fstatfs", libc.fstatfs(descriptor, status))
    return int(status[0])


def holes_in_mapping(address: int, size: int) -> list[tuple[int, int]]:
    """The starts and stops, from its beginning, of the parts that have no page mapped. It touches none."""
    with open("/proc/self/pagemap", "rb", buffering=0) as pagemap:
        try:
            return _scan_for_holes(pagemap.fileno(), address, size)
        except OSError:  # Before Linux 6.7.
            return _read_holes(pagemap.fileno(), address, size)


def _scan_for_holes(pagemap: int, address: int, size: int) -> list[tuple[int, int]]:
    end, found = address + size + -size % mmap.PAGESIZE, (ctypes.c_uint64 * (3 * 1024))()
    holes, present_to, scanned_to = [], address, address
    while scanned_to < end:
        where = scanned_to, end, 0, ctypes.addressof(found), len(found) // 3
        query = (ctypes.c_uint64 * 12)(96, 0, *where, 0, 0, _PAGE_IS_PRESENT, 0, _PAGE_IS_PRESENT)
        for region in range(check("ioctl", libc.ioctl(pagemap, ctypes.c_ulong(_PAGEMAP_SCAN), query))):
            if found[3 * region] > present_to:
                holes.append((present_to - address, found[3 * region] - address))
            present_to = max(present_to, found[3 * region + 1])
        scanned_to = query[4]
    return [*holes, (present_to - address, size)] if present_to < end else holes


def _read_holes(pagemap: int, address: int, size: int) -> list[tuple[int, int]]:
    page, holes = mmap.PAGESIZE, []
    pages = -(-size // page)
    for first in range(0, pages, _PAGEMAP_BYTES // 8):
        count = min(_PAGEMAP_BYTES // 8, pages - first)
        entries = os.pread(pagemap, count * 8, (address // page + first) * 8)
        absent, stop = entries[7::8].ljust(count, b"\0").translate(_IS_ABSENT) + b"\0", 0
        while (start := absent.find(1, stop)) >= 0:
            stop = absent.find(0, start)
            holes.append(((first + start) * page, min(size, (first + stop) * page)))
    return holes


def allocate(descriptor: int, size: int) -> None:
    """Gives a file its blocks, if its file system can. `posix_fallocate` would otherwise write them."""
    if libc.fallocate(descriptor, 0, 0, size) and ctypes.get_errno() != errno.EOPNOTSUPP:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def write_back(descriptor: int, offset: int, size: int, flags: int) -> None:
    """With WRITE_AND_WAIT it raises as `check_write_back` does."""
    if libc.sync_file_range(descriptor, offset, size, flags):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def check_write_back(descriptor: int) -> None:
    """Raises OSError if any part of the file has failed to reach the disk. It waits for no write.

    Each open file is told of a failure once. One that is opened after another has been told never is.
    """
    write_back(descriptor, 1 << 62, 1, _WAIT_FOR_WRITES)


def sync_file_system(descriptor: int) -> None:
    check("syncfs", libc.syncfs(descriptor))


def dirty_bytes() -> int:
    """What the whole machine has yet to write to its disks."""
    with open("/proc/meminfo", "rb") as file:
        return sum(int(line.split()[1]) << 10 for line in file if line.startswith((b"Dirty:", b"Writeback:")))


def blocks_read() -> int:
    """How many blocks of 512 bytes this thread has asked of disks. Reading the page cache adds none."""
    import resource

    return resource.getrusage(resource.RUSAGE_THREAD).ru_inblock


def blocks_read_by(thread: int) -> int:
    """The same for any thread of this process. Raises OSError if it has ended, or if nothing is counted."""
    with open(f"/proc/self/task/{thread}/io", "rb") as file:
        return int(file.read().partition(b"read_bytes:")[2].split()[0]) // 512


def take_lease(descriptor: int, kind: int) -> None:
    """This process gets LEASE_SIGNAL when somebody wants it broken. Raises OSError."""
    # Otherwise the signal would go to this thread, which may have ended by then.
    check("fcntl", libc.fcntl(descriptor, _F_SETOWN, os.getpid()))
    check("fcntl", libc.fcntl(descriptor, _F_SETSIG, LEASE_SIGNAL))
    check("lease", libc.fcntl(descriptor, _F_SETLEASE, kind))


def has_lease(descriptor: int, kind: int) -> bool:
    """False from the moment when somebody wants it broken."""
    return bool(libc.fcntl(descriptor, _F_GETLEASE) == kind)


def drop_lease(descriptor: int) -> None:
    libc.fcntl(descriptor, _F_SETLEASE, _NO_LEASE)


def make_room_for_descriptors(count: int) -> None:
    """Call it before any thread is started. After that, each doubling of the table waits for every core."""
    if (highest := libc.fcntl(0, _F_DUPFD, min(count, os.sysconf("SC_OPEN_MAX")) - 1)) >= 0:
        os.close(highest)


def name_process(name: str) -> None:
    libc.prctl(_PR_SET_NAME, name.encode(), 0, 0, 0)


def bypass_cache(descriptor: int) -> bool:
    """Says whether it is sure to have. Some file systems agree and use the cache all the same."""
    libc.fcntl(descriptor, _F_SETFL, os.O_DIRECT)
    try:
        os.pread(descriptor, 1, 0)
    except OSError as error:
        # A disk cannot read one byte.
        return error.errno == errno.EINVAL
    return False


def use_cache(descriptor: int) -> None:
    libc.fcntl(descriptor, _F_SETFL, 0)


def hides_disk(descriptor: int) -> bool:
    """Whether a read of this file gets pages that cannot be bypassed or dropped, as when they are mapped."""
    size = os.fstat(descriptor).st_size
    if not size or _file_system(descriptor) in (_TMPFS, _RAMFS) or bypass_cache(descriptor):
        return False
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    return 1 in cached_pages(descriptor, 0, size)


def cached_pages(descriptor: int, offset: int, size: int) -> bytes:
    """A byte for each page of this part of a file, which is 1 if it is in the page cache."""
    pages = ctypes.create_string_buffer(-(-size // mmap.PAGESIZE))
    address = check("mmap", libc.mmap(None, size, 0, mmap.MAP_SHARED, descriptor, offset))
    try:
        check("mincore", libc.mincore(address, size, pages))
    finally:
        unmap(address, size)
    return pages.raw


def exchange(path: str, other: str) -> bool:
    """Swaps two names in one step. Says whether it did, which not every file system can."""
    names = _AT_FDCWD, os.fsencode(path), _AT_FDCWD, os.fsencode(other)
    return hasattr(libc, "renameat2") and libc.renameat2(*names, _RENAME_EXCHANGE) == 0


def make_tree_read_only(path: str) -> bool:
    """A mount and all below it, without asking any disk. False before Linux 5.12."""
    name, attributes = ctypes.create_string_buffer(os.fsencode(path)), (ctypes.c_uint64 * 4)(1)
    places = ctypes.addressof(name), _AT_RECURSIVE, ctypes.addressof(attributes), ctypes.sizeof(attributes)
    return _system_call(_MOUNT_SETATTR, _AT_FDCWD, *places) == 0


def trim_heap() -> None:
    """Left alone, malloc keeps all freed memory that lies below any that is in use."""
    libc.malloc_trim(0)


def check(call: str, result: int) -> int:
    if result < 0:
        code = ctypes.get_errno()
        raise OSError(code, f"{call}: {os.strerror(code)}")
    return result


def _system_call(*words: int) -> int:
    return int(libc.syscall(*map(ctypes.c_long, words)))

"""A real file system on a loop device, whose bytes can rot and whose writes can fail. It needs root."""

import ctypes
import fcntl
import os
import shutil
import struct
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

_MKFS = {"ext4": ("-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0,nodiscard"), "xfs": ()}
_BLOCK_BYTES = 4096


def can_mount(kind: str = "ext4") -> bool:
    return os.access("/dev/loop-control", os.W_OK) and bool(shutil.which(f"mkfs.{kind}"))


def _run(*command: object) -> None:
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)


class LoopDisk:
    """Mounted at `folder`. Its image is a sparse file on a tmpfs of its own."""

    def __init__(self, folder: Path, image: Path) -> None:
        self.folder = folder
        self.image = image

    def rot(self, block: bytes) -> None:
        """Changes the first byte of each block that begins so, beneath the file system and its cache."""
        with open(self.image, "r+b", buffering=0) as file:
            content, found = file.readall(), 0
            for at in range(0, len(content), _BLOCK_BYTES):
                if content.startswith(block, at):
                    found += os.pwrite(file.fileno(), bytes([block[0] ^ 0xFF]), at)
        assert found, "it is not on the disk"

    def fail_writes(self, failing: bool = True) -> None:
        """Writes to blocks that were never written fail."""
        usage = shutil.disk_usage(self.image.parent)
        size = usage.used if failing else 2 * self.image.stat().st_size
        _run("mount", "-o", f"remount,size={size}", self.image.parent)

    def shut_down(self) -> None:
        """As the kernel does to a file system whose drive has died. It then answers only with EIO."""
        descriptor, ioctl_shutdown, with_no_flush = os.open(self.folder, os.O_RDONLY), 0x8004587D, 2
        fcntl.ioctl(descriptor, ioctl_shutdown, struct.pack("I", with_no_flush))
        os.close(descriptor)

    @contextmanager
    def losing_power(self) -> Iterator[None]:
        """The disk comes back with what had reached it on entry. End its users inside the block."""
        survived = self.image.with_name("survived")
        _run("cp", "--sparse=always", self.image, survived)
        yield
        _run("umount", "--lazy", self.folder)
        survived.replace(self.image)
        _run("mount", "-o", "loop", self.image, self.folder)


@contextmanager
def loop_disk(folder: Path, size: int, kind: str = "ext4", options: Iterable[str] = ()) -> Iterator[LoopDisk]:
    with tempfile.TemporaryDirectory(prefix="weightline-loop-") as backing, ExitStack() as mounts:
        _run("mount", "-t", "tmpfs", "-o", f"size={2 * size}", "image", backing)
        mounts.callback(_run, "umount", "--lazy", backing)
        image = Path(backing, "image")
        image.touch()
        os.truncate(image, size)
        _run(f"mkfs.{kind}", "-q", *_MKFS[kind], *options, image)
        with open(image, "r+b") as file:
            _keep_room_for_metadata(file.fileno(), image)
        folder.mkdir(exist_ok=True)
        _run("mount", "-o", "loop", image, folder)
        mounts.callback(_run, "umount", "--lazy", folder)
        yield LoopDisk(folder, image)


def _keep_room_for_metadata(descriptor: int, image: Path) -> None:
    """Allocates the blocks that ext4 has in use, so that `fail_writes` spares its journal."""
    listing = subprocess.run(["dumpe2fs", image], capture_output=True, text=True).stdout
    used_from = 0
    for line in listing.splitlines():
        for span in (
            line.partition("  Free blocks: ")[2].split(", ") if line.startswith("  Free blocks") else ()
        ):
            if span:
                first, _, last = span.partition("-")
                if int(first) > used_from:
                    os.posix_fallocate(
                        descriptor, used_from * _BLOCK_BYTES, (int(first) - used_from) * _BLOCK_BYTES
                    )
                used_from = int(last or first) + 1


def drop_cache(*paths: Path) -> None:
    """Of these files, less what is mapped."""
    for path in paths:
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextmanager
def held_in_memory(path: Path) -> Iterator[None]:
    """Reads the file in, and keeps the kernel from reclaiming, moving or splitting its pages."""
    with ExitStack() as pipes, open(path, "rb", buffering=0) as file:
        while file.tell() < path.stat().st_size:
            for end in (ends := os.pipe()):
                pipes.callback(os.close, end)
            os.splice(file.fileno(), ends[1], fcntl.fcntl(ends[1], fcntl.F_SETPIPE_SZ, 1 << 20))
        yield


def page_out(pid: int, name: str) -> None:
    """Has the kernel reclaim what that process has mapped of the files with this name."""
    libc, process_madvise, page_out_advice = ctypes.CDLL(None), 440, 21
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        if line.endswith(f"/{name}"):
            start, stop = (int(word, 16) for word in line.split()[0].split("-"))
            span, handle = (ctypes.c_size_t * 2)(start, stop - start), libc.syscall(434, pid, 0)
            with suppress(OSError):
                libc.syscall(process_madvise, handle, span, ctypes.c_size_t(1), page_out_advice, 0)
                os.close(handle)


@contextmanager
def own_cgroup(controller: str) -> Iterator[Path]:
    """A new group below this process's, in cgroup v1 if that has the controller. Raises OSError."""
    groups = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    name = controller if controller in groups else ""
    parent = Path(f"/sys/fs/cgroup/{name}{groups[name]}")
    group = parent / f"weightline-{os.urandom(4).hex()}"
    # The kubelet of another test lists every cgroup as an ordinary user, and exits if it cannot.
    group.mkdir(0o755)
    try:
        yield group
    finally:
        for pid in (group / "cgroup.procs").read_text().split():
            with suppress(ProcessLookupError):
                (parent / "cgroup.procs").write_text(pid)
        group.rmdir()

"""The library that `hatch_build.py` compiles from this folder's C and Zig files at installation."""

import ctypes
import errno
import mmap
import os
import zlib
from ctypes import c_double, c_float, c_int, c_int64, c_void_p
from enum import IntEnum
from functools import cache
from importlib.util import find_spec
from pathlib import Path
from typing import Any, ClassVar

from weightline.common.chunks import Buffer
from weightline.records.reasons import Code, WeightlineError

_SOURCES = (".c", ".h", ".zig")
_TYPES = {"p": c_void_p, "i": c_int64, "f": c_float, "d": c_double, "-": None}
_SIGNATURES = {
    "cap_reserve": "d pd",
    "link_reserve": "d piii",
    "pump_receive": "i pii",
    "pump_send": "i pi",
    "pump_queue": "i pipif",
    "pump_can_seal": "i ",
    "file_learn": "- pp",
    "chunk_read": "i ppip",
    "exchange_announce": "i ppip",
    "crew_init": "- p",
    "crew_wait": "- pidd",
    "crew_wake": "- p",
    "intake_start": "i p",
    "intake_add": "- pp",
    "intake_fill": "- pppii",
    "intake_write": "i p",
    "intake_resume": "- p",
    "intake_stop": "- p",
    "outlet_open": "- p",
    "outlet_close": "- p",
    "outlet_follow": "- pp",
    "outlet_wait": "- p",
    "outlet_send": "i pppi",
    "rebuilder_run": "i ppppii",
    "rebuilder_close": "- p",
    "codec_fastest": "i ",
    "codec_pack": "i ipipi",
    "codec_unpack": "i ipipi",
    "delta_scratch_bytes": "i ",
    "delta_room": "i i",
    "delta_make": "i ipppip",
    "delta_apply": "i ipppipi",
    "delta_make_batch": "i ipppiippp",
}
"""The type of each function's result, and those of its arguments."""
_BufferView = c_void_p * 11
"""Python's `Py_buffer`, which begins with the address."""
_get_buffer = ctypes.PYFUNCTYPE(c_int, ctypes.py_object, c_void_p, c_int)(
    ("PyObject_GetBuffer", ctypes.pythonapi)
)
_release_buffer = ctypes.PYFUNCTYPE(None, c_void_p)(("PyBuffer_Release", ctypes.pythonapi))
_view_from_memory = ctypes.PYFUNCTYPE(ctypes.py_object, c_void_p, ctypes.c_ssize_t, c_int)(
    ("PyMemoryView_FromMemory", ctypes.pythonapi)
)
_WRITABLE = 0x200


class Instructions(IntEnum):
    """As in codec.h."""

    PORTABLE = 0
    AVX2 = 1
    AVX512 = 2


@cache
def library(keep_gil: bool = False) -> ctypes.CDLL:
    """Its name holds a checksum of its sources, so a checkout never runs a stale build.

    Keep the GIL for calls that take less time than handing it over would.
    """
    folder = Path(__file__).parent
    sources = b"".join(path.read_bytes() for path in sorted(folder.iterdir()) if path.suffix in _SOURCES)
    built = find_spec(f"_weightline_native_{zlib.crc32(sources):08x}")
    if built is None:
        message = f"the native sources in {folder} have changed; run `make setup`, or `pip install .` again"
        raise WeightlineError(Code.BAD_CONFIG, message)
    loaded = (ctypes.PyDLL if keep_gil else ctypes.CDLL)(built.origin)
    for name, signature in _SIGNATURES.items():
        getattr(loaded, name).restype = _TYPES[signature[0]]
        getattr(loaded, name).argtypes = [_TYPES[letter] for letter in signature[2:]]
    return loaded


def check(result: int) -> int:
    """Raises OSError for a negative error number."""
    if result == -errno.ENODATA:
        raise OSError(errno.EIO, "it has the wrong size")
    if result == -errno.EBADMSG:
        raise OSError(errno.EIO, "it did not read back as it was written")
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def fields(integers: str, doubles: str = "") -> list[tuple[str, Any]]:
    """For a structure. Pointers count as integers."""
    return [(name, c_int64) for name in integers.split()] + [(name, c_double) for name in doubles.split()]


class Shared(ctypes.Structure):
    """A structure that Python owns and C uses. It must outlive that use."""

    whole: ClassVar[str | None] = None
    """Its name in sizes.c, if C has private fields after the declared ones."""

    def __init__(self, *values: object) -> None:
        if self.whole:
            ctypes.resize(self, size := _size_of(self.whole))
            view_of(ctypes.addressof(self), size)[:] = bytes(size)
        super().__init__(*values)
        self.address = ctypes.addressof(self)


@cache
def _size_of(name: str) -> int:
    return c_int64.in_dll(library(), f"{name}_bytes").value


def pointer(data: Buffer) -> int:
    """The address of `data`, even if it is read-only. The caller keeps `data` until the C call returns."""
    view = _BufferView()
    _get_buffer(data, view, 0)
    address = view[0] or 0
    _release_buffer(view)
    return int(address)


@cache
def fastest() -> Instructions:
    return Instructions(library().codec_fastest())


def view_of(address: int, size: int) -> memoryview:
    """Memory that C has lent for the time of a callback."""
    view: memoryview = _view_from_memory(address, size, _WRITABLE)
    return view


class Room:
    """A buffer that one thread uses over and over, so that it stays in that core's cache.

    It grows as needed, and goes back to the system with its last view.
    """

    def __init__(self) -> None:
        self.view = memoryview(b"")
        self.address = 0

    def reserve(self, size: int, keep: int = 0) -> memoryview:
        """Its first `size` bytes. If it has to grow, only the first `keep` are kept."""
        if size > len(self.view):
            grown = memoryview(mmap.mmap(-1, size + -size % mmap.PAGESIZE, mmap.MAP_PRIVATE))
            grown[:keep] = self.view[:keep]
            self.view, self.address = grown, pointer(grown)
        return self.view[:size]

    def forget(self, size: int) -> None:
        """Gives the pages of its first `size` bytes back, until they are next written."""
        if isinstance(memory := self.view.obj, mmap.mmap):
            memory.madvise(mmap.MADV_DONTNEED, 0, size - size % mmap.PAGESIZE)

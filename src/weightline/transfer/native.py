"""The library that `hatch_build.py` compiles from this folder's C and Zig files at installation."""

import ctypes
import mmap
import zlib
from ctypes import c_char_p, c_float, c_int, c_int64, c_void_p
from enum import IntEnum
from functools import cache
from importlib.util import find_spec
from pathlib import Path

from weightline.common.chunks import Buffer
from weightline.records.reasons import Code, WeightlineError

_SOURCES = (".c", ".h", ".zig")
_ARGUMENTS = {
    "pump_receive": [c_void_p, c_int64, c_int64],
    "pump_send": [c_void_p, c_int64],
    "pump_queue": [c_void_p, c_int64, c_int64, c_float],
    "pump_can_seal": [],
    "chunks_store": [c_void_p, c_char_p, c_void_p, c_void_p, c_int64, c_void_p, c_int64],
    "chunks_send": [c_void_p, c_char_p, c_void_p],
    "codec_fastest": [],
    "codec_pack": [c_int64, c_void_p, c_int64, c_void_p, c_int64],
    "codec_unpack": [c_int64, c_void_p, c_int64, c_void_p, c_int64],
}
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
    for name, arguments in _ARGUMENTS.items():
        getattr(loaded, name).argtypes = arguments
        getattr(loaded, name).restype = c_int64
    return loaded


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

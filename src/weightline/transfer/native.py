"""The library that `hatch_build.py` compiles from this folder's C files at installation."""

import ctypes
import zlib
from collections.abc import Sequence
from ctypes import c_char_p, c_int, c_int64, c_void_p
from enum import IntEnum
from functools import cache
from importlib.util import find_spec
from pathlib import Path

from weightline.common.chunks import Buffer
from weightline.records.reasons import Code, WeightlineError

_ARGUMENTS = {
    "pump_receive": [c_int, c_void_p, c_int64, c_int64, c_int, c_int],
    "pump_send": [c_int, c_void_p, c_int64, c_void_p, c_int64, c_int],
    "pump_read": [c_char_p, c_void_p, c_int64, c_int64],
    "pump_thread_ns": [],
    "codec_fastest": [],
    "batch_run": [c_void_p, c_int64, c_void_p, c_int64, c_int],
}
_BufferView = c_void_p * 11
"""Python's `Py_buffer`, which begins with the address."""
_get_buffer = ctypes.PYFUNCTYPE(c_int, ctypes.py_object, c_void_p, c_int)(
    ("PyObject_GetBuffer", ctypes.pythonapi)
)
_release_buffer = ctypes.PYFUNCTYPE(None, c_void_p)(("PyBuffer_Release", ctypes.pythonapi))

Job = tuple[Buffer, memoryview]
"""What a native step reads, and where it writes."""


class Instructions(IntEnum):
    """As in codec.h."""

    PORTABLE = 0
    AVX2 = 1
    AVX512 = 2


@cache
def library() -> ctypes.CDLL:
    """Its name holds a checksum of its sources, so a checkout never runs a stale build."""
    folder = Path(__file__).parent
    sources = b"".join(path.read_bytes() for path in sorted(folder.glob("*.[ch]")))
    built = find_spec(f"_weightline_native_{zlib.crc32(sources):08x}")
    if built is None:
        message = f"the C files in {folder} have changed; run `make setup`, or `pip install .` again"
        raise WeightlineError(Code.BAD_CONFIG, message)
    loaded = ctypes.CDLL(built.origin)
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


def run_each(step: str, instructions: Instructions, jobs: Sequence[Job], *, abut: bool = False) -> list[int]:
    """The results of that C function on each job. batch.c gives its signature, and what `abut` does."""
    fields = [field for job in jobs for buffer in job for field in (pointer(buffer), len(buffer))]
    table = (c_int64 * len(fields))(*fields)
    library().batch_run(getattr(library(), step), instructions, table, len(jobs), abut)
    return list(table[3::4])

"""The library that `hatch_build.py` compiles from this folder's C files at installation."""

import ctypes
import zlib
from ctypes import c_char_p, c_int, c_int64, c_void_p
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
    "codec_pack": [c_int64, c_void_p, c_int64, c_void_p, c_int64],
    "codec_unpack": [c_int64, c_void_p, c_int64, c_void_p, c_int64],
}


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


def pointer(data: Buffer) -> object:
    """What ctypes passes as the address of `data`, which the caller must keep until the call returns."""
    if not data or isinstance(data, bytes):
        return bytes(data)
    if not memoryview(data).readonly:
        return ctypes.byref(ctypes.c_char.from_buffer(data))
    # ctypes itself refuses a read-only view. A `Py_buffer` begins with the address.
    described = (c_void_p * 16)()
    ctypes.pythonapi.PyObject_GetBuffer(ctypes.py_object(data), described, 0)
    address = described[0]
    ctypes.pythonapi.PyBuffer_Release(described)
    return address

"""The declarations for pump.c, which `hatch_build.py` compiles when the package is installed."""

import ctypes
import zlib
from ctypes import POINTER, c_int, c_int64, c_void_p
from functools import cache
from importlib.util import find_spec
from pathlib import Path

from weightline.records.reasons import Code, WeightlineError


class Pump(ctypes.Structure):
    _fields_ = [
        ("read", c_void_p),
        ("write", c_void_p),
        ("tls", c_void_p),
        ("socket", c_int),
        ("timeout_ms", c_int),
    ]


_BUFFER = [c_void_p, c_int64]
_ARGUMENTS = {
    "pump_read": _BUFFER,
    "pump_read_frame": _BUFFER * 3,
    "pump_write": _BUFFER,
    "pump_write_file": [*_BUFFER, c_int, c_int64, c_int64],
}


@cache
def library() -> ctypes.CDLL:
    """Its name holds a checksum of its source, so a checkout never runs a stale build."""
    source = Path(__file__).with_suffix(".c")
    built = find_spec(f"_weightline_pump_{zlib.crc32(source.read_bytes()):08x}")
    if built is None:
        message = f"{source} has not been built as it is now; run `make setup`, or `pip install .` again"
        raise WeightlineError(Code.BAD_CONFIG, message)
    loaded = ctypes.CDLL(built.origin)
    for name, arguments in _ARGUMENTS.items():
        getattr(loaded, name).argtypes = [POINTER(Pump), *arguments]
    return loaded

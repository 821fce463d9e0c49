"""Compiles the C files with the compiler from the `ziglang` package, so installing needs no other."""

import os
import subprocess
import sys
import sysconfig
import tempfile
import zlib
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

COMPILE = "cc -target native-linux-gnu -mcpu=baseline -O3 -Wall -Wextra -shared -fPIC -s"


class CompileNative(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        sources = sorted(Path(self.root, "src/weightline/transfer").glob("*.[ch]"))
        checksum = zlib.crc32(b"".join(path.read_bytes() for path in sources))
        self._scratch = tempfile.TemporaryDirectory()
        built = Path(self._scratch.name, f"_weightline_native_{checksum:08x}.so")
        caches = dict.fromkeys(("ZIG_GLOBAL_CACHE_DIR", "ZIG_LOCAL_CACHE_DIR"), self._scratch.name)
        command = [sys.executable, "-m", "ziglang", *COMPILE.split(), "-o", built]
        units = [path for path in sources if path.suffix == ".c"]
        subprocess.run([*command, *units], env=os.environ | caches, check=True)
        build_data["force_include"][str(built)] = built.name
        # The library is loaded with ctypes, so it suits every Python release.
        build_data.update(pure_python=False, tag=f"py3-none-{sysconfig.get_platform().replace('-', '_')}")

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self._scratch.cleanup()

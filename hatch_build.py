"""Compiles the C and Zig files with the compiler from the `ziglang` package, so installing needs no other."""

import os
import platform
import subprocess
import sys
import sysconfig
import tempfile
import zlib
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

COMPILE = "cc -target native-linux-gnu -mcpu=baseline -O3 -Wall -Wextra -shared -fPIC -pthread -s"
COMPILE_ZIG = "build-obj -target native-linux-gnu -OReleaseFast -fPIC -fstrip -mcpu"
WITH_AES = {"x86_64": "baseline+aes+avx2", "aarch64": "baseline+aes"}
"""`pump_can_seal` looks for these instructions before the cipher is used."""


class CompileNative(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        folder = Path(self.root, "src/weightline/transfer")
        sources = sorted(path for path in folder.iterdir() if path.suffix in (".c", ".h", ".zig"))
        checksum = zlib.crc32(b"".join(path.read_bytes() for path in sources))
        self._scratch = tempfile.TemporaryDirectory()
        built = Path(self._scratch.name, f"_weightline_native_{checksum:08x}.so")
        caches = dict.fromkeys(("ZIG_GLOBAL_CACHE_DIR", "ZIG_LOCAL_CACHE_DIR"), self._scratch.name)
        cipher, processor = built.with_name("cipher.o"), WITH_AES.get(platform.machine(), "baseline")
        hashes = built.with_name("hashes.o")
        units = [path for path in sources if path.suffix == ".c"]
        for arguments in (
            [*COMPILE_ZIG.split(), processor, f"-femit-bin={cipher}", folder / "cipher.zig"],
            [*COMPILE_ZIG.split(), "baseline", f"-femit-bin={hashes}", folder / "hashes.zig"],
            [*COMPILE.split(), "-o", built, cipher, hashes, *units],
        ):
            subprocess.run([sys.executable, "-m", "ziglang", *arguments], env=os.environ | caches, check=True)
        build_data["force_include"][str(built)] = built.name
        # The library is loaded with ctypes, so it suits every Python release.
        build_data.update(pure_python=False, tag=f"py3-none-{sysconfig.get_platform().replace('-', '_')}")

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self._scratch.cleanup()

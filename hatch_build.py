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
WITH_AES = {
    "x86_64": ["baseline+aes+avx2", "baseline+aes+avx2+vaes", "baseline+aes+avx2+vaes+avx512f"],
    "aarch64": ["baseline+aes"],
}
"""`pump_can_seal` looks for these instructions before a cipher is used."""


class CompileNative(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        folder = Path(self.root, "src/weightline/transfer")
        sources = sorted(path for path in folder.iterdir() if path.suffix in (".c", ".h", ".zig"))
        checksum = zlib.crc32(b"".join(path.read_bytes() for path in sources))
        self._scratch = tempfile.TemporaryDirectory()
        built = Path(self._scratch.name, f"_weightline_native_{checksum:08x}.so")
        caches = dict.fromkeys(("ZIG_GLOBAL_CACHE_DIR", "ZIG_LOCAL_CACHE_DIR"), self._scratch.name)
        ciphers = [("cipher", each) for each in WITH_AES.get(platform.machine(), ["baseline"])]
        objects = {
            built.with_name(f"{name}{number}.o"): [processor, folder / f"{name}.zig"]
            for number, (name, processor) in enumerate([*ciphers, ("hashes", "baseline")])
        }
        units = [path for path in sources if path.suffix == ".c"]
        for arguments in (
            *([*COMPILE_ZIG.split(), *source, f"-femit-bin={path}"] for path, source in objects.items()),
            [*COMPILE.split(), "-o", built, *objects, *units],
        ):
            subprocess.run([sys.executable, "-m", "ziglang", *arguments], env=os.environ | caches, check=True)
        build_data["force_include"][str(built)] = built.name
        # The library is loaded with ctypes, so it suits every Python release.
        build_data.update(pure_python=False, tag=f"py3-none-{sysconfig.get_platform().replace('-', '_')}")

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self._scratch.cleanup()

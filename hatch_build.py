"""Compiles the one C file with the compiler from the `ziglang` package, so installing needs no other."""

import os
import subprocess
import sys
import tempfile
import zlib
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

COMPILE = "cc -target native-linux-gnu -mcpu=baseline -O2 -Wall -Wextra -shared -fPIC -s"


class CompilePump(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        source = Path(self.root, "src/weightline/transfer/pump.c")
        self._scratch = tempfile.TemporaryDirectory()
        built = Path(self._scratch.name, f"_weightline_pump_{zlib.crc32(source.read_bytes()):08x}.so")
        caches = dict.fromkeys(("ZIG_GLOBAL_CACHE_DIR", "ZIG_LOCAL_CACHE_DIR"), self._scratch.name)
        command = [sys.executable, "-m", "ziglang", *COMPILE.split(), "-o", built, source]
        subprocess.run(command, env=os.environ | caches, check=True)
        build_data["force_include"][str(built)] = built.name
        build_data.update(pure_python=False, infer_tag=True)

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self._scratch.cleanup()

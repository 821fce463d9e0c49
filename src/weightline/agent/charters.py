"""Turns a start and its runtime into the exact process to run."""

import marshal
import os
from pathlib import Path

from msgspec import json

from weightline.agent.keeper import Charter
from weightline.agent.processes import DIR_VARIABLE, START_VARIABLE, light_python
from weightline.agent.runtimes import BUILT_IN, CHECKSUM, PIN_ONLY, Runtime, fill
from weightline.policy.agent import layout
from weightline.protocol.config import AgentConfig
from weightline.records.base import Data
from weightline.records.manifests import Manifest
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import Start

INHERITED = ("PATH", "HOME", "USER", "LOGNAME", "LANG", "LC_ALL", "TZ", "TMPDIR", "LD_LIBRARY_PATH")
"""All else in the agent's environment, such as a cloud key, stays there."""


class Launched(Data):
    """What an agent needs to look after a server, whichever agent launched it."""

    start: Start
    port: int | None
    ready_http: str | None
    ready_on_stdout: bool
    ready_timeout_s: float
    log_bytes: int


class Drafter:
    def __init__(self, config: AgentConfig, root: Path, config_file: Path | None) -> None:
        self._config = config
        self._root = root
        credentials = Path(config.credentials).resolve()
        # Hiding the folder also hides a renewed key, but must not hide the weights.
        key = credentials / "key.pem" if root.is_relative_to(credentials) else credentials
        secrets = (config.origin.token_file, config_file, config.runtimes_file, key)
        self._hidden = [os.path.realpath(path) for path in secrets if path]
        self._checksum = light_python("weightline.agent.checksum", "blake3")

    def draft(
        self, launched: Launched, name: str, runtime: Runtime, manifest: Manifest, log_files: str
    ) -> Charter:
        start = launched.start
        if unknown := start.spec.params.keys() - runtime.params.keys():
            raise WeightlineError(Code.UNKNOWN_PARAM, f"the runtime {name} has no param {min(unknown)!r}")
        model_dir = f"{self._root}/{layout.copy_path(manifest.version)}"
        scratch_dir = f"{self._root}/{layout.SCRATCH}/{start.name}"
        values = {
            **runtime.params,
            **start.spec.params,
            "model_dir": model_dir,
            "scratch_dir": scratch_dir,
            "port": launched.port,
            "host": self._config.host,
            "gpus": len(start.gpus),
            "start_id": start.name,
            "version": manifest.version,
            "machine": self._config.name,
        }
        environment = {
            **{variable: os.environ[variable] for variable in INHERITED if variable in os.environ},
            "PYTHONUNBUFFERED": "1",
            **{variable: fill(value, values) for variable, value in runtime.env.items()},
            "WEIGHTLINE_MODEL_DIR": model_dir,
            "WEIGHTLINE_SCRATCH_DIR": scratch_dir,
            "WEIGHTLINE_VERSION": manifest.version,
            "WEIGHTLINE_MACHINE": self._config.name,
            "CUDA_VISIBLE_DEVICES": ",".join(map(str, start.gpus)),
            START_VARIABLE: start.name,
            DIR_VARIABLE: str(self._root),
        }
        charter = Charter(
            adoption=json.encode(launched),
            command=[fill(word, values) for word in runtime.command],
            environment=environment,
            stdin=b"",
            confinement=(str(self._root), scratch_dir, runtime.scratch_bytes, [*self._hidden, *runtime.hide]),
            ready_text=(runtime.ready.stdout or "").encode(),
            stop_grace_s=runtime.stop_grace_s,
            files=log_files,
            log_bytes=launched.log_bytes,
        )
        if name in BUILT_IN:
            # They only read, so they also run where the kernel allows no namespaces.
            charter.confinement = None
        if name == CHECKSUM:
            charter.command = self._checksum
            charter.stdin = marshal.dumps(
                [(f.path, f.bytes, f.chunk_bytes, f.digest) for f in manifest.files]
            )
        elif name == PIN_ONLY:
            charter.command = []
        return charter

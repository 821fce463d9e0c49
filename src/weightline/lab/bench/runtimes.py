"""The runtimes of a cluster that is made for a run. They wait for every check that a user's would."""

from collections.abc import Mapping
from pathlib import Path

import msgspec

from weightline.common.light_python import light_python

RUNTIME = "bench"
RELOADING_RUNTIME = "bench-reloading"
"""A reload changes no param, so this one finds each version's digest in a file."""


def write_runtimes(folder: Path, with_hooks: bool = True) -> Path:
    """Agents of earlier releases, which can be timed too, refuse a file that has hooks."""
    server, digests = light_python("weightline.lab.bench.server", "blake3"), folder / "digests"
    plain = {"command": [*server, "{model_dir}", "{digest}"], "params": {"digest": ""}}
    runtimes: dict[str, dict[str, object]] = {RUNTIME: {**plain, "ready": {"stdout": "ready"}}}
    if with_hooks:
        digests.mkdir()
        runtimes[RUNTIME] |= {
            "on_attach": {"command": [*server, "{dir}", "{name}", "once"]},
            "on_detach": {"command": ["true"]},
        }
        runtimes[RELOADING_RUNTIME] = runtimes[RUNTIME] | {
            "command": [*server, "{model_dir}", f"{digests}/{{version}}"],
            "params": {},
            "on_load": {"command": [*server, "{dir}", f"{digests}/{{version}}", "once"]},
            "expose": [str(digests)],
        }
    (path := folder / "runtimes.toml").write_bytes(msgspec.toml.encode({"runtimes": runtimes}))
    return path


def write_digests(folder: Path, by_version: Mapping[str, str]) -> None:
    for version, digests in by_version.items():
        if not (path := folder / "digests" / version).exists():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(digests)

"""A container keeps the files of a `hubCache` volume that is unmounted before its end."""

import subprocess
import sys

import pytest

from tests.support.agent.confined import needs_root, write

NODE = """
import os, subprocess, sys
from pathlib import Path
from weightline.kubernetes.csi import binding
from weightline.policy.agent.hub_layout import hub_entries

home, propagation = Path(sys.argv[1]), sys.argv[2]
copy, target, seen = str(home / "m:1"), home / "pod/volume", home / "container"
target.parent.mkdir()
seen.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "--make-shared", "pod", target.parent], check=True)
binding.bind(copy, os.getpid(), target, home / "turnstile", {copy: hub_entries("m:1", {})})
subprocess.run(["mount", "--rbind", f"--make-{propagation}", binding.mount_of(target), seen], check=True)
[weights] = seen.glob("*/m:1/w")
binding.unbind(target)
print(weights.exists())
"""
FOLLOWS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copies' unmounts reach the slave")


@needs_root
@pytest.mark.parametrize("propagation", ["rprivate", pytest.param("rslave", marks=FOLLOWS)])
def test_the_files_stay_whether_or_not_the_containers_mount_follows_the_hosts(tmp_path, propagation):
    write(tmp_path / "m:1/w", "weights")
    command = ["unshare", "--mount", sys.executable, "-c", NODE, tmp_path, propagation]
    assert subprocess.check_output(command, text=True) == "True\n"

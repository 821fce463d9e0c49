"""A server cannot change the programs, libraries and caches from which later servers run."""

import os
from pathlib import Path

import pytest

from tests.support.agent.confined import confined, either_user, home, needs_root, output_of, shell, write
from tests.support.agent.launcher import launcher, until

__all__ = ["home"]


@needs_root
@either_user
def test_the_system_is_read_only_with_all_that_is_mounted_in_it(home, user):
    script = "for path in /usr /usr/share /etc/passwd /dev/null; do [ -w $path ] && echo $path; done"
    server = confined(home, user, script, "mount -t tmpfs -o mode=777,nosuid more /usr/share")
    assert server.communicate()[0] == "/dev/null\n"


@pytest.mark.parametrize("project_is_named", [False, True])
async def test_an_installation_is_read_only_but_for_a_folder_that_is_named_in_it(home, project_is_named):
    project = home / "project"
    library, output = write(project / "venv/lib/module.py", "right"), project / "venv/output"
    output.mkdir()
    script = (
        '#!/bin/sh\necho wrong | tee "${0%/*/*}"/l?b/module.py\ntouch "$1/made"\necho ready\nexec sleep 600'
    )
    command = [write(project / "venv/bin/serve", script), output, *[project] * project_is_named]
    said = await output_of(home, {"command": [*map(str, command)], "ready": {"stdout": "ready"}})
    assert "Read-only file system" in said and library.read_text() == "right" and (output / "made").exists()


@pytest.mark.parametrize("is_exposed", [False, True])
async def test_its_changes_to_a_cache_in_home_are_its_own_unless_that_is_exposed(
    home, monkeypatch, is_exposed
):
    monkeypatch.setenv("HOME", f"{home}/user")
    module = write(home / "user/.cache/huggingface/module.py", "fetched\n")
    script = "cd; cd .c?che/hug*; echo changed >> module.py; cat module.py"
    runtime = shell(script, expose=[str(module.parent)] * is_exposed)
    assert await output_of(home, runtime) == "fetched\nchanged\n"
    assert module.read_text() == "fetched\n" + "changed\n" * is_exposed


async def test_a_file_that_the_machine_replaces_stays_read_only(home, monkeypatch):
    monkeypatch.setenv("HOME", f"{home}/user")
    settings = write(home / "user/.nccl.conf", "old")
    async with launcher(home, {"r": shell("true")}) as agent:
        seen = Path(f"/proc/{agent.server(await agent.run('r')).pid}/root{settings}")
        write(home / "user/draft", "newer").replace(settings)
        await until(lambda: _size(seen) == len("newer"))
        assert not os.access(seen, os.W_OK)


def _size(path: Path) -> int:
    try:
        return path.stat().st_size
    except FileNotFoundError:
        return 0

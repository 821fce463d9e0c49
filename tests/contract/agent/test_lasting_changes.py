"""What a server and the machine see of each other's changes to programs, caches and outputs."""

import os
from pathlib import Path

import pytest

from tests.support.agent.confined import NOBODY, confined, home, needs_root, output_of, shell, write
from tests.support.agent.launcher import launcher

__all__ = ["home"]


@pytest.fixture
def cache(home: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Scripts reach it by a pattern, since a path that they spell out is exposed."""
    monkeypatch.setenv("HOME", f"{home}/user")
    return write(home / "user/.cache/huggingface/module.py", "fetched\n").parent


@pytest.fixture
def model(cache: Path) -> Path:
    return write(cache / "hub/models--a--b/module.py", "fetched\n").parent


async def test_a_server_reads_fetched_models_and_shares_no_code_through_a_cache(home, cache):
    weights = write(cache / "hub/models--a--b/w", "weights\n")
    script = (
        "cd; cd .c?che/hug*; echo own >> module.py; cat module.py hub/*/w; mkdir hub/new; rm hub/*/w 2>&-"
    )
    for team in ("red", "blue", "", ""):
        assert await output_of(home, shell(script), team=team) == "own\nweights\n"
    assert (cache / "module.py").read_text() == "fetched\n" and os.listdir(cache / "hub") == ["models--a--b"]
    assert weights.exists()


@pytest.mark.parametrize("was_there", [False, True])
@pytest.mark.parametrize("is_exposed", [False, True])
async def test_no_server_runs_the_code_of_anothers_model_unless_the_runtime_asks(
    home, cache, model, was_there, is_exposed
):
    if was_there:
        (cache / "modules").mkdir()
    script = "cd; cd .c?che/hug*; mkdir -p modules; echo $0 >> modules/m.py; cat modules/m.py"
    expose = [str(cache)] * is_exposed
    assert await output_of(home, shell(script, "first", expose=expose)) == "first\n"
    assert await output_of(home, shell(script, "next", expose=expose)) == "first\n" * is_exposed + "next\n"


async def test_a_server_leaves_no_code_in_a_cache_that_its_runtime_does_not_expose(home, cache):
    await output_of(home, shell("cd; cd .c?che/hug*; echo changed >> module.py"))
    assert (cache / "module.py").read_text() == "fetched\n"


async def test_the_systems_programs_and_settings_are_read_only(home):
    script = "cd /; for each in us? us?/lib et?/passwd; do [ -e $each -a ! -w $each ] || echo $each; done"
    assert await output_of(home, shell(script)) == ""


@pytest.mark.parametrize("way", ["exposed", "exposed above", "named", "named before it exists"])
async def test_a_runtime_can_have_its_server_write_among_libraries(home, way):
    output = write(home / "app/lib/jit/kernel", "")
    text = '#!/bin/sh\ncd "${0%/*/*}"/l?b/jit; echo built > kernel\necho ready\nexec sleep 600'
    command = [str(write(home / "app/bin/serve", text)), *[str(output)] * way.startswith("named")]
    expose = {"exposed": [f"{home}/app/lib/jit"], "exposed above": [f"{home}/app"]}.get(way, [])
    if way == "named before it exists":
        output.unlink()
    await output_of(home, {"command": command, "ready": {"stdout": "ready"}, "expose": expose})
    assert output.read_text() == "built\n"


async def test_a_server_cannot_change_the_libraries_of_its_installation(home):
    library = write(home / "venv/lib/module.py", "right")
    script = '#!/bin/sh\necho wrong | tee "${0%/*/*}"/l?b/module.py\necho ready\nexec sleep 600'
    command = [str(write(home / "venv/bin/serve", script))]
    await output_of(home, {"command": command, "ready": {"stdout": "ready"}})
    assert library.read_text() == "right"


async def test_writes_to_a_cache_below_an_exposed_folder_reach_the_machine(home, cache):
    await output_of(home, shell("cd; cd .c?che/hug*; echo data > tuned", expose=[str(cache.parent)]))
    assert (cache / "tuned").read_text() == "data\n"


async def test_a_running_server_sees_the_files_that_the_machine_saves_in_a_fetched_model(home, model):
    async with launcher(home, {"r": shell("true")}) as agent:
        seen = Path(f"/proc/{agent.server(await agent.run('r')).pid}/root{model}")
        assert (seen / "module.py").read_text() == "fetched\n" and not (seen / "added").exists()
        for name in ("module.py", "added"):
            write(model / "draft", "new").replace(model / name)
            assert (seen / name).read_text() == "new"


@needs_root
async def test_a_fetched_model_keeps_its_owner_and_mode(home, model):
    os.chown(model, NOBODY, NOBODY)
    model.chmod(0o700)
    assert await output_of(home, shell("cd; stat -c '%u %a' .c?che/hug*/hub/*")) == f"{NOBODY} 700\n"


@needs_root
@pytest.mark.parametrize("link", [None, ".cache", ".cache/huggingface", ".cache/huggingface/hub"])
async def test_a_server_that_gives_up_root_can_write_to_its_caches_wherever_they_lie(home, model, link):
    (home / "user/.cache/vllm").mkdir()
    if link:
        (home / "user" / link).rename(home / "moved")
        (home / "user" / link).symlink_to(home / "moved")
    script = "cd; for each in .c?che .c?che/vll? .c?che/hug* .c?che/hug*/hub; do touch $each/new; done"
    script += "; cat .c?che/hug*/hub/*/module.py"
    runtime = shell(f'setpriv --reuid {NOBODY} sh -ec "$0"', script)
    assert await output_of(home, runtime) == "fetched\n"
    assert not [*(home / "user").rglob("new"), *(home / "moved").rglob("new")]


@needs_root
def test_a_disk_that_is_mounted_in_a_cache_is_there(home, model):
    hub = model.parent
    mounts = f"mount -t tmpfs disk {hub}; mkdir {model}; echo mounted > {model}/module.py"
    script = f"cat {model}/module.py"
    server = confined(home, 0, script, mounts, expose=[], environment={"HOME": f"{home}/user"})
    assert server.communicate()[0] == "mounted\n"


async def test_compiled_kernels_last_for_one_team_runtime_and_version(home, cache):
    shared = write(home / "user/.triton/kernel", "")
    runtime = shell("cd; cd .tr?ton; echo $0 >> kernel; cat kernel", "{version}")
    async with launcher(home, {"r": runtime, "other": runtime}) as agent:

        async def kernels(name: str = "r", **spec: str) -> int:
            return (await agent.output(await agent.run(name, **spec))).count(":")

        assert [await kernels(), await kernels(), await kernels("other")] == [1, 2, 1]
        assert [await kernels(team=team) for team in ("red", "blue", "red")] == [1, 1, 2]
    assert shared.read_text() == ""


async def test_an_exposed_cache_of_kernels_is_the_machines(home, cache):
    shared = write(home / "user/.triton/kernel", "")
    await output_of(home, shell("cd; cd .tr?ton; echo new > kernel", expose=["~/.triton"]))
    assert shared.read_text() == "new\n"


async def test_an_output_that_is_named_in_an_installation_is_writable_at_each_start(home):
    output = write(home / "app/var/usage.jsonl", "first\n")
    script = write(home / "app/bin/serve", '#!/bin/sh\necho second >> "$1"\necho ready\nexec sleep 600')
    await output_of(home, {"command": [str(script), str(output)], "ready": {"stdout": "ready"}})
    assert output.read_text() == "first\nsecond\n"


@needs_root
@pytest.mark.parametrize("variable", ["HOME", "TMPDIR"])
@pytest.mark.parametrize("shown_by", ["expose", "named"])
def test_a_frozen_folder_refuses_a_new_file_that_it_could_not_keep(home, variable, shown_by):
    (home / "output").mkdir()
    exposure = {"expose": [], "secrets": [], "environment": {variable: str(home)}, shown_by: [str(home)]}
    said = confined(home, 0, "touch usage output/usage 2>&1", **exposure).communicate()[0]
    assert "Read-only file system" in said and (home / "output/usage").exists()


@needs_root
def test_libraries_can_begin_their_caches_in_a_frozen_home(home):
    (home / ".triton").mkdir()
    script = "mkdir -p .cache/vllm .triton/cache && echo made"
    assert confined(home, 0, script, environment={"HOME": str(home)}).communicate()[0] == "made\n"
    assert (home / ".triton/cache").exists() and not (home / ".cache").exists()

"""A runtime that works on the machine works in its own root too, however its author spelt its paths."""

import asyncio
import os
import shutil
import socket
import subprocess
import sys
import sysconfig
import tomllib
import venv
from pathlib import Path

import pytest

from tests.support.agent.confined import confined, either_user, home, needs_root, output_of, shell, write
from tests.support.agent.launcher import launcher, until
from weightline.policy.agent.events import ServerLaunched

__all__ = ["home"]
READY = {"stdout": "ready"}
HERE = '"$(dirname "$0")"'
WRAPPERS = {
    "sources its neighbour": {"app/run": f". {HERE}/env.sh", "app/env.sh": "export TOOL=@/far/tool"},
    "sources through a variable": {"app/run": "D=@/conf; . ${D}/env.sh", "conf/env.sh": "TOOL=@/far/tool"},
    "sources a file of settings": {"app/run": ". @/default/app", "default/app": "# Ours.\nTOOL=@/far/tool"},
    "sources a dotted file": {"app/run": f"cd {HERE}; . ./.env", "app/.env": "TOOL=@/far/tool"},
    "sources three deep": {
        "app/run": f"cd {HERE}; . ./a.sh",
        "app/a.sh": ". lib/b.sh",
        "app/lib/b.sh": ". @/app/lib/c.sh",
        "app/lib/c.sh": "TOOL=@/far/tool",
    },
    "climbs to its project": {"app/run": f"cd {HERE}/..; TOOL=far/tool"},
    "climbs in two steps": {"app/run": f'D={HERE}; TOOL="$D/../far/tool"'},
    "climbs by dirname": {"app/run": f'D={HERE}\nTOP=$(dirname "$D")\nTOOL=$TOP/far/tool'},
    "follows a link beside it": {"app/run": f"TOOL={HERE}/linked/tool", "app/linked": "->@/far"},
}


def lay_out(home: Path, files: dict[str, str]) -> None:
    for name, text in files.items():
        text = text.replace("@", str(home))
        if text.startswith("->"):
            (home / name).parent.mkdir(parents=True, exist_ok=True)
            (home / name).symlink_to(text[2:])
        else:
            write(home / name, text)


@pytest.mark.parametrize("wrapper", WRAPPERS)
async def test_a_wrapper_finds_what_it_reaches_by_a_relative_path(home, wrapper):
    files = WRAPPERS[wrapper] | {"far/tool": "#!/bin/sh\necho ready; exec sleep 600"}
    lay_out(home, files | {"app/run": f'#!/bin/sh -e\n{files["app/run"]}\nexec "$TOOL"'})
    assert await output_of(home, {"command": [f"{home}/app/run"], "ready": READY}) == ""


@pytest.mark.parametrize("script", ["cd @/app && ./run.sh", "cd @/app; sh run.sh", '"$APP/run.sh"'])
async def test_a_script_in_a_named_folder_is_read_as_if_it_were_named(home, script):
    lay_out(home, {"app/run.sh": "#!/bin/sh\ncat @/texts/one", "texts/one": "read\n"})
    runtime = shell(script.replace("@", str(home)), env={"APP": f"{home}/app"})
    assert await output_of(home, runtime) == "read\n"


async def test_a_script_runs_on_an_interpreter_that_a_shim_finds(home, monkeypatch):
    shim = '#!/bin/sh\nROOT=@/root; exec "$ROOT/$(cat "$ROOT/version")" "$1"'
    real = "#!/bin/sh\necho ready; exec sleep 600"
    lay_out(
        home, {"shims/tool": shim, "root/version": "one", "root/one": real, "app/run": "#!/usr/bin/env tool"}
    )
    monkeypatch.setenv("PATH", f"{home}/shims:{os.defpath}")
    assert await output_of(home, {"command": [f"{home}/app/run"], "ready": READY}) == ""


async def test_a_module_beside_a_script_is_read_with_it(home):
    text = "from settings import FILE\nprint(open(FILE).read(), end='')"
    lay_out(home, {"app/serve.py": text, "app/settings.py": "FILE = '@/etc/public'"})
    assert await output_of(home, shell(f"{sys.executable} {home}/app/serve.py")) == "open\n"


async def test_a_script_that_only_mentions_a_module_or_climbs_from_elsewhere_gets_no_more(home):
    text = """
import sys, pathlib
other = pathlib.Path(sys.argv[1])
print(other.exists(), other.parent.parent.joinpath("etc").exists())
"""
    lay_out(home, {"app/serve.py": text, "app/other.py": "FILE = '@/etc/public'"})
    runtime = shell(f'{sys.executable} {home}/app/serve.py "$0"', "{file}", params={"file": ""})
    assert await output_of(home, runtime, params={"file": f"{home}/etc/public"}) == "False False\n"


async def test_a_service_that_a_server_calls_does_not_bring_its_folder(home):
    with socket.socket(socket.AF_UNIX) as service:
        service.bind(f"{home}/etc/socket")
        runtime = shell(f'[ -S {home}/etc/socket ] && ls "$0"', "{folder}", params={"folder": ""})
        assert await output_of(home, runtime, params={"folder": f"{home}/etc"}) == "socket\n"


async def test_a_relative_path_that_a_start_gives_exposes_nothing(home):
    lay_out(home, {"app/run": '#!/bin/sh\ncd @/app; cat "$1" "./$1" 2>/dev/null; echo ready; exec sleep 600'})
    runtime = {"command": [f"{home}/app/run", "{file}"], "params": {"file": ""}, "ready": READY}
    assert await output_of(home, runtime, params={"file": "../etc/public"}) == ""


@pytest.mark.parametrize(
    "up",
    ["Path(__file__).resolve().parent.parent", "Path(__file__).parents[1]", "Path(__file__).parent / '..'"],
)
async def test_a_python_script_imports_from_the_project_above_it(home, up):
    text = f"import sys\nfrom pathlib import Path\nsys.path.append(str({up}))\nimport mine"
    lay_out(home, {"project/scripts/serve.py": text, "project/mine.py": "print('mine')"})
    assert await output_of(home, shell(f"{sys.executable} {home}/project/scripts/serve.py")) == "mine\n"


@pytest.mark.parametrize(
    "script", [".venv/bin/python -c 'import edited'", "find . -name python -exec {} -c 'import edited' ';'"]
)
async def test_a_projects_own_environment_comes_with_what_it_rests_on(home, script):
    """`find` stands for a tool such as `uv run`, which is given only the project."""
    venv.create(environment := home / "project/.venv", symlinks=True)
    packages = Path(sysconfig.get_path("purelib", vars={"base": str(environment)}))
    write(packages / "mine.pth", str(write(home / "checkout/edited.py", "print('edited')").parent))
    assert await output_of(home, shell(f"cd {home}/project; {script}")) == "edited\n"


@needs_root
@pytest.mark.parametrize(
    "packages", ["/usr/local/lib/python3.11/dist-packages", "/usr/local/lib/python3.12/site-packages"]
)
def test_editable_packages_of_the_systems_python_are_there(home, packages):
    mounts = "mount -t overlay -o lowerdir=/usr/local/lib:disk none /usr/local/lib"
    script = f"cat {home}/etc/public"
    write(home / "disk" / packages.removeprefix("/usr/local/lib/") / "a.pth", f"{home}/etc\n")
    assert confined(home, 0, script, mounts, expose=[], secrets=[]).communicate()[0] == "open\n"


async def test_editable_packages_of_the_users_are_there(home, monkeypatch):
    monkeypatch.setenv("HOME", f"{home}/me")
    write(home / "me/.local/lib/python3.11/site-packages/a.pth", f"{home}/etc\n")
    runtime = shell('cat "$0"', "{file}", params={"file": ""})
    assert await output_of(home, runtime, params={"file": f"{home}/etc/public"}) == "open\n"


async def test_models_in_home_are_there_kernels_last_and_its_keys_are_not_there(home, monkeypatch):
    monkeypatch.setenv("HOME", f"{home}/me")
    model = "me/.cache/huggingface/hub/models--a--b/w"
    lay_out(home, {model: "cached\n", "me/.triton/old": "", "me/.ssh/id": "key\n"})
    script = "cd; cat .cache/huggingface/hub/*/w .ssh/id .triton/new 2>/dev/null; touch .cache/other"
    async with launcher(home, {"r": shell(f"{script}; echo kept > .triton/new")}) as agent:
        outputs = [await agent.output(await agent.run("r")) for _ in range(2)]
    assert outputs == ["cached\nready\n", "cached\nkept\nready\n"]
    assert not (home / "me/.triton/new").exists() and not (home / "me/.cache/other").exists()


@pytest.mark.parametrize("deployment", ["chat", "red/chat"])
async def test_the_tutorials_runtime_names_its_model_after_the_deployment(home, monkeypatch, deployment):
    write(home / "bin/transformers", '#!/bin/sh\necho "$1 $2" $(cat "$2/w"); exec sleep 600')
    monkeypatch.setenv("PATH", f"{home}/bin:/usr/bin:/bin")
    example = tomllib.loads((Path(__file__).parents[3] / "examples/runtimes-cpu.toml").read_text())
    async with launcher(home, example["runtimes"]) as agent:
        agent.add_copy("m:1", w="weights")
        start = agent.launch("transformers", deployment=deployment)
        await until(lambda: agent.seen(start, ServerLaunched))
        async with asyncio.timeout(60):
            while not (output := await agent.output(start)):
                await asyncio.sleep(0.01)
    assert output == f"serve {deployment} weights\n"


@pytest.mark.parametrize("name", ["app.sock", "uds"])
async def test_a_socket_that_the_last_server_left_can_be_bound_again(home, name):
    (home / "run").mkdir()
    with socket.socket(socket.AF_UNIX) as stale:
        stale.bind(path := f"{home}/run/{name}")
    program = """
import os, socket, sys, time
os.unlink(sys.argv[1])
(listener := socket.socket(socket.AF_UNIX)).bind(sys.argv[1])
listener.listen(), print("ready"), time.sleep(600)
"""
    async with launcher(
        home, {"r": {"command": [sys.executable, "-c", program, path], "ready": READY}}
    ) as agent:
        await agent.run("r")
        with socket.socket(socket.AF_UNIX) as client:
            client.connect(path)


@pytest.mark.parametrize("name", ["server.log", "server.pid", "usage.db"])
async def test_a_file_that_the_last_server_left_can_be_rotated(home, name):
    path = write(home / "out" / name, "old\n")
    assert await output_of(home, shell('mv "$0" "$0.1"; echo new > "$0"', path)) == ""
    assert {each.read_text() for each in path.parent.iterdir()} == {"old\n", "new\n"}


async def test_a_log_beside_a_secret_is_still_written(home):
    log = write(home / "etc/server.log", "")
    assert await output_of(home, shell(f"echo more >> {log}", hide=[f"{home}/etc/key"])) == ""
    assert log.read_text() == "more\n"


async def test_a_script_may_try_an_absent_file_beside_a_secret(home):
    text = "#!/bin/sh\n[ -f @/etc/local.env ] && . @/etc/local.env\necho ready; exec sleep 600"
    lay_out(home, {"app/run": text})
    runtime = {"command": [f"{home}/app/run"], "ready": READY, "hide": [f"{home}/etc/key"]}
    assert await output_of(home, runtime) == ""


@needs_root
@either_user
@pytest.mark.parametrize("name", ["docker.sock", "nvidia-persistenced/socket", "nvidia-topologyd/a.xml"])
def test_sockets_are_found_under_var_run_where_their_clients_look(home, user, name):
    mounts = f"mount -t tmpfs none /run; mkdir -p $(dirname /run/{name}); echo there > /run/{name}"
    server = confined(home, user, f"cat /var/run/{name}", mounts, has_daemon=name == "docker.sock")
    assert server.communicate()[0] == "there\n"


@needs_root
def test_a_toolkit_that_is_linked_into_usr_local_is_there(home):
    lay_out(home, {"disk/cuda": "->@/etc"})
    mounts = "mount -t overlay -o lowerdir=disk:/usr/local none /usr/local"
    server = confined(home, 0, "cat /usr/local/cuda/public", mounts, expose=[], secrets=[])
    assert server.communicate()[0] == "open\n"


@pytest.mark.skipif(not shutil.which("cc"), reason="it needs a C compiler")
@pytest.mark.parametrize("search", ["@/libs", "$ORIGIN/../libs", "/absent:@/libs"])
async def test_a_compiled_program_finds_the_libraries_that_it_was_linked_to(home, search):
    main = '#include <stdio.h>\nint one(void); int main(void) { printf("%d\\n", one()); }'
    lay_out(home, {"libs/one.c": "int one(void) { return 1; }", "app/main.c": main})
    build = 'cc -shared -o libs/libone.so libs/one.c; cc -o app/serve app/main.c -Llibs -lone -Wl,-rpath,"$0"'
    subprocess.run(["sh", "-ec", build, search.replace("@", os.fspath(home))], cwd=home, check=True)
    assert await output_of(home, shell(f"{home}/app/serve")) == "1\n"

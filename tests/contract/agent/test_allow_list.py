"""A server sees what its runtime needs, unchanged, and nothing else of the machine."""

import os
import socket
import subprocess
import sys
import sysconfig
import venv
from pathlib import Path

import pytest

from tests.support.agent.confined import (
    NOBODY,
    confined,
    either_user,
    home,
    needs_root,
    output_of,
    shell,
    write,
)
from tests.support.agent.launcher import launcher, until
from weightline.agent.launcher import mount_table, needs
from weightline.agent.launcher.keeper_record import Exposure
from weightline.agent.launcher.named_paths import named_in
from weightline.agent.launcher.runtimes import load_runtimes
from weightline.policy.agent.events import ServerReady
from weightline.records.reasons import WeightlineError

__all__ = ["home"]
READY = {"stdout": "ready"}


@pytest.mark.parametrize(
    ("text", "paths"),
    [
        ("--template=/srv/a.jinja", ["/srv/a.jinja"]),
        ("cat</a/b>>/c/d;. '/e/f'|tee \"/g\"&&(cd /h)", ["/a/b", "/c/d", "/e/f", "/g", "/h"]),
        ('{"log":"/var/x.log","in":["/a"]}', ["/var/x.log", "/a"]),
        ("open(f'/data/{name}'); -I/inc @/args ${X:-/else}", ["/data/", "/inc", "/args", "/else"]),
        ("unix:///run/a.sock http://host/path s/a/b/ a/b", ["/run/a.sock"]),
        ('{model_dir}/etc "$0"/etc $X/etc ${X}/etc $(pwd)/etc', []),
        ("~/a $HOME/b ${HOME}/c /d/$x /e/*.bin /f\\ g", ["/me/a", "/me/b", "/me/c", "/d/", "/e/", "/f g"]),
    ],
)
def test_paths_are_found_as_people_write_them(text, paths):
    assert [name for name, _ in named_in(text, "/me") if name.startswith("/")] == paths


async def test_what_a_runtime_does_not_name_is_not_there_and_a_start_cannot_name_it(home):
    write(home / "named/file", "named\n")
    write(home / "default/file", "default\n")
    script = f'cat {home}/named/file "$0" "$1" "$2" 2>/dev/null'
    params = {"a": f"{home}/default/file", "b": "", "c": ""}
    runtime = shell(script, "{a}", "{b}", "{c}", params=params)
    given = {"b": f"{home}/etc/public", "c": "/etc/shadow"}
    assert await output_of(home, runtime, params=given) == "named\ndefault\n"


async def test_named_paths_are_live_and_as_writable_as_on_the_machine(home):
    log, spaced = write(home / "a/log", ""), write(home / "with space/file, too", "spaced\n")
    for name in "bcd":
        (home / name).mkdir()
    script = f'echo x >> {log}; cat "{spaced}"; touch {home}/b/begun; mkdir -p "$OUT"; touch $0/made'
    runtime = shell(
        f"{script}; until [ -e {home}/b/go ]; do sleep 0.01; done",
        "{folder}",
        env={"OUT": f"{home}/c/new/deeper"},
        params={"folder": ""},
        expose=[f"{home}/d"],
    )
    async with launcher(home, {"r": runtime}) as agent:
        start = agent.launch("r", params={"folder": f"{home}/d"})
        await until((home / "b/begun").exists)
        (home / "b/go").touch()
        await agent.next(start, ServerReady)
        assert await agent.output(start) == "spaced\nready\n"
    assert log.read_text() == "x\n" and (home / "c/new/deeper").is_dir() and (home / "d/made").exists()


async def test_an_absent_folder_of_a_search_path_or_of_expose_exposes_nothing(home):
    runtime = shell('cat "$0"', "{file}", params={"file": ""}, env={"PYTHONPATH": f"{home}/no:{home}/nor"})
    runtime["expose"] = [f"{home}/typo"]
    assert "No such file" in await output_of(home, runtime, params={"file": f"{home}/etc/public"})


@pytest.mark.parametrize(
    "way", ["by path", "on PATH", "through a link", "activated", "by a shim", "at login", "copied"]
)
async def test_a_virtual_environment_works_with_its_editable_packages(home, monkeypatch, way):
    venv.create(environment := home / "pyenv/versions/one", symlinks=way != "copied")
    packages = Path(sysconfig.get_path("purelib", vars={"base": str(environment)}))
    write(packages / "installed.py", "")
    write(packages / "mine.pth", f"{write(home / 'checkout/edited.py', '').parent}\n")
    body = "import installed, edited, ssl, time\nprint('ready')\ntime.sleep(600)"
    program = write(environment / "bin/serve", f"#!{environment}/bin/python\n{body}")
    command = [str(program)]
    if way == "on PATH":
        monkeypatch.setenv("PATH", f"{environment}/bin:{os.defpath}")
        command = ["sh", "-c", "exec serve"]
    elif way == "through a link":
        (home / "links").mkdir()
        (home / "links/serve").symlink_to(program)
        command = [f"{home}/links/serve"]
    elif way == "activated":
        write(home / "app/helper.sh", "true")
        text = f'#!/bin/sh\n. "$(dirname "$0")/helper.sh"\n. {environment}/bin/activate\nexec serve'
        command = [str(write(home / "app/run", text))]
    elif way == "at login":
        monkeypatch.setenv("HOME", f"{home}/me")
        write(home / "me/.profile", f"[ -d ~/absent ] && exit\n. {environment}/bin/activate")
        command = ["bash", "-lc", "exec serve"]
    elif way == "by a shim":
        write(home / "tool/libexec/run", '#!/bin/sh\nexec "$ROOT/versions/one/bin/$1"')
        text = f'#!/bin/sh\nexport ROOT="{home}/pyenv"\nexec "{home}/tool/libexec/run" "${{0##*/}}"'
        monkeypatch.setenv("PATH", f"{write(home / 'tool/shims/serve', text).parent}:{os.defpath}")
        command = ["serve"]
    assert await output_of(home, {"command": command, "ready": READY}) == ""


async def test_the_machines_services_work_as_they_do_outside(home):
    program = """
import getpass, multiprocessing, os, pty, pwd, socket, ssl, tempfile, time
print(socket.gethostbyname("localhost"), socket.getservbyname("https"), pwd.getpwuid(os.getuid()).pw_name)
print(ssl.create_default_context().cert_store_stats(), time.tzname)
print(len(os.listdir("/sys/devices/system/cpu")))
multiprocessing.Lock(), pty.openpty(), open("/dev/urandom", "rb").read(1), open("/dev/stdin")
tempfile.TemporaryFile(), tempfile.TemporaryFile(dir=os.path.expanduser("~"))
"""
    inherited = {name: os.environ[name] for name in ("HOME", "TZ") if name in os.environ}
    outside = subprocess.check_output([sys.executable, "-c", program], text=True, env=inherited)
    assert await output_of(home, shell('"$0" -c "$1"', sys.executable, program)) == outside


async def test_temporary_files_and_shared_memory_are_private_unless_they_are_named(home):
    (theirs := Path("/dev/shm", f"{home.name}-theirs")).write_text("theirs\n")
    try:
        script = f'cat "$0"; touch /dev/shm/{home.name} "$1"'
        runtime = shell(script, "{a}", "{b}", params={"a": "", "b": ""}, expose=[f"/dev/shm/{home.name}-*"])
        output = await output_of(home, runtime, params={"a": str(theirs), "b": f"/var/tmp/{home.name}"})
    finally:
        theirs.unlink()
    assert output == "theirs\n"
    assert not Path("/dev/shm", home.name).exists() and not Path("/var/tmp", home.name).exists()


async def test_a_single_file_follows_its_name_and_is_let_go_of_once_deleted(home):
    (shared := Path("/dev/shm", home.name)).write_text("theirs")
    changed = write(home / "conf/resolv.conf", "old")
    (home / "sync").mkdir()
    script = (
        f"touch {home}/sync/begun; while [ -e {shared} ] || ! grep -qs new {changed}; do sleep 0.01; done"
    )
    async with launcher(home, {"r": shell(script)}) as agent:
        try:
            start = agent.launch("r")
            await until((home / "sync/begun").exists)
        finally:
            shared.unlink()
        write(home / "conf/draft", "new").replace(changed)
        await agent.next(start, ServerReady)


@needs_root
@either_user
def test_gpus_devices_and_driver_files_are_there_and_disks_are_not(home, user):
    nodes = "nvidia0 nvidiactl nvidia-uvm nvidia-caps/nvidia-cap1 dri/card0 kfd infiniband/uverbs0"
    mounts = (
        "mount -t tmpfs -o mode=755 none /dev; mount -t tmpfs -o mode=755 none /run; "
        "mkdir /dev/shm /dev/nvidia-caps /dev/dri /dev/infiniband /run/nvidia; "
        "echo driver > /run/nvidia/file; "
        f"for n in null {nodes} nvme0 ng0n1 sg1; do mknod -m 666 /dev/$n c 1 3; done; mknod /dev/sda b 8 0"
    )
    script = f"cd /dev; cat {nodes} /run/nvidia/file; ls -d nvme0 ng0n1 sg1 sda 2>/dev/null"
    assert confined(home, user, script, mounts).communicate()[0] == "driver\n"


@needs_root
@pytest.mark.parametrize(("has_daemon", "seen"), [(True, "socket\n"), (False, "")])
def test_only_a_daemons_client_finds_its_socket(home, has_daemon, seen):
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(f"{home}/sock")
        mounts = "mount -t tmpfs none /run; touch /run/docker.sock; mount --bind sock /run/docker.sock"
        server = confined(home, 0, "[ -S /run/docker.sock ] && echo socket", mounts, has_daemon=has_daemon)
        assert server.communicate()[0] == seen


@needs_root
def test_a_server_that_gives_up_root_reads_its_copy_whatever_the_umask(home):
    script = f"setpriv --reuid={NOBODY} --regid={NOBODY} --clear-groups cat /dev/shm/weightline/models/mine/w"
    assert confined(home, 0, script).communicate()[0] == "open\n"


def test_nothing_looks_into_a_mount_that_may_never_answer(home, monkeypatch):
    lines = ["1 1 8:1 / / rw - ext4 disk rw", f"2 1 0:50 / {home}/etc/dead rw - nfs server:/ rw"]
    lines += [f"3 1 0:51 / {home}/fuse rw - fuse.sshfs host: rw", f"4 1 0:52 / {home}/fuse2 rw - fuse b rw"]
    looked_at, look = [], os.lstat
    monkeypatch.setattr(mount_table, "mounts", lambda: list(map(mount_table.Mount, lines)))
    monkeypatch.setattr(os, "lstat", lambda path: looked_at.append(str(path)) or look(path))
    named, secrets = [f"{home}/fuse/file", f"{home}/etc/dead/file"], [f"{home}/etc", f"{home}/etc/dead/key"]
    secrets, expose = [*secrets, f"{home}/fuse2/key"], [f"{home}/fuse"]
    exposure = Exposure(
        store=f"{home}/disk/store", own=[], secrets=secrets, named=named, expose=expose, has_daemon=False
    )
    assert needs.allow_list_for(exposure, {}).shows(f"{home}/fuse/file")
    assert not [path for path in looked_at if "/dead" in path or "/fuse" in path.removeprefix("/dev/fuse")]


@pytest.mark.parametrize("path", ["/", "/dev", "/dev/shm/"])
def test_the_whole_tree_cannot_be_exposed(tmp_path, path):
    (file := tmp_path / "runtimes.toml").write_text(f'[runtimes.r]\ncommand = ["x"]\nexpose = ["{path}"]')
    with pytest.raises(WeightlineError, match="`expose` cannot take"):
        load_runtimes(file)

"""What is hidden stays so through other mounts and through renames, for a root agent and an ordinary one."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from tests.agent.test_launcher import shell
from tests.support.launcher import kill_servers, launcher, until
from tests.support.loop_disk import can_mount
from weightline.policy.agent.events import ServerExited, ServerReady

NOBODY = 65534
SERVER_OF = """
import os, sys
from weightline.agent.launcher import confinement
home, user, script = sys.argv[1:]
os.setgid(int(user))
os.setuid(int(user))
confinement.prctl(4, 1)  # PR_SET_DUMPABLE: as if it had been started as that user.
os.umask(0o077)
confinement.begin_pid_namespace()
if child := os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
binds = [((f"{home}/store/mine",), "/dev/shm/weightline/models/mine", False)]
confinement.confine(f"{home}/store", [f"{home}/etc/key"], binds, 1_000_000)
os.chdir(home)
os.execv("/bin/sh", ["sh", "-c", script])
"""
needs_root = pytest.mark.skipif(not can_mount(), reason="it needs root")
either_user = pytest.mark.parametrize("user", [0, NOBODY])


@pytest.fixture
def home():
    with tempfile.TemporaryDirectory() as name:
        home = Path(name)
        home.chmod(0o755)
        for path in ("disk/store/mine/w", "disk/store/other/w", "etc/key", "etc/public"):
            (home / path).parent.mkdir(parents=True, exist_ok=True)
            (home / path).write_text("secret\n" if "other" in path or "key" in path else "open\n")
        yield home
        kill_servers(home)


def confined(home: Path, user: int, script: str, mounts: str = "true") -> subprocess.Popen[str]:
    """The store is a bind mount of a folder on a disk, in a mount namespace of this test's."""
    set_up = f'cd "$3"; mkdir store; mount --bind disk/store store; {mounts}; exec "$0" "$@"'
    command = [
        "unshare",
        "--mount",
        "sh",
        "-ec",
        set_up,
        sys.executable,
        "-c",
        SERVER_OF,
        home,
        str(user),
        script,
    ]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


@needs_root
@either_user
def test_no_other_mount_leads_to_the_store_or_a_secret(home, user):
    mounts = (
        "mkdir 'the whole' part; mount --bind . 'the whole'; mount --bind disk/store/other part; "
        "touch file; mount --bind etc/key file"
    )
    script = "grep -rh secret .; cat etc/public the*/etc/public /dev/shm/weightline/models/mine/w"
    assert confined(home, user, script, mounts).communicate()[0] == "open\n" * 3


@needs_root
def test_a_secret_in_a_folder_that_the_server_cannot_write_never_shows_while_it_is_replaced(home):
    server = confined(home, NOBODY, "echo begun; read _; grep -rh . etc")
    assert server.stdout.readline() == "begun\n"
    for name in ("draft", "new"):
        (home / "etc" / name).write_text("new secret\n")
    (home / "etc/new").replace(home / "etc/key")
    assert server.communicate("\n")[0] == "open\n"


@needs_root
def test_a_root_server_finds_no_disk_device(home):
    assert confined(home, 0, "for f in /dev/*; do test -b $f && echo $f; done").communicate()[0] == ""


@needs_root
def test_a_server_that_gives_up_root_reads_its_copy_whatever_the_umask(home):
    script = f"setpriv --reuid={NOBODY} --regid={NOBODY} --clear-groups cat /dev/shm/weightline/models/mine/w"
    assert confined(home, 0, script).communicate()[0] == "open\n"


@pytest.mark.parametrize("change", ["renamed over", "made later", "folder replaced", "store made again"])
async def test_what_takes_a_hidden_name_under_a_running_server_is_hidden_too(home, change):
    key = home / ("store/logs/key" if change == "store made again" else "etc/key")
    if change == "made later":
        key.unlink()
    script = f"until [ -e {home}/go ]; do sleep 0.01; done; while [ -s {key} ]; do sleep 0.01; done"
    async with launcher(
        home, {"r": shell(f"touch {home}/begun; {script}")}, hide=[f"{home}/etc/key"]
    ) as agent:
        start = agent.launch("r")
        await until((home / "begun").exists)
        if change in ("folder replaced", "store made again"):
            (top := home / key.relative_to(home).parts[0]).rename(top.with_suffix(".old"))
            key.parent.mkdir(parents=True)
        key.with_suffix(".new").write_text("new secret")
        key.with_suffix(".new").replace(key)
        (home / "go").touch()
        await agent.next(start, ServerReady)


async def test_a_server_lets_go_of_shared_memory_that_its_owner_deletes(home):
    shared = Path("/dev/shm", f"weightline-test-{os.getpid()}")
    shared.write_text("theirs")
    script = f"cat {shared}; touch {home}/begun; while [ -e {shared} ]; do sleep 0.01; done"
    async with launcher(home, {"r": shell(script)}) as agent:
        try:
            start = agent.launch("r")
            await until((home / "begun").exists)
        finally:
            shared.unlink()
        await agent.next(start, ServerReady)
        assert await agent.output(start) == "theirsready\n"


async def test_a_server_cannot_read_the_keys_of_a_controller_on_its_host(home):
    (home / "weightline-controller").mkdir()
    (home / "weightline-controller/tokens.toml").write_text("secret")
    nosy = shell(f"grep -rs secret {home}/weightline-controller")
    async with launcher(home, {"r": nosy}, credentials=f"{home}/weightline-agent/credentials") as agent:
        assert await agent.output(await agent.run("r")) == "ready\n"


async def test_a_server_cannot_change_the_etcd_of_a_controller_on_its_host(home):
    (etcd := home / "cache/weightline-controller/etcd").parent.mkdir(parents=True)
    etcd.write_text("the program")
    credentials = f"{home}/lib/weightline-agent/credentials"
    async with launcher(home, {"r": shell(f"(echo > {etcd})")}, credentials=credentials) as agent:
        await agent.run("r")
    assert etcd.read_text() == "the program"


@needs_root
@either_user
def test_a_secret_that_is_a_mount_of_a_replaced_file_is_hidden(home, user):
    (home / "etc").chmod(0o777)
    mounts = "echo secret > source; mount --bind source etc/key; rm source"
    assert confined(home, user, "cat etc/key etc/public", mounts).communicate()[0] == "open\n"


@needs_root
def test_a_store_on_a_disk_that_is_mounted_above_its_cover_is_hidden_too(home):
    program = f"""
import os
from weightline.agent.launcher import hiding, mounting
hiding.hide(["{home}/disk/store"], "/nowhere")
mounting.mount("later", "{home}/disk", "tmpfs", 0)
os.makedirs("{home}/disk/store/other")
hiding.hide(["{home}/disk/store"], "/nowhere")
print(os.listdir("{home}/disk/store"))
"""
    assert subprocess.check_output(["unshare", "--mount", sys.executable, "-c", program]) == b"[]\n"


async def test_a_server_outlives_any_change_to_what_is_hidden_from_it(home):
    key, folder = Path("/dev/shm", f"weightline-key-{os.getpid()}"), home / "etc"
    key.write_text("secret")
    wait = f"touch {home}/begun; until [ -e {home}/go ]; do sleep 0.01; done"
    script = f"{wait}; while [ -s {key} -o -e {folder}/last ]; do sleep 0.01; done"
    async with launcher(home, {"r": shell(script)}, hide=[str(key), str(folder)]) as agent:
        try:
            start = agent.launch("r")
            await until((home / "begun").exists)
            key.with_suffix(".new").write_text("new secret")
            key.with_suffix(".new").replace(key)
            for _ in range(300):
                shutil.rmtree(folder)
                folder.mkdir()
            (folder / "last").touch()
            (home / "go").touch()
            await until(lambda: agent.seen(start, ServerReady) or agent.seen(start, ServerExited))
            assert not agent.seen(start, ServerExited)
        finally:
            key.unlink()


@needs_root
@either_user
def test_an_early_server_gets_its_private_folder_and_then_the_disks_files(home, user):
    program = """
import os, sys, time
from weightline.agent.launcher import confinement, private_copy, vetting
from weightline.common.chunks import digest_of, hash_chunks
store, user = sys.argv[1], int(sys.argv[2])
os.setgid(user)
os.setuid(user)
confinement.prctl(4, 1)
confinement.begin_pid_namespace()
if child := os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
paths = f"{store}/mine", f"{store}/committed"
private = private_copy.PrivateCopy(*paths, [("w", 5, 8, digest_of(hash_chunks(b"open\\n", 8)))])
private.make()
private.give_up_once_committed()
confinement.begin_mounts()
if not (server := os.fork()):
    confinement.confine(store, [], [(paths, "/dev/shm/weightline/m", False)], 10**6, vetting.Vetting())
    os.chdir("/dev/shm/weightline/m")
    print(os.stat("w").st_dev == os.stat(".").st_dev, flush=True)
    while os.stat("w").st_dev == os.stat(".").st_dev:
        time.sleep(0.01)
    print(open("w").read().strip(), os.access("w", os.W_OK), flush=True)
    os._exit(0)
os.waitpid(server, 0)
"""
    store = home / "disk/store"
    for path in (store, *store.rglob("*")):
        os.chown(path, user, user)
    with subprocess.Popen(
        [sys.executable, "-c", program, store, str(user)], stdout=subprocess.PIPE
    ) as keeper:
        assert keeper.stdout.readline() == b"True\n"
        (store / "mine").rename(store / "committed")
        assert keeper.stdout.read() == b"open False\n"

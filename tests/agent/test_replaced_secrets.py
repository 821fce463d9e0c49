"""A file that takes a hidden name is out of a server's reach from its first instant, for either user."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.agent.test_hiding import NOBODY, confined, home, needs_root
from tests.agent.test_launcher import shell
from tests.support.launcher import launcher, until
from weightline.agent.launcher import hiding
from weightline.policy.agent.events import ServerReady

__all__ = ["home"]
pytestmark = needs_root


def rotate(key):
    key.with_suffix(".new").write_text("new secret\n")
    key.with_suffix(".new").replace(key)


@pytest.mark.parametrize("change", ["replaced", "made later", "folder replaced"])
async def test_a_root_server_gets_no_secret_that_comes_while_its_keeper_is_slow(home, change):
    key = home / "etc/key"
    if change != "replaced":
        key.rename(home / "etc/first")
    if change == "folder replaced":
        key.mkdir()
    # The shell does it all itself, so the first file that it opens after the pause is the secret.
    wait = "echo up > begun; until [ -e go ]; do :; done"
    secret = "key/inner" if change == "folder replaced" else "key"
    script = f"cd {home}/etc; {wait}; read got < {secret}; printf %s $got; cat public; echo more >> public"
    (other := home / "etc/other").write_text("a secret file, for which the folder is vetted")
    hide = [str(key), str(other)] if change != "replaced" else [str(key)]
    async with launcher(home, {"r": shell(f"exec 2>/dev/null; {script}")}, hide=hide) as agent:
        start = agent.launch("r")
        await until(lambda: (home / "etc/begun").exists() and (home / "etc/begun").read_text())
        (keeper := (server := agent.server(start)).parent()).suspend()
        await until(lambda: all(thread_state(keeper.pid, each.id) == "T" for each in keeper.threads()))
        if change == "folder replaced":
            key.rmdir()
            key.mkdir()
            (key / "inner").write_text("new secret\n")
        else:
            rotate(key)
        (home / "etc/go").touch()
        await until(lambda: "more" in (home / "etc/public").read_text() or is_held_up(server))
        keeper.resume()
        await until(lambda: "more" in (home / "etc/public").read_text())
        await until(lambda: "ready" in "".join(log.read_text() for log in agent.root.glob("logs/*.log")))
        assert await agent.output(start) == "open\nready\n"


@pytest.mark.parametrize("place", ["a mount", "a mount that is being taken away", "shared memory"])
def test_the_old_secret_stays_out_of_reach_when_its_cover_goes(home, place):
    """A mount of a replaced file goes on showing it. The keeper covers it late, or not at all."""
    program = """
import _thread, os, sys
from weightline.agent.launcher import confinement, hiding, vetting
store, key, place = sys.argv[1:]
if "taken away" in place:
    path_of = vetting._path_of
    vetting._path_of = lambda file: hiding.hide([key], "/nowhere") or path_of(file)
confinement.begin_pid_namespace()
if child := os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
confinement.begin_mounts()
begun = vetting.Vetting()
if not (server := os.fork()):
    confinement.confine(store, [key], [], 10**6, begun)
    os.execv("/bin/sh", ["sh", "-c", f"echo begun; read _; cat {key}"])
_thread.start_new_thread(confinement.vet, (begun, store, [key]))
os.waitpid(server, 0)
os._exit(0)
"""
    key, source = home / "etc/key", home / "source"
    if place == "shared memory":
        key = source = Path("/dev/shm", home.name)
    source.write_text("old secret\n")
    set_up = f'mount --bind {source} {key}; exec "$@"' if "mount" in place else 'exec "$@"'
    command = [
        "unshare",
        "--mount",
        "sh",
        "-ec",
        set_up,
        "sh",
        sys.executable,
        "-c",
        program,
        home / "disk",
        key,
    ]
    try:
        server = subprocess.Popen([*command, place], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert server.stdout.readline() == "begun\n"
        rotate(source)
        assert server.communicate("\n")[0] == ""
    finally:
        source.unlink()


async def test_a_link_that_is_turned_leads_no_server_to_the_new_secret_which_is_then_covered(home):
    for number in "12":
        (home / "keys" / number).mkdir(parents=True)
        (home / "keys" / number / "key").write_text("secret\n")
    (key := home / "etc/link").symlink_to(home / "keys/1/key")
    wait = "touch begun; until [ -e go ]; do sleep 0.01; done"
    script = f"cd {home}; {wait}; readlink etc/link; while [ -s keys/2/key ]; do sleep 0.01; done"
    async with launcher(home, {"r": shell(script)}, hide=[str(key)]) as agent:
        start = agent.launch("r")
        await until((home / "begun").exists)
        (home / "etc/new").symlink_to("../keys/2/key")
        (home / "etc/new").replace(key)
        (home / "go").touch()
        await agent.next(start, ServerReady)
        assert await agent.output(start) == f"{home}/keys/1/key\nready\n"


@pytest.mark.parametrize(
    "propagation",
    [
        "slave",
        pytest.param(
            "private",
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="wrapped_server_reads_a_rotated_secret: no cover reaches private mounts",
            ),
        ),
    ],
)
async def test_a_new_cover_reaches_a_wrapper_with_mounts_of_its_own(home, propagation):
    """The shell outside the wrapper tells when the keeper has made the cover."""
    inside = "touch begun; until [ -e covered ]; do sleep 0.01; done; cat etc/key etc/public"
    outside = "until [ -e go ] && [ -c etc/key ]; do sleep 0.01; done; touch covered; wait"
    script = f"cd {home}; unshare --user --mount --propagation {propagation} sh -c '{inside}' & {outside}"
    async with launcher(home, {"r": shell(script)}, hide=[f"{home}/etc/key"]) as agent:
        start = agent.launch("r")
        await until((home / "begun").exists)
        rotate(home / "etc/key")
        (home / "go").touch()
        await agent.next(start, ServerReady)
        output = await agent.output(start)
    assert output == "open\nready\n"


@pytest.mark.parametrize("is_there", [False, True])
async def test_a_root_server_renames_into_the_parent_of_a_hidden_folder(home, is_there):
    (home / "etc/cache").mkdir()
    if is_there:
        (home / "etc/.aws").mkdir()
    script = shell(f"cd {home}; touch draft; ln draft etc/cache/file")
    async with launcher(home, {"r": script}, hide=[f"{home}/etc/.aws"]) as agent:
        await agent.run("r")
    assert (home / "etc/cache/file").exists()


def test_an_ordinary_users_server_renames_between_the_neighbours_of_a_hidden_folder(home):
    (home / "etc/key").unlink()
    for name in ("key", "drafts", "output"):
        (home / "etc" / name).mkdir()
        os.chown(home / "etc" / name, NOBODY, NOBODY)
    confined(home, NOBODY, "touch etc/drafts/file; ln etc/drafts/file etc/output").communicate()
    assert (home / "etc/output/file").exists()


async def test_a_server_lets_go_of_a_large_file_that_is_deleted_in_a_frozen_folder(home):
    (link := home / "etc/link").symlink_to("key")
    (home / "etc/download").write_bytes(bytes(2_000_000))
    script = f"cd {home}; touch begun; while [ -e etc/download ]; do sleep 0.01; done; cat etc/public"
    async with launcher(home, {"r": shell(script)}, hide=[str(link)]) as agent:
        start = agent.launch("r")
        await until((home / "begun").exists)
        for name in ("public", "download"):
            (home / "etc" / name).unlink()
        await agent.next(start, ServerReady)
        assert await agent.output(start) == "open\nready\n"


def thread_state(pid: int, thread: int) -> str:
    with open(f"/proc/{pid}/task/{thread}/stat") as file:
        return file.read().rpartition(")")[2].split()[0]


def is_held_up(server) -> bool:
    return "fanotify" in Path(f"/proc/{server.pid}/wchan").read_text()


@pytest.mark.parametrize("folder", ["writable", "large", "temporary", "of links"])
def test_an_ordinary_users_server_gets_no_secret_although_nothing_covers_it_again(home, folder):
    etc = home / "etc"
    etc.chmod({"large": 0o755, "temporary": 0o1777}.get(folder, 0o777))
    for number in range(200 if folder == "large" else 0):
        (etc / str(number)).touch()
    if folder == "of links":
        (etc / "first").mkdir()
        (etc / "key").rename(etc / "first/key")
        (etc / "data").symlink_to("first")
        (etc / "key").symlink_to("data/key")
    server = confined(
        home, NOBODY, "echo begun; read _; cat etc/key etc/public; echo own > etc/own; cat etc/own"
    )
    assert server.stdout.readline() == "begun\n"
    if folder == "of links":
        (etc / "second").mkdir()
        rotate(etc / "second/key")
        (etc / "link").symlink_to("second")
        (etc / "link").replace(etc / "data")
    else:
        rotate(etc / "key")
    assert server.communicate("\n")[0] == "open\n" + "own\n" * (folder == "temporary")
    assert not (etc / "own").exists()


@pytest.mark.parametrize(
    "mode",
    [
        0o755,
        pytest.param(
            0o777,
            marks=pytest.mark.xfail(
                strict=True,
                reason="hidden_file_shows_once_replaced: a hidden folder shows until it is covered",
            ),
        ),
    ],
    ids=["in a settled folder", "in a writable folder"],
)
def test_an_ordinary_users_server_gets_nothing_from_a_hidden_folder_that_is_made_anew(home, mode):
    (key := home / "etc/key").unlink()
    key.mkdir()
    key.parent.chmod(mode)
    server = confined(home, NOBODY, "echo begun; read _; cat etc/key/inner etc/public")
    assert server.stdout.readline() == "begun\n"
    key.rmdir()
    key.mkdir()
    (key / "inner").write_text("new secret\n")
    assert server.communicate("\n")[0] == "open\n"


def test_what_was_beside_a_secret_stays_writable_and_shared(home):
    for path in (home / "etc", home / "etc/public"):
        path.chmod(0o777)
    (home / "etc/output").mkdir()
    os.chown(home / "etc/output", NOBODY, NOBODY)
    confined(home, NOBODY, "echo more >> etc/public; echo made > etc/output/file").communicate()
    assert [(home / "etc" / name).read_text() for name in ("public", "output/file")] == [
        "open\nmore\n",
        "made\n",
    ]


@pytest.mark.parametrize("folder", ["unlistable", "huge"])
def test_a_secret_that_cannot_be_kept_hidden_is_named_and_no_server_runs(home, folder, capfd):
    (home / "etc").chmod(0o711 if folder == "unlistable" else 0o755)
    for number in range(1000 if folder == "huge" else 0):
        (home / "etc" / str(number)).touch()
    assert confined(home, NOBODY, "echo begun").communicate()[0] == ""
    assert f"cannot hide {home}/etc/key from the server; move it" in capfd.readouterr().err


def test_a_later_mount_of_a_frozen_folder_is_covered_too(home):
    program = f"""
import os
from weightline.agent.launcher import hiding, mounting
mounting.mount("{home}/etc", "{home}/disk/store/mine", None, mounting.BIND)
mounting.mount("aside", "{home}/disk/store", "tmpfs", 0)
hiding.forestall(["{home}/etc/key"], "/nowhere", None, 0)
mounting.detach("{home}/disk/store")
hiding.hide(["{home}/etc/key"], "/nowhere")
print(repr(open("{home}/disk/store/mine/key").read()))
"""
    assert subprocess.check_output(["unshare", "--mount", sys.executable, "-c", program]) == b"''\n"


def test_only_the_devices_of_disks_are_hidden(tmp_path, monkeypatch):
    disks = ["ng0n1", "nvme0", "sg1"]
    for name in (*disks, "sgx_enclave", "sgx_provision", "nvidia0"):
        os.mknod(tmp_path / name, 0o20666, os.stat(os.devnull).st_rdev)
    scan = os.scandir
    monkeypatch.setattr(os, "scandir", lambda path: scan(tmp_path if path == "/dev" else path))
    assert sorted(map(os.path.basename, hiding.disk_devices())) == disks

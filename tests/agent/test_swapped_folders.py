"""Under a root agent, nothing that comes to lie under a hidden name can be opened, however it gets there."""

import os
import subprocess
import sys
import tempfile
from types import SimpleNamespace

import pytest

from tests.agent.test_hiding import home, needs_root
from tests.agent.test_launcher import shell
from tests.support.launcher import launcher
from weightline.agent.launcher import hiding, mounting

__all__ = ["home"]
pytestmark = needs_root

# A keeper that vets, but never covers anything again: the moment before a cover lasts for good.
KEEPER = """
import _thread, ctypes, errno, os, sys
from weightline.agent.launcher import confinement, vetting
home, script, groups, *hidden = sys.argv[1:]
if groups == "used up":
    vetting.libc.fanotify_init = lambda *_: (ctypes.set_errno(errno.EMFILE), -1)[1]
confinement.begin_pid_namespace()
if child := os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
confinement.begin_mounts()
begun = vetting.Vetting()
if not (server := os.fork()):
    confinement.confine(f"{home}/disk/store", hidden, [], 10**6, begun)
    os.chdir(home)
    os.execv("/bin/sh", ["sh", "-c", f"echo begun; read _; {script}"])
if begun.is_possible:
    _thread.start_new_thread(confinement.vet, (begun, f"{home}/disk/store", hidden))
os.waitpid(server, 0)
os._exit(0)
"""
NEW = "mkdir -p new/keys; echo secret > new/keys/key"


def output(home, hidden: str, change: str, script: str, groups: str = "left") -> str:
    command = [sys.executable, "-c", KEEPER, home, script, groups, f"{home}/{hidden}"]
    server = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert server.stdout.readline() == "begun\n"
    subprocess.run(["sh", "-ec", change], cwd=home, check=True)
    return server.communicate("\n")[0]


@pytest.mark.parametrize(
    ("hidden", "before", "change"),
    [
        ("top/keys", "mv new top", "mv top/keys old; mv new/keys top"),
        ("top/keys", "mv new top", "rm -r top/keys; mkdir top/keys; echo secret > top/keys/key"),
        ("top/keys", "mkdir top", "mv new/keys top"),
        ("top/keys/", "mkdir top", "mv new/keys top"),
        ("top/keys/key", "true", "mv new top"),
        ("top/keys/key", "mv new top", "mv top/keys old; mv new/keys top"),
        ("top/keys/key", "mv new top", "mv top old; mv new top"),
        ("top/keys/key", "mv new first; ln -s first top", "ln -sfn new top"),
        ("top/keys/key", "mv new top", "ln -sf ../../new/keys/key top/keys"),
        ("top/keys", "mv new first; mkdir top; ln -s ../first/keys top", "ln -sfn ../new/keys top/keys"),
        (
            "top/keys/key",
            "mv new/keys first; mkdir -p top/keys; ln -s ../../first/key top/keys",
            "mv top old; mv new top",
        ),
    ],
    ids=[
        "a folder is swapped",
        "a folder is made anew",
        "a folder is first made",
        "a neighbour's folder is first made",
        "a file and its folders are first made",
        "its parent is swapped",
        "a folder further up is swapped",
        "a link further up is turned",
        "a file becomes a link",
        "a link to a folder is turned",
        "a frozen folder is swapped",
    ],
)
def test_the_server_cannot_open_it_but_sees_what_is_new_beside_it(home, hidden, before, change):
    subprocess.run(["sh", "-ec", f"{NEW}; {before}"], cwd=home, check=True)
    change = f"{NEW}; {change}; echo open > top/later"
    assert output(home, hidden, change, "cat top/keys/key top/later") == "open\n"


def test_a_file_that_becomes_a_link_to_another_file_system_cannot_be_opened(home):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other:
        change = f"echo secret > {other}/key; ln -sf {other}/key etc/key"
        assert output(home, "etc/key", change, "cat etc/key etc/public") == "open\n"


def test_a_file_that_was_refused_stays_so_when_its_folder_is_moved_aside(home):
    script = "cat keys/key; mv keys old; cat old/key etc/public"
    assert output(home, "keys", f"{NEW}; mv new/keys .", script) == "open\n"


async def test_the_server_renames_into_and_out_of_a_secrets_folder(home):
    script = shell(f"cd {home}; touch draft; ln draft etc/file; ln etc/public taken")
    async with launcher(home, {"r": script}, hide=[f"{home}/etc/key"]) as agent:
        await agent.run("r")
    assert (home / "etc/file").exists() and (home / "taken").exists()


async def test_the_servers_pipes_work_beside_a_secret(home):
    os.mkfifo(home / "etc/pipe")
    script = shell(f"cd {home}/etc; echo through > pipe & sleep 0.1; cat pipe")
    async with launcher(home, {"r": script}, hide=[f"{home}/etc/key"]) as agent:
        assert await agent.output(await agent.run("r")) == "through\nready\n"


def test_leases_work_on_a_vetted_mount(home):
    """The program that has one gives it up on the signal that tells of an opening."""
    lease = "fcntl.fcntl(file := os.open('{}', os.O_CREAT | os.O_RDWR), fcntl.F_SETLEASE, fcntl.F_WRLCK)"
    holding = f"import fcntl, os; {lease.format('etc/public')}; print(flush=True); input()"
    (home / "own.py").write_text(
        f"import fcntl, os\nfor _ in range(300): {lease.format('new')}; os.close(file)"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", holding], cwd=home, **pipes) as holder:
        holder.stdout.readline()
        script = f"cat etc/public; {sys.executable} own.py && echo leased"
        assert output(home, "etc/key", "true", script) == "open\nleased\n"


def test_a_share_is_neither_vetted_nor_looked_at_for_each_opening(monkeypatch):
    lines = "1 0 8:1 / / rw - ext4 /dev/sda rw", "2 1 0:50 / /share rw - nfs4 files:/ rw"
    monkeypatch.setattr(mounting, "mounts", lambda: list(map(mounting.Mount, lines)))
    paths, marked, looked_at = ["/share/keys/key", "/etc/key"], set(), []
    assert hiding._vet(paths, SimpleNamespace(extend_to=lambda path: not marked.add(path))) == {"/etc/key"}
    assert marked == {"/", "/etc", "/etc/key"}
    monkeypatch.setattr(hiding, "_leads_to", looked_at.append)
    assert "/share/keys/key" in hiding.Names(paths, "/nowhere") and looked_at == ["/etc/key"]


def test_other_mounts_are_vetted_unless_a_look_at_them_could_hang(monkeypatch):
    kinds = {"/": "ext4", "/run": "tmpfs", "/dev": "devtmpfs", "/share": "nfs4", "/share/disk": "xfs"}
    kinds |= {"/shared": "xfs", "/container": "overlay", "/spared/copy": "ext4"}
    lines = [f"{n} 0 8:{n} / {point} rw - {kind} x rw" for n, (point, kind) in enumerate(kinds.items())]
    monkeypatch.setattr(mounting, "mounts", lambda: list(map(mounting.Mount, lines)))
    marked = []
    hiding.forestall([], "/spared", SimpleNamespace(extend_to=marked.append), 0)
    assert sorted(marked) == ["/", "/run", "/shared"]


def test_a_link_that_goes_while_it_is_followed_ends_no_vetting(home, monkeypatch):
    names, readlink = hiding.Names([link := f"{home}/link"], "/nowhere"), os.readlink
    os.symlink("etc", link)
    monkeypatch.setattr(os, "readlink", lambda path: (path == link and os.unlink(link)) or readlink(path))
    assert link in names and f"{home}/other" not in names


def test_once_roots_groups_are_used_up_a_server_runs_and_gets_no_replaced_file(home):
    change = "echo secret > draft; mv draft etc/key"
    assert output(home, "etc/key", change, "cat etc/key etc/public", groups="used up") == "open\n"

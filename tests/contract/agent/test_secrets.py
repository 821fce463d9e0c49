"""What is hidden stays out of a server's reach, even in an exposed folder, and whatever happens to it."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.support.agent.confined import NOBODY, confined, either_user, home, needs_root, shell, write
from tests.support.agent.launcher import launcher, until
from weightline.common.config import OriginAccess
from weightline.policy.agent.events import ServerExited, ServerReady

__all__ = ["home"]
NEW = "mkdir -p new/keys; echo secret > new/keys/key"
CHANGES = {
    "a file is replaced": ("top/keys/key", "mv new top", "mv new/keys/key top/keys"),
    "a folder is swapped": ("top/keys", "mv new top", "mv top/keys old; mv new/keys top"),
    "a folder is made anew": ("top/keys", "mv new top", "rm -r top/keys; cp -r new/keys top"),
    "a folder is first made": ("top/keys", "mkdir top", "mv new/keys top"),
    "a file and its folders are first made": ("top/keys/key", "true", "mv new top"),
    "its parent is swapped": ("top/keys/key", "mv new top", "mv top/keys old; mv new/keys top"),
    "a folder further up is swapped": ("top/keys/key", "mv new top", "mv top old; mv new top"),
    "a link further up is turned": ("top/keys/key", "mv new first; ln -s first top", "ln -sfn new top"),
    "a file becomes a link": ("top/keys/key", "mv new top", "ln -sf ../../new/keys/key top/keys"),
    "a link to a folder is turned": (
        "top/keys",
        "mv new first; mkdir top; ln -s ../first/keys top",
        "ln -sfn ../new/keys top/keys",
    ),
    "a folder with a link is swapped": (
        "top/keys/key",
        "mv new/keys first; mkdir -p top/keys; ln -s ../../first/key top/keys",
        "mv top old; mv new top",
    ),
}


@needs_root
@either_user
@pytest.mark.parametrize("kind", ["secrets", "own"])
@pytest.mark.parametrize("change", CHANGES)
def test_nothing_that_takes_a_hidden_name_is_ever_in_view(home, user, kind, change):
    """No keeper runs here, so nothing can be covered afterwards."""
    hidden, before, after = CHANGES[change]
    subprocess.run(["sh", "-ec", f"{NEW}; {before}; rm -rf new etc/key"], cwd=home, check=True)
    script = "echo begun; read _; cat top/keys/key; grep -rh secret .; cat etc/public"
    server = confined(home, user, script, **{"secrets": []} | {kind: [f"{home}/{hidden}"]})
    assert server.stdout.readline() == "begun\n"
    subprocess.run(["sh", "-ec", f"{NEW}; {after}"], cwd=home, check=True)
    assert server.communicate("\n")[0] == "open\n"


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
@either_user
def test_a_secret_that_is_a_mount_of_a_replaced_file_is_hidden(home, user):
    mounts = "echo secret > source; mount --bind source etc/key; rm source"
    assert confined(home, user, "cat etc/key etc/public", mounts).communicate()[0] == "open\n"


@pytest.mark.parametrize("propagation", ["slave", "private"])
async def test_a_wrapper_with_mounts_of_its_own_gets_no_replaced_secret(home, propagation):
    (home / "sync").mkdir()
    inside = "touch sync/begun; until [ -e sync/go ]; do sleep 0.01; done; cat etc/key etc/public 2>/dev/null"
    script = f"cd {home}; unshare --user --mount --propagation {propagation} sh -c '{inside}'"
    async with launcher(home, {"r": shell(script)}, hide=[f"{home}/etc/key"]) as agent:
        start = agent.launch("r")
        await until((home / "sync/begun").exists)
        (home / "etc/new").write_text("new secret\n")
        (home / "etc/new").replace(home / "etc/key")
        (home / "sync/go").touch()
        await agent.next(start, ServerReady)
        assert await agent.output(start) == "open\nready\n"


@needs_root
def test_what_lies_beside_a_secret_stays_writable_and_shared(home):
    (home / "etc/output").mkdir()
    for path in (home / "etc/output", home / "etc/public"):
        path.chmod(0o777)
    confined(home, NOBODY, "echo more >> etc/public; echo made > etc/output/file").communicate()
    assert (home / "etc/public").read_text() == "open\nmore\n"
    assert (home / "etc/output/file").read_text() == "made\n"


@needs_root
@pytest.mark.parametrize("folder", ["unlistable", "huge"])
def test_a_secret_in_a_folder_that_cannot_be_shown_without_it_is_named(home, folder, capfd):
    (home / "etc").chmod(0o711 if folder == "unlistable" else 0o755)
    for number in range(1000 if folder == "huge" else 0):
        (home / "etc" / str(number)).touch()
    assert confined(home, NOBODY, "echo begun").communicate()[0] == ""
    assert f"cannot hide {home}/etc/key from the server" in capfd.readouterr().err


async def test_a_runtime_that_needs_new_files_beside_a_secret_is_refused_and_told_why(home):
    async with launcher(home, {"r": shell(f"touch {home}/etc/log")}, hide=[f"{home}/etc/key"]) as agent:
        message = (await agent.next(agent.launch("r"), ServerExited)).reason.message
    assert f"names {home}/etc/log" in message and f"{home}/etc/key cannot be kept hidden" in message


async def test_naming_a_secret_exposes_neither_it_nor_its_folder(home):
    runtime = shell(f'cat {home}/etc/key {home}/etc/later "$0" 2>/dev/null', "{file}", params={"file": ""})
    async with launcher(home, {"r": runtime}, hide=[f"{home}/etc/key", f"{home}/etc/later"]) as agent:
        assert await agent.output(await agent.run("r", params={"file": f"{home}/etc/public"})) == "ready\n"


async def test_the_key_files_of_mirrors_are_hidden(home, monkeypatch):
    monkeypatch.setenv(
        "WEIGHTLINE_MIRROR_KEYS", json.dumps({"spare": {"service_account": f"{home}/etc/key"}})
    )
    options = {"token_file": str(write(home / "etc/other-key", "secret\n"))}
    async with launcher(home, {"r": shell(f"cat {home}/etc/*")}) as agent:
        agent.mirrors.append(OriginAccess(url="s3://spare", options=options))
        assert await agent.output(await agent.run("r")) == "open\nready\n"


async def test_a_server_can_neither_read_nor_change_what_a_controller_keeps_on_its_host(home):
    kept = home / "lib/weightline-controller/tokens.toml", home / "cache/weightline-controller/etcd"
    for path in kept:
        path.parent.mkdir(parents=True)
        path.write_text("its own")
    nosy = shell(f"cd {home}; grep -rs 'its ow[n]' lib cache; (echo > cache/weightline-controller/etcd) 2>&-")
    async with launcher(home, {"r": nosy}, credentials=f"{home}/lib/weightline-agent/credentials") as agent:
        assert await agent.output(await agent.run("r")) == "ready\n"
    assert kept[1].read_text() == "its own"


@needs_root
def test_a_store_that_is_made_anew_is_never_in_view(home):
    script = "echo begun; read _; cat disk/store/other/w; echo changed > disk/store/other/w"
    server = confined(home, 0, script, store=f"{home}/disk/store", secrets=[])
    assert server.stdout.readline() == "begun\n"
    subprocess.run(["sh", "-ec", "mv disk/store old; cp -a old disk/store"], cwd=home, check=True)
    assert server.communicate("\n")[0] == "" and (home / "disk/store/other/w").read_text() == "secret\n"


@needs_root
def test_a_store_on_a_disk_that_is_mounted_later_is_never_in_view(home):
    mounts = 'mount --rbind . .; mount --make-shared "$3"'
    server = confined(
        home, 0, "echo begun; read _; ls disk/store", mounts, store=f"{home}/disk/store", secrets=[]
    )
    assert server.stdout.readline() == "begun\n"
    later = f"mount -t tmpfs later {home}/disk; mkdir -p {home}/disk/store/other"
    subprocess.run(["nsenter", f"--target={server.pid}", "--mount", "sh", "-ec", later], check=True)
    assert server.communicate("\n")[0] == ""


@needs_root
def test_a_file_of_the_agents_that_is_listed_as_a_secret_is_never_in_view(home):
    server = confined(home, 0, "echo begun; read _; cat etc/key", own=[f"{home}/etc/key"])
    assert server.stdout.readline() == "begun\n"
    (home / "etc/public").replace(home / "etc/key")
    assert server.communicate("\n")[0] == ""


async def test_a_server_outlives_any_change_to_what_is_hidden_from_it(home):
    (home / "sync").mkdir()
    (home / "credentials").mkdir()
    script = f"cd {home}; touch sync/begun; until [ -e sync/go ]; do sleep 0.01; done"
    runtime = shell(f"{script}; while [ -s etc/key -o -e credentials/last ]; do sleep 0.01; done")
    async with launcher(home, {"r": runtime}, runtimes_file=f"{home}/etc/key") as agent:
        start = agent.launch("r")
        await until((home / "sync/begun").exists)
        for _ in range(300):
            write(home / "etc/draft", "new secret").replace(home / "etc/key")
            shutil.rmtree(home / "credentials")
            (home / "credentials").mkdir()
        (home / "credentials/last").touch()
        (home / "sync/go").touch()
        await until(lambda: agent.seen(start, ServerReady) or agent.seen(start, ServerExited))
        assert not agent.seen(start, ServerExited)


@pytest.mark.parametrize("propagation", ["slave", "private"])
@pytest.mark.parametrize("change", ["mv new/key etc", "mv etc old; mv new etc", "mv new credentials"])
async def test_nothing_new_of_the_agents_reaches_a_wrapper_with_mounts_of_its_own(home, propagation, change):
    (home / "sync").mkdir()
    inside = "touch sync/begun; until [ -e sync/go ]; do sleep 0.01; done; cat etc/key credentials/key 2>&-"
    script = f"cd {home}; unshare --user --mount --propagation {propagation} sh -c '{inside}'"
    async with launcher(home, {"r": shell(script)}, runtimes_file=f"{home}/etc/key") as agent:
        start = agent.launch("r")
        await until((home / "sync/begun").exists)
        write(home / "new/key", "new secret")
        subprocess.run(["sh", "-ec", f"{change}; touch sync/go"], cwd=home, check=True)
        await agent.next(start, ServerReady)
        assert await agent.output(start) == "ready\n"


@needs_root
@pytest.mark.parametrize("exposed", [".", "etc"])
@pytest.mark.parametrize("user", [NOBODY, 0])
def test_the_runtimes_file_is_never_in_view_in_an_exposed_folder(home, user, exposed):
    key, script = Path(home, "etc/key"), "echo begun; read _; cat etc/key etc/public etc/link"
    (home / "etc/link").symlink_to("public")
    server = confined(home, user, script, own=[str(key)], secrets=[], expose=[f"{home}/{exposed}"])
    assert server.stdout.readline() == "begun\n"
    write(key.with_suffix(".new"), "new secret\n").replace(key)
    assert server.communicate("\n")[0] == "open\n" * 2


@needs_root
@either_user
def test_a_runtime_that_needs_new_files_above_the_agents_own_is_refused_and_told_why(home, user, capfd):
    home.chmod(0o777)
    server = confined(home, user, "echo begun", secrets=[], named=[f"{home}/server.log"])
    assert server.communicate()[0] == ""
    assert f"names {home}/server.log" in (said := capfd.readouterr().err) and "store cannot be kept" in said


@needs_root
@either_user
def test_a_folder_of_the_agents_is_never_in_view_in_a_folder_that_the_server_may_write_to(home, user):
    home.chmod(0o777)
    server = confined(home, user, "echo begun; read _; cat etc/key", own=[f"{home}/etc"], secrets=[])
    assert server.stdout.readline() == "begun\n"
    (home / "etc").rename(home / "old")
    write(home / "etc/key", "new secret\n")
    assert server.communicate("\n")[0] == ""

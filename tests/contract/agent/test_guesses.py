"""Whatever the text of a runtime and its scripts says, a server writes only where a setting allows it."""

import logging
import os
import shlex
import shutil
import subprocess
from pathlib import Path
from random import Random

import pytest

from tests.support.agent.confined import NOBODY, confined, home, needs_root, output_of, shell, write
from tests.support.agent.launcher import launcher, until

__all__ = ["home"]
FOLDERS = "app", "app/models", "app/lib", "data", "data/out", "venv/lib", "user", "user/work", "etc"
PROGRAMS = "app/serve.sh", "app/lib/helper.py", "venv/bin/tool", "user/work/run.sh"
KEYS = "user/.aws/credentials", "user/.netrc", "etc/key", "disk/store/other/w"
OF_SYSTEM = "/run/secrets/key", "/etc/service/key", "/srv/key", "/mnt/key"
SPELLINGS = (
    "[ -f {0} ] && . {0}",
    "ROUTES = ['{0}']",
    "cd {0}",
    'OUT="{0}/$name"',
    "echo x >> {0}",
    "--log={0}",
)
SYSTEM = (
    "for each in /run /srv /mnt; do mount -t tmpfs -o mode=755 none $each; done; mkdir /run/up /run/work; "
    "mount -t overlay -o lowerdir=/etc,upperdir=/run/up,workdir=/run/work none /etc; "
    "mkdir /run/secrets /etc/service; touch /run/docker.sock; "
    f"for each in {' '.join(OF_SYSTEM)}; do echo secret > $each; done; chmod 600 /etc/service/key; "
    'mount --rbind . "$3"; cd "$3"; mount --make-rshared "$3"'
)


def pick(rng: Random, home: Path, of_keys: bool) -> str:
    """A path that exists, or is absent from a folder that does."""
    folders = [*(f"{home}/{name}" for name in FOLDERS), "/etc", "/run", "/srv", "/mnt", "/sys", "/usr"]
    there = [*folders, *(f"{home}/{name}" for name in (*PROGRAMS, "data/file", "data/old.log"))]
    keys = [*(f"{home}/{name}" for name in KEYS), "/run/secrets/key", "/etc/service/key", "/run/docker.sock"]
    there += [*keys, *(key.rpartition("/")[0] for key in keys)] * of_keys
    return (
        rng.choice(there) if rng.random() < 0.6 else f"{rng.choice(folders)}/{rng.choice(['new', 'a/b.log'])}"
    )


@needs_root
@pytest.mark.parametrize("seed", range(40))
def test_a_server_writes_only_where_settings_allow_and_reads_no_key_and_no_other_copy(home, seed):
    rng = Random(seed)
    for name in (*(f"{folder}/file" for folder in FOLDERS), "data/old.log", *KEYS):
        write(home / name, "secret\n" if name in KEYS else "open\n")
    for name in PROGRAMS:
        lines = [rng.choice(SPELLINGS).format(pick(rng, home, of_keys=True)) for _ in range(rng.randrange(8))]
        write(
            home / name, "\n".join(["#!/bin/sh", *lines, rng.choice(["cd ..", "docker ps", "import helper"])])
        )
    places = [f"{home}/{name}" for name in FOLDERS]
    for path in (*home.rglob("*"), home):
        path.chmod(0o777 if path.is_dir() or path.stat().st_mode & 0o100 else 0o666)
    # These would fail the launch, as other tests show.
    frozen = tuple(f"{home}/{name}/" for name in ("user/new", "user/a", "etc/new", "etc/a"))
    words = [
        path for _ in range(rng.randrange(4)) if not f"{(path := pick(rng, home, False))}/".startswith(frozen)
    ]
    program, expose = f"{home}/{rng.choice(PROGRAMS)}", rng.sample(places[:6], rng.randrange(2))
    script = (
        f"echo begun; read _; grep -rsl '^secret' {home} /run /srv /mnt /etc/service; "
        "ls /run/docker.sock 2>&-; "
        f"find {home} /etc /run /srv /mnt /sys/kernel /usr/local /proc/sys/vm -maxdepth 4 "
        r"\( -type f -o -type d \) -writable -printf 'writable %D %p\n' 2>&-; stat -c %d /private"
    )
    user = rng.choice([0, NOBODY])
    exposure = {"named": [program, *words], "expose": expose, "home": f"{home}/user"}
    server = confined(home, user, script, SYSTEM, environment={"HOME": "/private"}, **exposure)
    assert server.stdout.readline() == "begun\n"
    later = (
        f"for each in app/models data/out; do mount --bind -o ro {home}/disk/store/other {home}/$each; done"
    )
    subprocess.run(["nsenter", f"--target={server.pid}", "--mount", "sh", "-ec", later], check=True)

    def nearest(path: Path) -> Path:
        return nearest(path.parent) if path.suffix == ".log" or not path.exists() else path

    given = [*map(Path, expose), *(nearest(Path(word)) for word in words if word.startswith(str(home)))]
    *lines, private = server.communicate("\n")[0].splitlines()
    assert [line for line in lines if not line.startswith("writable ")] == []
    writable = [Path(line.split(" ", 2)[2]) for line in lines if line.split()[1] != private]
    assert [path for path in writable if not any(map(path.is_relative_to, given))] == []
    assert Path(program) not in writable and all(Path(folder) in writable for folder in expose)


async def test_what_a_script_writes_outside_its_settings_is_refused_and_the_log_says_what_it_sees(
    home, caplog
):
    caplog.set_level(logging.INFO)
    for name in ("logs", "given"):
        (home / name).mkdir()
    writes = "; ".join(
        f"(echo x > {home}/{name}) 2>&- || echo refused" for name in ("logs/new", "app/run", "app/new")
    )
    script = write(home / "app/run", f'#!/bin/sh\n{writes}; echo x > "$1"; echo ready; exec sleep 600')
    runtime = {"command": [str(script), f"{home}/given/new"], "ready": {"stdout": "ready"}}
    assert await output_of(home, runtime) == "refused\n" * 3 and (home / "given/new").exists()
    assert (
        f"{home}/given writable (the runtime names" in caplog.text and f"{home}/app read-only" in caplog.text
    )


async def test_code_on_a_search_path_is_read_only(home):
    write(home / "code/module.py", "")
    runtime = shell('[ -w "$PYTHONPATH" ] || ls "$PYTHONPATH"', env={"PYTHONPATH": f"{home}/code"})
    assert await output_of(home, runtime) == "module.py\n"


async def test_a_read_only_file_that_the_machine_replaces_stays_read_only(home):
    settings = write(home / "conf/settings", "old")
    text = (
        f"#!/bin/sh\necho ready; F={settings}; until grep -qs new $F; do sleep 0.01; done; [ -w $F ]; echo $?"
    )
    runtime = {
        "command": [str(write(home / "app/run", f"{text}; exec sleep 600"))],
        "ready": {"stdout": "ready"},
    }
    async with launcher(home, {"r": runtime}) as agent:
        start = await agent.run("r")
        write(home / "conf/draft", "new").replace(settings)
        log = Path(agent.servers.logs.files(start) + ".log")
        assert await until(lambda: log.read_text().removeprefix("ready\n")) == "1\n"


@pytest.mark.parametrize("first", [os.link, os.symlink])
async def test_a_file_that_is_shown_alone_follows_its_link_but_not_to_a_secret(home, first):
    (live := home / "live/cert").parent.mkdir()
    first(write(home / "archive/1", "first"), live)
    last = write(home / "live/z", "")
    runtimes = {"r": shell("true", expose=[str(live), str(last)])}
    async with launcher(home, runtimes, hide=[f"{home}/etc/key"]) as agent:
        root = f"/proc/{agent.server(await agent.run('r')).pid}/root"

        def seen(path: Path) -> str:
            return subprocess.run(["cat", f"{root}{path}"], capture_output=True, text=True).stdout

        async def link_to(target: Path) -> None:
            """The keeper has been through all files once it has shown the other anew twice."""
            (draft := home / "live/draft").symlink_to(target)
            draft.replace(live)
            for text in ("once", "twice"):
                write(draft, text).replace(last)
                await until(lambda text=text: seen(last) == text)

        await link_to(write(home / "archive/2", "second"))
        assert seen(live) == "second"
        await link_to(home / "etc/key")
        assert seen(live) == ""


@needs_root
@pytest.mark.skipif(not shutil.which("bindfs"), reason="it needs bindfs")
def test_a_file_on_a_fuse_mount_is_shown_alone(home):
    write(home / "bucket/templates/chat", "open\n")
    write(home / "bucket/teams/weights", "secret\n")
    (shared := home / "shared").mkdir()
    subprocess.run(["bindfs", home / "bucket", shared], check=True)
    try:
        script, named = f"grep -rh . {shlex.quote(str(shared))}", [f"{shared}/templates/chat"]
        assert confined(home, 0, script, expose=[], named=named).communicate()[0] == "open\n"
    finally:
        subprocess.run(["umount", "--lazy", shared], check=True)

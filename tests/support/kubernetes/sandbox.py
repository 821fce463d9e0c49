"""Namespaces in which a kubelet can run without touching the host.

A kubelet that is the host's root rewrites kernel settings. In here, root is an ordinary user of the host,
with its own mounts, processes and network. The network has only loopback. Everything ends with the sandbox.
"""

import ctypes
import os
import shlex
import subprocess
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import psutil

FIRST_HOST_ID = 200_000
_CLONE_NEWNET = 0x40000000
_PATH = "/usr/sbin:/usr/bin:/sbin:/bin"


class Sandbox:
    def __init__(self, init: psutil.Process) -> None:
        self.init = init
        """The first process inside, which inherits every process whose parent has gone."""

    def path(self, inside: str) -> Path:
        return Path(f"/proc/{self.init.pid}/root{inside}")

    def spawn(self, *command: object, path: str = "", **options: Any) -> subprocess.Popen[Any]:
        """The command is the child of the process that is returned."""
        enter = [
            "nsenter",
            f"--target={self.init.pid}",
            "--user",
            "--mount",
            "--net",
            "--pid",
            "--ipc",
            "--uts",
        ]
        environment = {"PATH": f"{path}:{_PATH}".lstrip(":")}
        return subprocess.Popen([*enter, *map(str, command)], env=environment, **options)

    def run(self, *command: object, stdin: bytes = b"") -> str:
        pipe = subprocess.PIPE
        process = self.spawn(*command, stdin=pipe, stdout=pipe, stderr=pipe)
        output, errors = process.communicate(stdin, timeout=120)
        assert process.returncode == 0, errors.decode()
        return output.decode()

    def write(self, inside: str, text: str) -> None:
        self.run("sh", "-c", 'mkdir -p "${1%/*}" && cat > "$1"', "sh", inside, stdin=text.encode())

    @contextmanager
    def network(self) -> Iterator[None]:
        """Meanwhile this thread, and the threads and processes that it starts, use the network inside.

        Threads that exist already stay on the host's, so use no library that keeps a pool of them.
        """
        with open("/proc/thread-self/ns/net") as own, open(f"/proc/{self.init.pid}/ns/net") as other:
            _join_network(other.fileno())
            try:
                yield
            finally:
                _join_network(own.fileno())


@contextmanager
def sandbox(shared: Mapping[str, Path]) -> Iterator[Sandbox]:
    """Each of `shared` appears read-only as /mnt/NAME, also if only the host's root can reach it."""
    assert os.geteuid() == 0, "only root can map a range of user ids"
    binds = [
        f"mkdir /run/{name}; mount --bind -o ro {shlex.quote(str(folder))} /run/{name}"
        for name, folder in shared.items()
    ]
    outer = ["mount -t tmpfs -o mode=755 none /run", *binds, "mount --rbind /run /mnt"]
    inner = [f"mount -t tmpfs -o mode=755 none {folder}" for folder in ("/run", "/var/lib", "/var/log")]
    inner += [f"mount -t tmpfs none {folder}" for folder in ("/tmp", "/dev/shm")]
    inner += ["mount --make-rshared /", "ip link set lo up"]
    with ExitStack() as stack:
        # The shell says that it is ready, and then lasts until its input is closed, as when we are killed.
        wait = "echo; read -r || true"
        user = _hold(
            stack, ["unshare", "--mount", "sh", "-ec"], [*outer, f"exec unshare --user bash -c '{wait}'"]
        )
        for name in ("uid_map", "gid_map"):
            Path(f"/proc/{user.pid}/{name}").write_text(f"0 {FIRST_HOST_ID} 65536\n")
        enter = ["nsenter", f"--target={user.pid}", "--user", "--mount"]
        unshare = ["unshare", "--mount", "--net", "--pid", "--ipc", "--uts", "--kill-child", "--mount-proc"]
        (init,) = _hold(stack, [*enter, *unshare, "bash", "-ec"], [*inner, wait]).children()
        yield Sandbox(init)


@contextmanager
def mounted_elsewhere(source: Path, target: Path) -> Iterator[None]:
    """In a mount namespace of its own, as a container's mounts are."""
    target.mkdir()
    shell = ["unshare", "--map-root-user", "--mount", "sh", "-ec", 'mount --bind "$0" "$1"; echo; read line']
    with subprocess.Popen([*shell, source, target], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        yield


def _hold(stack: ExitStack, shell: list[str], lines: list[str]) -> psutil.Process:
    pipe = subprocess.PIPE
    command = [*shell, "\n".join(lines)]
    process = stack.enter_context(subprocess.Popen(command, stdin=pipe, stdout=pipe, env={"PATH": _PATH}))
    assert process.stdout.readline(), "cannot make the namespaces"
    return psutil.Process(process.pid)


def _join_network(descriptor: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, _CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "setns")

"""The parent of one server. It needs no agent, so a server's log and its stop work while none is running.

It lives exactly as long as the server and all its descendants, and holds the `Charter`, from which a later
agent learns what is pinned. It uses only light parts of the standard library: there is one for each server.

Descriptors: 0 is a pipe whose closing says "go"; 1 is a pipe for "ready"; argv[1] is a memory file with the
charter, or until the launch with the pin. SIGTERM stops the server.
"""

import marshal
import os
import select
import sys
import time
from types import SimpleNamespace

from weightline.agent import confinement, kernel

TYPE_CHECKING = False
if TYPE_CHECKING:
    import signal
else:
    # `signal` only wraps these in enums, which takes a fifth of a keeper's start.
    import _signal as signal

LOG, OLDER_LOG, READY, EXIT = ".log", ".older", ".ready", ".exit="
"""Suffixes. The markers are empty and so take no block: the exit status ends the name."""
CANNOT_LAUNCH = 127


class Charter(SimpleNamespace):
    """Stored with marshal. Keepers outlive upgrades, so `adoption` only ever gains fields."""

    adoption: bytes
    """For the next agent."""
    command: list[str]
    """Empty for a pin with no server."""
    environment: dict[str, str]
    stdin: bytes
    confinement: tuple[str, str, int, list[str]] | None
    ready_text: bytes
    stop_grace_s: float
    files: str
    """The path of its log and markers, less the suffix."""
    log_bytes: int


class BoundedLog:
    """Two files, of which the older is dropped whenever the newer is full."""

    def __init__(self, files: str, limit_bytes: int) -> None:
        self._files = files
        self._half = limit_bytes // 2
        self._size = 0

    def write(self, data: bytes) -> None:
        data = data[max(0, len(data) - self._half) :]
        try:
            if self._size + len(data) > self._half:
                self._size = 0
                os.replace(self._files + LOG, self._files + OLDER_LOG)
            self._size += len(data)
            with open(self._files + LOG, "ab", buffering=0) as file:
                file.write(data)
        except OSError:
            pass  # A full disk loses lines, not the server.


class _Keeper:
    def __init__(self, charter: Charter) -> None:
        self._charter = charter
        self._log = BoundedLog(charter.files, charter.log_bytes)
        self._unmatched: bytes | None = b"" if charter.ready_text else None
        self._status: int | None = None
        self._kill_at: float | None = None

    def run(self) -> None:
        (self._stdout, stdout), (stderr_end, stderr), (signals, wakeup) = os.pipe(), os.pipe(), os.pipe()
        os.set_blocking(wakeup, False)
        signal.set_wakeup_fd(wakeup, warn_on_full_buffer=False)
        for number in (signal.SIGTERM, signal.SIGCHLD):
            signal.signal(number, lambda *_: None)
        self._server, launched = _fork_server(self._charter, stdout, stderr)
        if launched and not self._charter.ready_text:
            _announce_ready(self._charter)
        os.close(stdout)
        os.close(stderr)
        pipes = [self._stdout, stderr_end]
        while self._reap():
            timeout_s = None
            if self._kill_at is not None:
                timeout_s = max(0.05, self._kill_at - time.monotonic())
                if time.monotonic() >= self._kill_at:
                    _signal_all(_descendants(), signal.SIGKILL)
            for pipe in select.select([signals, *pipes], [], [], timeout_s)[0]:
                if pipe != signals:
                    self._relay(pipe, pipes)
                elif signal.SIGTERM in os.read(signals, 4096):
                    self._stop()
        while readable := select.select(pipes, [], [], 0)[0]:
            self._relay(readable[0], pipes)
        _mark(f"{self._charter.files}{EXIT}{self._status}")

    def _reap(self) -> bool:
        """Whether any descendant is left. Orphans become this process's children, however they detach."""
        was_running = self._status is None
        try:
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                if ended[0] == self._server:
                    self._status = os.waitstatus_to_exitcode(ended[1])
        except ChildProcessError:
            return False
        if was_running and self._status is not None:
            self._kill_at = self._kill_at or time.monotonic() + self._charter.stop_grace_s
            _signal_all(_descendants(), signal.SIGTERM)
        return True

    def _stop(self) -> None:
        if self._kill_at is None:
            self._kill_at = time.monotonic() + self._charter.stop_grace_s
            # Its process group. What has left the group is told once the server itself has gone.
            _signal_all([-self._server], signal.SIGTERM)

    def _relay(self, pipe: int, pipes: list[int]) -> None:
        data = os.read(pipe, 1 << 16)
        if not data:
            return pipes.remove(pipe)
        self._log.write(data)
        if pipe == self._stdout and self._unmatched is not None:
            wanted, seen = self._charter.ready_text, self._unmatched + data
            self._unmatched = None if wanted in seen else seen[-len(wanted) :]
            if self._unmatched is None:
                _announce_ready(self._charter)
        return None


def _fork_server(charter: Charter, stdout: int, stderr: int) -> tuple[int, bool]:
    """Returns the child's id, and whether it got as far as running its program."""
    outcome, failed = os.pipe()
    if child := os.fork():
        os.close(failed)
        return child, not os.read(outcome, 1)
    failure = "cannot confine the server (the agent needs root, or unprivileged user namespaces)"
    try:
        os.setpgid(0, 0)
        stdin = kernel.memfd_create("stdin")
        os.pwrite(stdin, charter.stdin, 0)
        for number, descriptor in enumerate((stdin, stdout, stderr)):
            os.dup2(descriptor, number)
        if charter.confinement:
            confinement.confine(*charter.confinement)
        failure = f"cannot run {charter.command[0]}"
        confinement.prctl(confinement.PR_SET_PDEATHSIG, signal.SIGKILL)
        for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGPIPE, signal.SIGXFSZ):
            signal.signal(number, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_SETMASK, [])
        os.execvpe(charter.command[0], charter.command, charter.environment)
    except (OSError, ValueError) as error:
        os.write(2, f"{failure}: {getattr(error, 'strerror', error)}\n".encode(errors="replace"))
    finally:
        os.write(failed, b"!")
        os._exit(CANNOT_LAUNCH)


def _descendants() -> list[int]:
    children: dict[int, list[int]] = {}
    for name in filter(str.isdigit, os.listdir("/proc")):
        try:
            with open(f"/proc/{name}/stat", "rb") as file:
                children.setdefault(int(file.read().rpartition(b")")[2].split()[1]), []).append(int(name))
        except (OSError, IndexError):
            continue
    found = [os.getpid()]
    for parent in found:
        found += children.pop(parent, ())
    return found[1:]


def _signal_all(processes: list[int], number: int) -> None:
    for process in processes:
        try:
            os.kill(process, number)
        except OSError:
            continue


def _mark(path: str) -> None:
    try:
        os.close(os.open(path, os.O_CREAT, 0o644))
    except OSError:
        return


def _announce_ready(charter: Charter) -> None:
    """The pipe is for the agent that launched it, and the marker for a later one."""
    _mark(charter.files + READY)
    try:
        os.write(1, b"\n")
    except BrokenPipeError:
        return


def read_record(path: str) -> Charter | bytes | None:
    """Bytes are a pin. None if nothing is written, or not wholly."""
    with open(path, "rb") as file:
        try:
            record = marshal.loads(file.read())
        except EOFError:
            return None
    return record if isinstance(record, bytes) else Charter(**record)


def main() -> None:
    confinement.prctl(confinement.PR_SET_CHILD_SUBREAPER, 1)
    os.set_inheritable(int(sys.argv[1]), False)
    os.read(0, 1)
    match read_record(f"/proc/self/fd/{sys.argv[1]}"):
        case bytes():
            # The agent died before the launch. The next one takes the pin, and ends this process.
            signal.pause()
        case Charter(command=[]) as charter:
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
            _announce_ready(charter)
            signal.sigwait([signal.SIGTERM])
            _mark(f"{charter.files}{EXIT}0")
        case Charter() as charter:
            _Keeper(charter).run()
    os._exit(0)

"""The keeper: it runs one start's server, and holds its pin meanwhile. It needs no agent, and outlives any.

At the launch it becomes two processes. The child is the server's parent, and the first process of its PID
namespace, so it ends only when every descendant has. Its main thread never waits for a disk while the server
runs. The original process writes the log, so a slow disk holds up no signal and no news. Both import little:
each server has its own.

Descriptors: 0 is a pipe whose closing says "go"; 1 is a pipe that gets a byte after each new note; argv[1] is
the memory file of `keeper_record`. SIGTERM to the server's parent stops the server, and SIGUSR1 says that the
agent has added a note for it.
"""

import _thread
import errno
import marshal
import os
import select
import sys
import time
import warnings  # noqa: F401  (`execvpe` imports it, by when the root has no library)

from weightline.agent import kernel
from weightline.agent.launcher import confinement, launch_records, mounting, ties
from weightline.agent.launcher.allow_list import Unhideable
from weightline.agent.launcher.direct_reads import ReadBlocker
from weightline.agent.launcher.hook_calls import HookCaller
from weightline.agent.launcher.keeper_record import (
    CANNOT_LAUNCH,
    DIR_VARIABLE,
    EXIT,
    LOG,
    OLDER_LOG,
    PIN_BOOK,
    REASON,
    Call,
    Exposure,
    Key,
    LaunchSpec,
    Reader,
    add_notes,
    read_record,
)
from weightline.agent.launcher.loader import Loader, Mounts
from weightline.agent.launcher.upkeep import keep_up

TYPE_CHECKING = False
if TYPE_CHECKING:
    import signal
    from collections.abc import Callable

    from weightline.agent.launcher.private_copy import PrivateCopy
    from weightline.agent.launcher.view import Upkeep
else:
    # `signal` only wraps these in enums, which takes a fifth of a keeper's start.
    import _signal as signal

_CANNOT_CONFINE = "cannot confine the server (the agent needs root, or unprivileged user namespaces)"
_PIECE_BYTES = 1 << 16
_BACKLOG_BYTES = 1 << 20
_LOG_WAIT_S = 1.0
"""How long anything waits for the log's disk. After that the oldest unwritten output may be dropped."""
_LEFTOVER_GRACE_S = 3.0
"""For the workers of a server that has exited unasked. They have no request to finish."""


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


class _LogFeed:
    """Passes output to the process that writes the log, a piece at a time, and never blocks."""

    def __init__(self, pipe: int, receipts: int) -> None:
        os.set_blocking(pipe, False)
        self._pipe = pipe
        self.receipts = receipts
        self.writer_alive = True
        self.tail = b""
        self._backlog = bytearray()
        self._sent_at: float | None = None

    @property
    def busy(self) -> bool:
        """Whether a piece is being written, by a disk that has not stalled."""
        return self._sent_at is not None and time.monotonic() - self._sent_at < _LOG_WAIT_S

    @property
    def full(self) -> bool:
        return self.busy and len(self._backlog) >= _BACKLOG_BYTES - 2 * _PIECE_BYTES

    def add(self, data: bytes) -> None:
        self.tail = (self.tail + data)[-_PIECE_BYTES:]
        self._backlog += data
        del self._backlog[:-_BACKLOG_BYTES]
        self._send()

    def take_receipt(self) -> None:
        self.writer_alive = bool(os.read(self.receipts, 4096))
        self._sent_at = None
        self._send()

    def _send(self) -> None:
        if self._backlog and self._sent_at is None:
            try:
                del self._backlog[: os.write(self._pipe, self._backlog[:_PIECE_BYTES])]
                self._sent_at = time.monotonic()
            except OSError:
                return


class _Parent:
    """The server's parent: it relays output, passes on a stop, and reaps every descendant."""

    def __init__(self, launch_spec: LaunchSpec, record: int, log: _LogFeed) -> None:
        self._launch_spec = launch_spec
        self._record = record
        self._reader = Reader(record)
        self._log = log
        self._unmatched: bytes | None = b"" if launch_spec.ready_text else None
        self._ready_by: float | None = None
        self._status: int | None = None
        self._kill_at: float | None = None
        self._failure = b""
        self._private: PrivateCopy | None = None
        self._private_folder: str | None = None
        self._hold: ReadBlocker | None = None
        self._is_paused = False
        self._ties: set[tuple[Key | None, int]] = set()
        self._root: Upkeep | None = None
        self._needs_loader = False
        self._loader: Loader | None = None
        self._hooks: HookCaller | None = None

    def run(self) -> None:
        if self._launch_spec.private_copy:
            # Most keepers do without it, and it imports the hash.
            from weightline.agent.launcher.private_copy import PrivateCopy

            try:
                self._private = PrivateCopy(*self._launch_spec.private_copy)
                mounting.begin_mounts()
                self._private_folder = self._private.make()
            except OSError as error:
                output = f"cannot copy its files to memory: {error.strerror}\n".encode(errors="replace")
                write_error = error.strerror if error.errno == errno.EIO else None
                _tell(self._record, write_error=write_error, status=CANNOT_LAUNCH, output=output)
                return
        (self._stdout, stdout), (stderr_end, stderr), (self._outcome, failed) = (os.pipe() for _ in range(3))
        self._signals, wakeup = os.pipe()
        os.set_blocking(wakeup, False)
        signal.set_wakeup_fd(wakeup, warn_on_full_buffer=False)
        for number in (signal.SIGTERM, signal.SIGCHLD, signal.SIGUSR1):
            signal.signal(number, lambda *_: None)
        self._upkeep = kernel.memfd_create("upkeep")
        trouble = self._prepare() if self._launch_spec.exposure else None
        spec = self._launch_spec
        self._server = os.fork() or _become(
            spec.command,
            spec.environment,
            (spec.stdin, stdout, stderr),
            lambda: self._confine(trouble),
            failed,
        )
        signal.pthread_sigmask(signal.SIG_SETMASK, [])
        for descriptor in (stdout, stderr, failed):
            os.close(descriptor)
        hooks_end, self._hooks_log = os.pipe()  # The server may change the flags of its own.
        self._pipes = [self._stdout, stderr_end, hooks_end, self._outcome]
        _import_for_hooks(spec)
        self._heed_agent()
        while self._reap():
            if self._kill_at is not None and time.monotonic() >= self._kill_at:
                self._signal_all(signal.SIGKILL)
            self._wait()
        # A daemon may have been handed the server's output, so its end is not awaited.
        while self._log.busy or select.select(self._pipes, [], [], 0)[0]:
            self._wait()
        _tell(self._record, output=self._log.tail + self._failure)

    def _prepare(self) -> OSError | None:
        """Sets up what a confined server inherits. Returns the error if it cannot be confined."""
        try:
            if not self._private:
                mounting.begin_mounts()
            if self._launch_spec.holds_direct_reads:
                self._hold = ReadBlocker(self._note, self._launch_spec.refuses_loop_rings)
        except OSError as error:
            return error
        return None

    def _confine(self, trouble: OSError | None = None) -> None:
        """It runs in a child: first the server, which builds the root, and later each command of a hook."""
        spec = self._launch_spec
        if trouble:
            raise trouble
        if self._root:
            confinement.enter(self._root)
        elif spec.exposure:
            root = confinement.confine(Exposure(**spec.exposure), spec.environment, self._private_folder)
            os.write(self._upkeep, marshal.dumps(root))

    def _heed_agent(self) -> None:
        notes = self._reader.read()[1]
        if notes.is_paused != self._is_paused:
            self._is_paused = notes.is_paused
            self._signal_all(signal.SIGSTOP if notes.is_paused else signal.SIGCONT)
        if self._hold and not notes.must_hold:
            self._hold.release()
        known, self._ties = self._ties, {tie for tie in notes.ties.items() if tie[1]}
        for tie in self._ties - known:
            self._watch_tie(*tie)
        if self._loader:
            self._loader.wake()
        elif notes.requests and self._needs_loader:
            self._needs_loader = False
            self._in_thread(self._load, "cannot give the server a copy")

    def _watch_tie(self, key: Key | None, byte: int) -> None:
        def watch() -> None:
            (reader := Reader(self._record)).read()
            ties.await_end(self._record, byte)
            if (notes := reader.read()[1]).ties.get(key) == byte and notes.is_unread(key):
                self._note(pauses={key: True})
                os.kill(os.getpid(), signal.SIGUSR1)

        self._in_thread(watch, "cannot watch the lock on the server's pages")

    def _load(self) -> None:
        def become(call: Call, output: int) -> int:
            environment = self._launch_spec.environment | call["environment"]
            return _become(call["command"], environment, (call["stdin"], output, output), self._confine)

        self._hooks = HookCaller(become, self._hooks_log)
        mounts = Mounts(self._root[1] if self._root else None, self._note)
        self._loader = Loader(self._launch_spec, mounts, self._hooks, self._record, self._note)
        self._loader.run()

    def _note(self, **notes: object) -> None:
        _tell(self._record, **notes)

    def _wait(self) -> None:
        log = self._log
        watched = [self._signals, *([log.receipts] if log.writer_alive else ())]
        watched += [self._hold.listener] if self._hold else []
        timed = self._kill_at is not None or self._ready_by is not None or log.busy
        watched += () if log.full else self._pipes
        for pipe in select.select(watched, [], [], 0.05 if timed else None)[0]:
            if pipe == self._signals:
                if signal.SIGTERM in (numbers := os.read(pipe, 4096)):
                    self._stop()
                if signal.SIGUSR1 in numbers:
                    self._heed_agent()
            elif self._hold and pipe == self._hold.listener:
                self._hold.take(self._reader.read()[1].must_hold)
            elif pipe == log.receipts:
                log.take_receipt()
                if not log.writer_alive:
                    _tell(self._record, killed=True)
                    self._kill_at = time.monotonic()
            else:
                self._relay(pipe)
        # Whoever sees the start running should find the ready line in its log.
        if self._ready_by is not None and (not log.busy or time.monotonic() >= self._ready_by):
            self._ready_by = None
            _tell(self._record, ready=True)

    def _reap(self) -> bool:
        """Whether any descendant is left. Orphans become this process's children, however they detach."""
        try:
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                if ended[0] == self._server and self._status is None:
                    self._status = os.waitstatus_to_exitcode(ended[1])
                    _tell(self._record, status=self._status)
                    grace_s = min(self._launch_spec.stop_grace_s, _LEFTOVER_GRACE_S)
                    self._kill_at = self._kill_at or time.monotonic() + grace_s
                    self._signal_all(signal.SIGTERM)
                elif self._hooks:
                    self._hooks.reaped(ended[0], os.waitstatus_to_exitcode(ended[1]))
        except ChildProcessError:
            return False
        return True

    def _stop(self) -> None:
        if self._kill_at is None:
            self._kill_at = time.monotonic() + self._launch_spec.stop_grace_s
            _tell(self._record, stopped=True)
            # The server alone, since it needs its workers to finish the requests in flight.
            os.kill(self._server, signal.SIGTERM)

    def _signal_all(self, number: int) -> None:
        try:
            # Only in a PID namespace does -1 mean this start's processes. A built-in server has no children.
            if os.getpid() == 1:
                os.kill(-1, number)
            elif self._status is None:
                os.kill(self._server, number)
            elif self._hooks and self._hooks.process:
                os.kill(self._hooks.process, number)
        except ProcessLookupError:
            return

    def _relay(self, pipe: int) -> None:
        data = os.read(pipe, _PIECE_BYTES)
        if pipe == self._outcome or not data:
            self._pipes.remove(pipe)
            has_begun = pipe == self._outcome and not data
            is_ready = has_begun and not self._launch_spec.ready_text
            if has_begun:
                self._look_after_root()
            elif pipe == self._outcome:
                self._note(never_ran=True)
        else:
            self._log.add(data)
            is_ready = pipe == self._stdout and self._completes_ready_text(data)
        if is_ready:
            self._ready_by = time.monotonic() + _LOG_WAIT_S

    def _look_after_root(self) -> None:
        if upkeep := os.pread(self._upkeep, os.fstat(self._upkeep).st_size, 0):
            root = self._root = marshal.loads(upkeep)
            self._note(view=root[3])
            if self._private:
                self._private.give_up_once_committed(self._note)
            self._in_thread(lambda: keep_up(root[0]), "cannot look after the server's root")
        self._needs_loader = True
        self._heed_agent()

    def _in_thread(self, work: "Callable[[], None]", failure: str) -> None:
        """For what may wait for a disk. If it fails, the server is killed."""

        def give_up(error: Exception) -> None:
            self._failure = f"{failure}, so it was killed: {error}\n".encode(errors="replace")
            self._signal_all(signal.SIGKILL)

        def keep() -> None:
            try:
                work()
            except Exception as error:
                give_up(error)

        try:
            _thread.start_new_thread(keep, ())
        except RuntimeError as error:
            give_up(error)

    def _completes_ready_text(self, data: bytes) -> bool:
        if self._unmatched is None:
            return False
        wanted, seen = self._launch_spec.ready_text, self._unmatched + data
        self._unmatched = None if wanted in seen else seen[-len(wanted) :]
        return self._unmatched is None


def _import_for_hooks(launch_spec: LaunchSpec) -> None:
    """A hook may come weeks after the launch, when this installation has been replaced or deleted."""
    if launch_spec.has_hooks and launch_spec.exposure:
        __import__("weightline.agent.launcher.private_copy")
    if launch_spec.has_posts:
        __import__("http.client")
        __import__("encodings.idna")


def _become(
    command: list[str],
    environment: dict[str, str],
    streams: tuple[bytes, int, int],
    confine: "Callable[[], None]",
    failed: int | None = None,
) -> int:
    """Never returns. `failed` gets a byte if the program could not be run, and otherwise just closes."""
    failure = _CANNOT_CONFINE
    try:
        signal.set_wakeup_fd(-1)
        os.setpgid(0, 0)
        # The agent's unit spares its own processes when memory runs out, but servers must not share in that.
        with open("/proc/self/oom_score_adj", "r+b", buffering=0) as score:
            if int(score.read()) < 0:
                score.write(b"0")
        stdin = kernel.memfd_create("stdin")
        os.pwrite(stdin, streams[0], 0)
        for number, descriptor in enumerate((stdin, *streams[1:])):
            os.dup2(descriptor, number)
        confine()
        failure = f"cannot run {command[0]}"
        confinement.prctl(confinement.PR_SET_PDEATHSIG, signal.SIGKILL)
        for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGPIPE, signal.SIGXFSZ):
            signal.signal(number, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_SETMASK, [])
        os.execvpe(command[0], command, environment)
    except Unhideable as error:
        os.write(2, f"{error}\n".encode(errors="replace"))
    except Exception as error:
        os.write(2, f"{failure}: {getattr(error, 'strerror', error)}\n".encode(errors="replace"))
    finally:
        if failed is not None:
            os.write(failed, b"!")
        os._exit(CANNOT_LAUNCH)


def _run_server(launch_spec: LaunchSpec, record: int) -> int | None:
    """Starts the server's parent, and writes the log until that has ended. Returns the server's status."""
    (output, feed), (receipts, receipt) = os.pipe(), os.pipe()
    log, failure = BoundedLog(launch_spec.files, launch_spec.log_bytes), "cannot note how to stop its daemon"
    try:
        if launch_spec.needs_clean_up:
            launch_records.note_daemon(launch_spec.files, launch_spec.adoption)
        failure = _CANNOT_CONFINE
        if launch_spec.exposure:
            confinement.begin_pid_namespace()
        failure = "cannot start a process"
        parent = os.fork()
    except OSError as error:
        message = f"{failure}: {error.strerror}\n".encode()
        _tell(record, status=CANNOT_LAUNCH, output=message, never_ran=True)
        _delete(launch_spec.stale_files)
        _unmark_exit(launch_spec.files)
        log.write(message)
        return CANNOT_LAUNCH
    if not parent:
        try:
            os.close(output)
            os.close(receipt)
            _Parent(launch_spec, record, _LogFeed(feed, receipts)).run()
        finally:
            os._exit(0)
    _tell(record, parent=parent)
    os.close(feed)
    if launch_spec.needs_clean_up:
        launch_records.sync_daemon(launch_spec.files)
    _delete(launch_spec.stale_files)
    _unmark_exit(launch_spec.files)
    while data := os.read(output, _PIECE_BYTES):
        log.write(data)
        os.write(receipt, b".")
    if (status := read_record(record)[1].status) is None:
        _tell(record, killed=True)
    os.waitpid(parent, 0)
    return status


def _tell(record: int, **notes: object) -> None:
    add_notes(record, **notes)
    try:
        os.write(1, b"\n")
    except BrokenPipeError:
        return  # No agent is running. The next one reads the notes.


def _delete(paths: list[str]) -> None:
    for path in paths:
        try:
            os.unlink(path)
        except OSError:
            continue


def _unmark_exit(files: str) -> None:
    """How an earlier run of this start ended says nothing of how this one does."""
    folder, _, name = files.rpartition("/")
    prefixes = name + EXIT, name + REASON
    try:
        markers = [f"{folder}/{each}" for each in os.listdir(folder) if each.startswith(prefixes)]
    except OSError:
        return
    if markers:
        _delete(markers)
        launch_records.sync(folder)


def _mark_exit(launch_spec: LaunchSpec, status: int) -> bool:
    try:
        os.close(os.open(f"{launch_spec.files}{EXIT}{status}", os.O_CREAT, 0o644))
    except OSError:
        return False
    return True


def main() -> None:
    record = int(sys.argv[1])
    os.set_inheritable(record, False)
    os.read(0, 1)
    if isinstance(content := read_record(record)[0], LaunchSpec) or content == PIN_BOOK:
        launch_records.announce(os.environ[DIR_VARIABLE])
    match content:
        case bytes():
            # It only keeps pins, as when the agent died before the launch. An agent ends this process.
            signal.pause()
        case LaunchSpec(command=[]):
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
            _tell(record, ready=True)
            signal.sigwait([signal.SIGTERM])
            _tell(record, stopped=True, status=0)
        case LaunchSpec() as launch_spec:
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM, signal.SIGUSR1])
            status = _run_server(launch_spec, record)
            # An exit that was asked for is no failure of the server, so it leaves no marker.
            notes = read_record(record)[1]
            told = status is not None and (notes.stopped or _mark_exit(launch_spec, status))
            if not told or notes.stop_reason or launch_spec.needs_clean_up:
                # The notes are all that an agent has to go by, so they stay until one has read them.
                signal.sigwait([signal.SIGTERM])
    os._exit(0)

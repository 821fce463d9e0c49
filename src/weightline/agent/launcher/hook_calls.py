"""Runs a runtime's hooks, in the keeper: a POST to the server, or a command that is confined as it is."""

import _thread
import os
import select
import time

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from weightline.agent.launcher.keeper_record import Call

_QUOTED_BYTES = 400
_RETRY_S = 0.02
_PIPE_BYTES = 1 << 20


class Refusal(Exception):
    """The hook has ended, and has said that it failed."""


class HookCaller:
    def __init__(self, become: "Callable[[Call, int], int]", log: int) -> None:
        """`become` turns a child into a command, with this output. `log` is a pipe of the keeper's own."""
        self._become, self._log = become, log
        self._forking = _thread.allocate_lock()
        self.process: int | None = None
        self._ended, self._end = os.pipe()

    def call(self, call: "Call") -> bool:
        """False if it was not for this server. Raises Refusal, or OSError if the outcome is unknown."""
        if "command" not in call:
            return _post(call)
        status, output = self._run(call)
        if status:
            ending = f"exited with status {status}" if status > 0 else f"was ended by signal {-status}"
            raise (Refusal if status > 0 else OSError)(ending + _quoted(output))
        return True

    def reaped(self, process: int, status: int) -> None:
        """The keeper's main thread reaps every child."""
        with self._forking:
            if process == self.process:
                self.process = None
                os.write(self._end, b"%d" % status)

    def _run(self, call: "Call") -> tuple[int, bytes]:
        (output, its_end), tail, news = os.pipe(), b"", select.poll()
        for pipe in (output, self._ended):
            news.register(pipe, select.POLLIN)
        try:
            with self._forking:
                self.process = os.fork() or self._become(call, its_end)
            while True:
                has_ended = self._ended in dict(news.poll())
                if output in dict(news.poll(0)):
                    tail = (tail + self._relay(output))[-_QUOTED_BYTES:]
                if has_ended:
                    return int(os.read(self._ended, 16)), tail
        finally:
            os.close(its_end)
            _thread.start_new_thread(self._relay_the_rest, (output,))

    def _relay_the_rest(self, output: int) -> None:
        """What a hook leaves running goes on writing to the log."""
        while self._relay(output):
            continue
        os.close(output)

    def _relay(self, output: int) -> bytes:
        data = rest = os.read(output, _PIPE_BYTES)
        while rest:
            rest = rest[os.write(self._log, rest) :]
        return data


def listens(call: "Call") -> bool:
    from socket import create_connection

    try:
        create_connection(call["address"]).close()
    except ConnectionRefusedError:
        return False
    return True


def _post(call: "Call") -> bool:
    from http.client import HTTPConnection, HTTPException

    while True:
        connection = HTTPConnection(*call["address"])
        try:
            connection.request("POST", call["path"], call["body"], call["headers"])
            reply = connection.getresponse()
            text = reply.read()
        except ConnectionRefusedError:
            if not call["must_listen"]:
                return False
            time.sleep(_RETRY_S)
        except (OSError, HTTPException) as error:
            raise OSError(f"got no answer: {error or type(error).__name__}") from None
        else:
            if reply.status // 100 != 2:
                raise Refusal(f"was answered with {reply.status}{_quoted(text[:_QUOTED_BYTES])}")
            return True
        finally:
            connection.close()


def _quoted(output: bytes) -> str:
    text = "".join(filter(str.isprintable, " ".join(output.decode(errors="replace").split())))
    return f": {text}" if text else ""

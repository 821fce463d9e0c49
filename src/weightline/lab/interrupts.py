"""Makes one Ctrl-C, SIGTERM or SIGHUP end the main thread's work.

Python raises `KeyboardInterrupt` only once. It drops one that is raised inside a finaliser, and a signal that
reaches another thread does not wake the main thread from a wait. So the main thread is reminded.
"""

import os
import signal
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from types import FrameType

_INTERRUPTS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
_REMINDER = signal.SIGUSR2
_HANDLED = (*_INTERRUPTS, _REMINDER)
_REMIND_EVERY_S = 0.5


@contextmanager
def interrupts_ignored() -> Iterator[None]:
    handlers = {number: signal.signal(number, signal.SIG_IGN) for number in _HANDLED}
    try:
        yield
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)


@contextmanager
def interrupts_heeded() -> Iterator[None]:
    """Use it inside `interrupts_ignored`, to which it returns."""
    signals, wakeup = os.pipe()
    os.set_blocking(wakeup, False)
    over, asked = threading.Event(), False

    def interrupt(number: int, _frame: FrameType | None) -> None:
        # A forked child's signals reach the pipe too, so a reminder alone proves nothing.
        nonlocal asked
        asked |= number != _REMINDER
        if number != _REMINDER or (asked and not _unwinding()):
            raise KeyboardInterrupt

    reminder = threading.Thread(target=_remind, args=(signals, over, threading.get_ident()), daemon=True)
    reminder.start()
    earlier_wakeup = signal.set_wakeup_fd(wakeup)
    for number in _HANDLED:
        signal.signal(number, interrupt)
    try:
        yield
    finally:
        for number in _HANDLED:
            signal.signal(number, signal.SIG_IGN)
        signal.set_wakeup_fd(earlier_wakeup)
        over.set()
        os.write(wakeup, bytes([signal.SIGINT]))
        reminder.join()
        os.close(signals)
        os.close(wakeup)


def _remind(signals: int, over: threading.Event, main: int) -> None:
    while os.read(signals, 1)[0] not in _INTERRUPTS:
        pass
    while not over.wait(_REMIND_EVERY_S):
        signal.pthread_kill(main, _REMINDER)


def _unwinding() -> bool:
    handled = sys.exception()
    while handled is not None and not isinstance(handled, KeyboardInterrupt):
        handled = handled.__context__
    return handled is not None

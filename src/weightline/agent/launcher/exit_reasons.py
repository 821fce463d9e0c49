"""Turns a server's exit status and last output into the reason of its start."""

import re
import signal
from itertools import takewhile

from weightline.agent.launcher.keeper_record import CANNOT_LAUNCH
from weightline.records.reasons import Code, Reason

OUTPUT_BYTES = 64 * 1024
"""How much of the end of the output is searched."""
KEEPER_KILLED = Reason(Code.SERVER_EXITED, "the server's keeper process was killed", "keeper_killed")
TOLD_TO_STOP = Reason(Code.MACHINE_RESTARTED, "the server was told to stop", "stopped_on_machine")

_LINE_CHARACTERS = 300
_NEARBY_LINES = 400
_COLOUR = re.compile(r"\x1b\[[0-9;?]*[A-Za-z]")
_PREFIX = re.compile(
    r"^(\([\w ]+ pid=\d+\) ?)*(\[rank\d+\]: ?)?((?P<level>ERROR|CRITICAL) [\d:. -]+\[[^]]*\] ?)?"
)
"""What vLLM and PyTorch put before each line of a traceback."""
_EXCEPTION = re.compile(r"^([\w.]*\.)?(\w*(Error|Exception))(: .*)$")
_LEVELLED = re.compile(
    r"""^[EF]\d{4} \d\d:|^[\d\[\]:.,TZ+/ -]*\[?(ERROR|FATAL)\b|level"?[=:]"?(?i:error|fatal)"""
)
"""A line that its logger marks as an error, as glog, Rust's tracing, logfmt and JSON logs do."""
_ERROR = re.compile(r"(?i)\b(error|fatal|panic\w*|failed|out of memory|cannot|unable to)\b")
_HARMLESS = re.compile(r"(?i)^\W*(info|debug|warn)|^[IW]\d{4} |warning|\" \d{3} |^\s+(File \"|raise )")
_POINTS_ELSEWHERE = re.compile(r"(?i)root cause|see stack trace|see above|EngineDeadError")


def describe_exit(status: int) -> str:
    if status < 0:
        return f"the server was ended by signal {-status} ({signal.strsignal(-status)})"
    return "the server " + (
        "could not be launched" if status == CANNOT_LAUNCH else f"exited with status {status}"
    )


def write_back_failed(error: str | None) -> Reason:
    message = f"its copy could not be written to this machine's disk: {error}"
    return Reason(Code.DISK_ERROR, message, "write_back_failed")


def exit_reason(status: int, output: str) -> Reason:
    quoted = " ... ".join(line[:_LINE_CHARACTERS] for line in _telling_lines(output))
    printable = "".join(character if character.isprintable() else " " for character in quoted)
    return Reason(Code.SERVER_EXITED, describe_exit(status) + (f": {printable}" if printable else ""))


def _telling_lines(output: str) -> list[str]:
    """The errors that most likely ended the server, and its last line, which alone seldom names the cause."""
    whole = [line for line in _COLOUR.sub("", output).splitlines() if _bare(line)][-_NEARBY_LINES:]
    lines = [_bare(line) for line in whole]
    errors: list[str] = []
    raised: list[str] = []
    for line, following in zip(lines, [*lines[1:], ""], strict=False):
        if _POINTS_ELSEWHERE.search(line):
            continue
        if match := _EXCEPTION.match(line):
            # Pydantic gives its complaint on the next line, indented.
            errors.append(match[2] + match[4] + (f": {following.strip()}" if following[:1] == " " else ""))
            raised += errors[-1:] if match[2] != "Error" else ()
        elif _LEVELLED.search(line) or (errors and not raised and _sounds_like_an_error(line)):
            errors.append(line)
    # Libraries print a bare "Error:" for much that the server gets over.
    first = raised or [*filter(_LEVELLED.search, errors)]
    errors = errors or [*filter(_sounds_like_an_error, lines)]
    # The first error is usually the cause of the later ones, unless the server got over it.
    chosen = [line.strip() for line in (*_logged_errors(whole)[:1], *(first or errors)[:1], *errors[-1:])]
    last = [
        line.strip()
        for line in lines[-1:]
        if not (errors and (_EXCEPTION.match(line) or _HARMLESS.search(line)))
    ]
    return list(dict.fromkeys(chosen + last))


def _sounds_like_an_error(line: str) -> bool:
    return bool(_ERROR.search(line) and not _HARMLESS.search(line))


def _logged_errors(lines: list[str]) -> list[str]:
    """The errors logged before any traceback. vLLM reports a dead worker only in this way."""
    before = takewhile(lambda line: not _bare(line).startswith("Traceback"), lines)
    return [_bare(line) for line in before if (prefix := _PREFIX.match(line)) and prefix["level"]]


def _bare(line: str) -> str:
    return _PREFIX.sub("", line).rstrip()

"""vLLM's engine hangs, so that no request is answered. Its /health still says 200, and it stays among the endpoints."""

import os
import signal
import threading
from contextlib import suppress
from pathlib import Path

from kit import CONTROL, Vllm, judge, until


def processes_of(port):
    """The names of the server with that port and of its descendants, by id."""
    found, parents = {}, {}
    for pid in sorted(map(int, filter(str.isdigit, os.listdir("/proc")))):
        with suppress(OSError):
            parent = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
            parents[pid] = parent, Path(f"/proc/{pid}/cmdline").read_bytes()
            if (
                f"--port\0{port}\0".encode() in parents[pid][1]
                and TMP in Path(f"/proc/{pid}/environ").read_bytes()
            ):
                found[pid] = parents[pid][1]
    for _ in range(4):
        found |= {pid: name for pid, (parent, name) in parents.items() if parent in found}
    return found


def main():
    global TMP
    TMP = (lab := Vllm()).tmp.encode()
    lab.make('model("base-1", 1)')
    lab.deploy(chat="base:1")
    lab.complete("chat", "chat")
    first, answers = lab.replica("chat"), []
    (engine,) = (
        pid
        for pid, name in processes_of(first["endpoint"].rpartition(":")[2]).items()
        if b"EngineCore" in name
    )

    def ask():
        with suppress(Exception):
            answers.append(lab.complete("chat", "chat", 1))

    try:
        if not CONTROL:
            os.kill(engine, signal.SIGSTOP)
        threading.Thread(target=ask, daemon=True).start()

        def has_left():
            return (lab.replica("chat") or {}).get("id") != first["id"]

        is_right = until(lambda: answers or has_left(), 45)
        start = lab.get(f"starts/{first['id']}")
        seen = f"the request got {'an' if answers else 'no'} answer; the start is {start['state']} with the reason {start.get('reason')}"
        return not is_right, f"{seen}, and is {'out of' if has_left() else 'among'} the endpoints"
    finally:
        with suppress(OSError):
            os.kill(engine, signal.SIGCONT)


judge(main)

"""What an NRI plugin can promise about a container's start, on a real kubelet. This design lost.

    sudo WEIGHTLINE_TEST_CONTAINERD=FOLDER .venv/bin/python -m bench.kubernetes.nri_hook

It needs containerd 1.7 or later. The Pod's volume is an empty folder, and the plugin puts the real one in its
place, so a container that the plugin misses finds nothing. journal/container-starts.md has the results.
"""

import os
import socket
import struct
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from google.protobuf.empty_pb2 import Empty
from google.protobuf.unknown_fields import UnknownFieldSet

from tests.support.clusters.local import eventually
from tests.support.kubernetes.installed_chart import Installation, container_pod, empty_cluster

EMPTY, REAL = b"/var/lib/empty", b"/var/lib/real"
_PLUGIN, _RUNTIME = 1, 2
"""The two ttrpc connections that share the socket."""
_REQUEST, _RESPONSE = 1, 2
_CREATE_CONTAINER_EVENT = 1 << 3
_FAILED_PRECONDITION = 9


def field(number: int, *parts: bytes) -> bytes:
    size, length = len(body := b"".join(parts)), b""
    while size > 127:
        size, length = size >> 7, length + bytes([size & 127 | 128])
    return bytes([number << 3 | 2]) + length + bytes([size]) + body


def fields(message: bytes, number: int) -> list[bytes]:
    return [each.data for each in UnknownFieldSet(Empty.FromString(message)) if each.field_number == number]


def send(link: socket.socket, connection: int, stream: int, kind: int, body: bytes) -> None:
    link.sendall(struct.pack(">IIIIBx", connection, len(body) + 10, len(body), stream, kind) + body)


def requests(link: socket.socket) -> Iterator[tuple[int, bytes]]:
    pending, reader = b"", link.makefile("rb")
    while header := reader.read(8):
        connection, size = struct.unpack(">II", header)
        frame = reader.read(size)
        pending += frame if connection == _PLUGIN else b""
        while len(pending) >= 10 and len(pending) >= (end := 10 + int.from_bytes(pending[:4])):
            yield int.from_bytes(pending[4:8]), pending[10:end]
            pending = pending[end:]


def answer(request: bytes, check_s: float, passes: bool) -> bytes:
    (method,) = fields(request, 2)
    if method == b"Configure":
        return field(2, bytes([2 << 3, _CREATE_CONTAINER_EVENT]))
    if method != b"CreateContainer":
        return b""
    time.sleep(check_s)
    if not passes:
        return field(1, bytes([1 << 3, _FAILED_PRECONDITION]), field(2, b"the copy is damaged"))
    (container,), changes = fields(fields(request, 3)[0], 2), []
    for mount in (mount for mount in fields(container, 9) if fields(mount, 3) == [EMPTY]):
        (place,) = fields(mount, 1)
        real = field(1, place), field(2, b"bind"), field(3, REAL), field(4, b"rbind"), field(4, b"ro")
        changes += [field(3, field(1, b"-" + place)), field(3, *real)]
    return field(2, field(1, *changes))


@contextmanager
def plugin(path: Path, check_s: float, passes: bool) -> Iterator[None]:
    def serve() -> None:
        with suppress(OSError):
            for stream, request in requests(link):
                send(link, _PLUGIN, stream, _RESPONSE, answer(request, check_s, passes))
                if fields(request, 2) == [b"Synchronize"]:
                    registered.set()

    registered = threading.Event()
    with socket.socket(socket.AF_UNIX) as link:
        link.connect(os.fspath(path))
        threading.Thread(target=serve, daemon=True).start()
        call = field(1, b"nri.pkg.api.v1alpha1.Runtime"), field(2, b"RegisterPlugin")
        send(link, _RUNTIME, 1, _REQUEST, b"".join(call) + field(3, field(1, b"weightline"), field(2, b"10")))
        assert registered.wait(10)
        time.sleep(0.2)
        yield
        link.shutdown(socket.SHUT_RDWR)


def outcome(site: Installation, name: str, **mount: str) -> str:
    spec = container_pod(name, "unused:1", script="find /models -type f; echo looked; exit")
    spec["containers"][0]["volumeMounts"][0] |= mount
    volumes = [{"name": "v0", "hostPath": {"path": EMPTY.decode()}}]
    began = time.monotonic()
    site.create(name, containers=spec["containers"], volumes=volumes, restartPolicy="Never")
    status = "get", "pod", name, "--output=jsonpath={..state.waiting.reason}"
    eventually(lambda: "looked" in site.node.container_logs(name) or "Error" in site.plane.kubectl(*status))
    seen, took_s = site.node.container_logs(name), time.monotonic() - began
    site.delete(name)
    verdict = "ran on the copy" if "weights" in seen else "ran on an empty folder" if seen else "was refused"
    return f"{verdict} after {took_s:.1f} s"


def main() -> None:
    with empty_cluster(1) as site:
        site.plane.kubectl("taint", "nodes", "--all", "weightline/not-ready-")
        site.node.box.run("mkdir", "-p", f"{EMPTY.decode()}/part")
        site.node.box.write(f"{REAL.decode()}/part/weights", "")
        path = site.node.box.path("/run/nri/nri.sock")
        for name, check_s, passes, mount in [
            ("quick-check", 0, True, {}),
            ("failed-check", 0, False, {}),
            ("sub-path", 0, True, {"subPath": "part"}),
            ("check-of-3-s", 3, False, {}),
        ]:
            with plugin(path, check_s, passes):
                print(f"{name}: the container", outcome(site, name, **mount))
        print("no-plugin: the container", outcome(site, "no-plugin"))


if __name__ == "__main__":
    main()

"""Importing this runs the script again in a mount namespace of its own, so it takes root or user namespaces."""

import atexit
import ctypes
import os
import subprocess
import sys

if "PRIVATE_MOUNTS" not in os.environ:
    as_root = ["--map-root-user"] if os.geteuid() else []
    os.execvpe(
        "unshare",
        ["unshare", "--mount", *as_root, sys.executable, *sys.argv],
        dict(os.environ, PRIVATE_MOUNTS="1"),
    )

_SILENT = """
import os, select, struct, sys
device, mode, size = map(int, sys.argv[1:])
while 0 not in select.select([0, device], [], [])[0]:
    _, operation, call = struct.unpack_from("IIQ", os.read(device, 1 << 20))
    hello = struct.pack("IIIIHHI", 7, 22, 0, 0, 0, 0, 4096)
    attributes = struct.pack("QII6Q10I", 0, 0, 0, 1, size, 0, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, 0, 0)
    if reply := {26: hello, 3: attributes}.get(operation):
        os.write(device, struct.pack("IiQ", 16 + len(reply), 0, call) + reply)
"""


def mount(*words):
    """The last word is the place. Whatever is there is unmounted at exit."""
    subprocess.run(["mount", *words], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", words[-1]], capture_output=True)


def hang(path):
    """Until the script ends, whoever opens or looks into `path` waits in the kernel, as on a dead NFS server. Needs /dev/fuse."""
    device, libc, was = os.open("/dev/fuse", os.O_RDWR), ctypes.CDLL(None, use_errno=True), os.stat(path)
    options = f"fd={device},rootmode={was.st_mode:o},user_id=0,group_id=0"
    assert libc.mount(b"hung", os.fsencode(path), b"fuse", 0, options.encode()) == 0, os.strerror(
        ctypes.get_errno()
    )
    words = map(str, (device, was.st_mode, was.st_size))
    daemon = subprocess.Popen(
        [sys.executable, "-c", _SILENT, *words], stdin=subprocess.PIPE, pass_fds=[device]
    )
    os.close(device)
    atexit.register(libc.umount2, os.fsencode(path), 2)
    atexit.register(daemon.communicate)

"""ext4 on a loop device whose reads are slow. Importing this runs the script again in a mount namespace of its own."""

import ctypes
import os
import subprocess
import sys
import tempfile
from contextlib import contextmanager

if "PRIVATE_MOUNTS" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, PRIVATE_MOUNTS="1")
    )

# A FUSE file system that is one file, kept in memory.
_SERVER = """
import mmap, os, struct, sys, time
device, size, rate = map(int, sys.argv[1:4])
image, slow = mmap.mmap(-1, size), sys.argv[4]
while True:
    try:
        request = os.read(device, 1 << 21)
    except OSError:
        break
    _, operation, call = struct.unpack_from("IIQ", request)
    error, reply = 0, b""
    if operation == 26:
        reply = struct.pack("IIIIHHI", 7, 22, 0, 1 << 5, 0, 0, 1 << 17)
    elif operation in (3, 4):
        reply = struct.pack("QII6Q10I", 0, 0, 0, 1, size, size // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 0, 0)
    elif operation == 14:
        reply = struct.pack("QII", 0, 1, 0)
    elif operation in (15, 16):
        _, at, length = struct.unpack_from("QQI", request, 40)
        if operation == 15:
            reply = image[at : at + length]
            time.sleep(length / rate * os.path.exists(slow))
        else:
            image[at : at + length], reply = request[80 : 80 + length], struct.pack("II", length, 0)
    elif operation in (2, 36, 42):
        continue
    elif operation not in (18, 20, 25):
        error = -38
    try:
        os.write(device, struct.pack("IiQ", 16 + len(reply), error, call) + reply)
    except OSError:
        pass
"""


@contextmanager
def slow_disk(size, read_bytes_per_s):
    """Yields the folder where it is mounted."""
    with tempfile.TemporaryDirectory(prefix="weightline-test-", dir="/var/tmp") as home:
        os.chmod(home, 0o755)
        image, folder, slow = f"{home}/image", f"{home}/disk", f"{home}/slow"
        open(image, "w").close()
        os.mkdir(folder)
        device, libc = os.open("/dev/fuse", os.O_RDWR), ctypes.CDLL(None, use_errno=True)
        options = f"fd={device},rootmode=100600,user_id=0,group_id=0,allow_other"
        assert libc.mount(b"slow", image.encode(), b"fuse", 0, options.encode()) == 0, os.strerror(
            ctypes.get_errno()
        )
        words = map(str, (device, size, read_bytes_per_s, slow))
        server = subprocess.Popen([sys.executable, "-c", _SERVER, *words], pass_fds=[device])
        os.close(device)
        try:
            subprocess.run(["mkfs.ext4", "-qF", "-m0", "-b4096", "-E", "nodiscard", image], check=True)
            subprocess.run(["mount", "-o", "loop", image, folder], check=True)
            open(slow, "w").close()
            yield folder
        finally:
            subprocess.run(["rm", "-f", slow])
            subprocess.run(["umount", "--lazy", folder])
            subprocess.run(["umount", "--lazy", image])
            try:
                server.wait(10)
            except subprocess.TimeoutExpired:
                server.kill()

"""A node's disk as a file system of its own, which can lose its unsynced writes and rot beneath the page cache."""

import fcntl
import os
import struct
import subprocess

SHUTDOWN, NO_LOG_FLUSH, FIEMAP = 0x8004587D, 2, 0xC020660B


def sh(words):
    return subprocess.run(words, shell=True, check=True, stdout=subprocess.DEVNULL)


class Disk:
    """`folder` is a bind mount of `fs`/disk, so that ballast can lie beside it. Use it in a mount namespace of your own."""

    def __init__(self, kind, fs, folder, megabytes):
        self.kind, self.fs, self.folder, self.image = kind, fs, folder, fs + ".image"
        sh(f"mkdir -p {fs} {folder}")
        if kind == "tmpfs":
            sh(f"mount -t tmpfs -o size={megabytes}m kit {fs}")
        else:
            make, size = {
                "ext4": ("mkfs.ext4 -qF -m0 -b4096 -N4096", megabytes + 10),
                "xfs": ("mkfs.xfs -q", max(300, megabytes + 70)),
            }[kind]
            sh(f"truncate -s {size}M {self.image} && {make} {self.image} && mount -o loop {self.image} {fs}")
        sh(
            f"cp -a {folder} {fs}/disk && find {folder} -mindepth 1 -delete && sync -f {fs} && mount --bind {fs}/disk {folder}"
        )

    def cut_power(self):
        """Nothing more reaches the disk. Freeze the node first, so that it sees no error."""
        assert os.path.ismount(self.fs) and os.major(os.stat(self.fs).st_dev) == 7, "not our loop device"
        descriptor = os.open(self.fs, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)

    def boot(self):
        """Mounts a copy of the image, since other machines' mount namespaces may still hold the old one."""
        sh(
            f"umount -l {self.folder} {self.fs} && cp --sparse=always {self.image} {self.image}.new && mv {self.image}.new {self.image}"
        )
        sh(
            f"mount -o loop{',nouuid' * (self.kind == 'xfs')} {self.image} {self.fs} && mount --bind {self.fs}/disk {self.folder}"
        )

    def rot(self, descriptor, offset):
        """Changes that byte of an open file on the disk alone. Returns False if it is not on this disk yet."""
        if self.kind == "tmpfs" or os.fstat(descriptor).st_dev != os.stat(self.fs).st_dev:
            return False
        reply = fcntl.ioctl(descriptor, FIEMAP, struct.pack("QQIIII", offset, 1, 0, 0, 1, 0) + bytes(56))
        logical, physical, _, _, _, flags = struct.unpack_from("QQQQQI", reply, 32)
        if not struct.unpack_from("I", reply, 20)[0] or flags & ~1:
            return False
        with open(self.image, "r+b", buffering=0) as image:
            at = physical + offset - logical
            os.pwrite(image.fileno(), bytes([os.pread(image.fileno(), 1, at)[0] ^ 1]), at)
        return True

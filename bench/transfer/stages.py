"""What each stage of a relay costs alone, in core-seconds a GB, for each instruction set that this host has.

    python -m bench.transfer.stages /dev/shm /var/tmp

The kernel's share of sending and receiving is not here. `perf record -g` on bench/transfer/relay.py shows it.
"""

import ctypes
import os
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial

from bench.memory import touch_free_memory
from weightline.lab.weights import weights
from weightline.transfer.files import NativeFile, Place
from weightline.transfer.native import Instructions, Room, fastest, library

CHUNK = 2 << 20
CHUNKS = 512


def call(name: str, *arguments: int) -> int:
    return getattr(library(), name)(*map(ctypes.c_int64, arguments))


def cost(name: str, work: Callable[[int], object]) -> str:
    began = time.thread_time()
    for index in range(CHUNKS):
        work(index)
    return f"{name} {(time.thread_time() - began) / (CHUNKS * CHUNK / 1e9):.3f}"


def compute(instructions: Instructions, plain: int, room: int, other: int) -> None:
    pack = partial(library().codec_pack, instructions, plain, CHUNK, room, CHUNK)
    unpack = partial(library().codec_unpack, instructions, room, pack(), other, CHUNK)
    hashing = cost("hash", lambda _: call("hash_piece", instructions, plain, CHUNK, other))
    print(instructions.name, hashing, cost("pack", lambda _: pack()), cost("unpack", lambda _: unpack()))


def seal(lanes: int, plain: int, room: int) -> None:
    name = f"cipher_seal_{lanes}"
    print(f"{lanes} lanes", cost("seal", lambda index: call(name, plain, index, room + 55, 9, plain, CHUNK)))


def store(folder: str, readied: bool, plain: int, room: int) -> None:
    pages, file, ready_until = ctypes.create_string_buffer(64), NativeFile(CHUNKS * CHUNK, CHUNK), 0

    def write(index: int) -> None:
        nonlocal ready_until
        if readied and index >= ready_until:
            ready_until = call("pages_take", ctypes.addressof(pages), *where, index, CHUNKS, 16 << 20)
        call("chunk_write", *where, index, plain)

    with tempfile.TemporaryFile(dir=folder) as opened:
        opened.truncate(CHUNKS * CHUNK)
        where = file.address, (_place := Place(opened)).address
        touch_free_memory(CHUNKS * CHUNK)
        print(
            f"{folder} {'readied' if readied else 'plain'}",
            cost("write", write),
            cost("overwrite", write),
            cost("read", lambda index: call("chunk_read", *where, index, room)),
            cost("free", lambda _: os.ftruncate(opened.fileno(), 0)),
        )
        call("pages_close", ctypes.addressof(pages))


def main() -> None:
    rooms = [Room() for _ in range(3)]
    for each in rooms:
        each.reserve(2 * CHUNK)[:CHUNK] = weights("bf16", CHUNK, 1)
    plain, room, other = (each.address for each in rooms)
    for instructions in [*Instructions][: fastest() + 1]:
        compute(instructions, plain, room, other)
    for lanes in (lanes for lanes in (1, 2, 4) if lanes <= library().pump_can_seal()):
        seal(lanes, plain, room)
    for folder in sys.argv[1:]:
        for readied in (False, True):
            store(folder, readied, plain, room)


if __name__ == "__main__":
    main()

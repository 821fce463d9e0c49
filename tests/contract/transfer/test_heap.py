"""The heap of the origin's client takes huge pages only while a fetch is fast."""

import subprocess
import sys

PROGRAM = """
import ctypes, re
from weightline.transfer.heap import Heap

def buffer_is_huge():
    buffer = bytearray(24 << 20)
    at = ctypes.addressof(ctypes.c_char.from_buffer(buffer)) + len(buffer) - 1
    areas = re.findall(r"^(\\w+)-(\\w+) .*?^VmFlags:(.*?)$", open("/proc/self/smaps").read(), re.M | re.S)
    return next("hg" in flags.split() for a, b, flags in areas if int(a, 16) <= at < int(b, 16))

heap = Heap(256 << 20)
heap.keep_buffers()
print(buffer_is_huge())
for step in (heap.use_huge_pages, heap.give_back) * 2:
    step()
    print(buffer_is_huge())
"""


def test_buffers_lie_on_huge_pages_until_the_memory_is_given_back():
    output = subprocess.run(
        [sys.executable, "-c", PROGRAM], capture_output=True, text=True, check=True
    ).stdout
    assert output.split() == ["False", "True", "False", "True", "False"]

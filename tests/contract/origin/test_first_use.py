"""The storage library is loaded on first use, which two threads may make at once."""

import subprocess
import sys

PROGRAM = """
import sys, threading, time
from concurrent.futures import ThreadPoolExecutor
from weightline.common.config import OriginAccess
from weightline.origin.bucket import Bucket

loading, lingered = threading.Event(), set()
PAUSES = {"obstore/__init__.py": 0.3, "obstore/store.py": 1.0}

def linger(frame, event, _):
    name = "/".join(frame.f_code.co_filename.split("/")[-2:])
    if name in PAUSES.keys() - lingered:
        lingered.add(name)
        loading.set()
        time.sleep(PAUSES[name])
    is_first = threading.current_thread() is not threading.main_thread()
    if is_first and (event, frame.f_code.co_name) == ("return", "_handle_fromlist"):
        time.sleep(0.1)

def first():
    with bucket._errors():
        pass

bucket = Bucket(OriginAccess(url="http://127.0.0.1:1"))
threading.setprofile(linger)
sys.setprofile(linger)
with ThreadPoolExecutor(1) as thread:
    begun = thread.submit(first)
    assert loading.wait(30)
    bucket._connect({})
    assert hasattr(sys.modules["obstore"], "get_async"), "the library is half loaded"
    begun.result()
"""


def test_two_threads_can_use_a_bucket_for_the_first_time_at_once() -> None:
    result = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr

"""Word to the thread that renews this process's certificate and token, that they no longer work."""

import threading

REFUSED = threading.Event()
"""Set when a controller or the origin turns them down, as after a rotation that this machine has missed."""

"""`tether.py PARENT_PID PROGRAM ARG...` becomes the program, which the kernel kills when the parent dies."""

import ctypes
import os
import signal
import sys

PR_SET_PDEATHSIG = 1

if __name__ == "__main__":
    if ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL) or os.getppid() != int(sys.argv[1]):
        sys.exit("the supervisor is gone")
    os.execv(sys.argv[2], sys.argv[2:])

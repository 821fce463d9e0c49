"""The model server. It exits with 66 if a byte is wrong, and with 77 if another server has one of its GPUs.

A thousand start each second, so it imports next to nothing. Its last arguments are where to import from.
"""

import _socket
import os
import sys

WRONG_BYTES, GPU_IN_USE = 66, 77


def main() -> None:
    folder, digest, host, port, *packages = sys.argv[1:]
    sys.path += packages
    from weightline.lab.bench.server import digest_of

    claims = {gpu: _socket.socket(_socket.AF_UNIX) for gpu in os.environ["WEIGHTLINE_GPUS"].split(",")}
    for gpu, claim in claims.items():
        try:
            claim.bind(f"\0gpu-{os.environ['WEIGHTLINE_MACHINE']}-{gpu}")
        except OSError:
            sys.exit(GPU_IN_USE)
    os.chdir(folder)
    if digest_of(".") != digest:
        sys.exit(WRONG_BYTES)
    os.chdir("/")
    listener = _socket.socket()
    listener.setsockopt(_socket.SOL_SOCKET, _socket.SO_REUSEADDR, 1)
    listener.bind((host, int(port)))
    listener.listen(16)
    while True:
        caller = _socket.socket(fileno=listener._accept()[0])
        try:
            caller.settimeout(1)
            caller.recv(4096)
            caller.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
        except OSError:
            pass
        finally:
            caller.close()


if __name__ == "__main__":
    main()

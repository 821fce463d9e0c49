"""A linear layer that is split over the machines of one replica, with torch.distributed on CPUs.

Rank R holds some rows of the matrix, in `layer-rank-R.safetensors`. Rank 0 answers a POST of a JSON list of
numbers with the whole matrix times that vector. Its arguments are {host} and {port}.
"""

import json
import os
import socket
import sys
from datetime import timedelta
from http.server import BaseHTTPRequestHandler, HTTPServer

import psutil
import torch
from safetensors.torch import load_file
from torch import distributed

RANK, MACHINES, HEAD_PORT = (
    int(os.environ[f"WEIGHTLINE_{name}"]) for name in ("RANK", "MACHINES", "HEAD_PORT")
)
ROWS = load_file(f"{os.environ['WEIGHTLINE_MODEL_DIR']}/layer-rank-{RANK}.safetensors")["weight"]


def multiply(vector: torch.Tensor) -> torch.Tensor:
    """Every rank must call it. The vector is rank 0's."""
    distributed.broadcast(vector, src=0)
    pieces = [torch.empty(len(ROWS)) for _ in range(MACHINES)]
    distributed.all_gather(pieces, ROWS @ vector)
    return torch.cat(pieces)


class Handler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        vector = torch.tensor(
            json.loads(self.rfile.read(int(self.headers["Content-Length"]))), dtype=ROWS.dtype
        )
        if vector.shape != ROWS.shape[1:]:
            self.send_error(400, f"send {ROWS.shape[1]} numbers")
            return
        product = multiply(vector)
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(product.tolist()).encode())


# Gloo would go by the machine's name, to which Debian gives a loopback address.
address = socket.getaddrinfo(sys.argv[1], None)[0][4][0]
for interface, found in psutil.net_if_addrs().items():
    if any(each.address == address for each in found):
        os.environ.setdefault("GLOO_SOCKET_IFNAME", interface)
store = distributed.TCPStore(os.environ["WEIGHTLINE_HEAD_HOST"], HEAD_PORT, MACHINES, is_master=RANK == 0)
# The other ranks wait in a broadcast for as long as no request comes.
distributed.init_process_group(
    "gloo", store=store, rank=RANK, world_size=MACHINES, timeout=timedelta(days=365)
)
if RANK == 0:
    HTTPServer((sys.argv[1], int(sys.argv[2])), Handler).serve_forever()
while True:
    multiply(torch.empty(ROWS.shape[1]))

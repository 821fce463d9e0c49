"""A tracker that is cut off while a replica reloads names the old version from then on."""

import json
import socket
import threading
import time
from contextlib import suppress

from kit import CONTROL, Lab, ask, run, until
from weightline.client import Client


class Link:
    """A TCP proxy that can be cut."""

    def __init__(self, url):
        self.is_cut, self._open, self._to = False, [], ("127.0.0.1", int(url.rpartition(":")[2]))
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self):
        self.is_cut = True
        for each in self._open:
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def _accept(self):
        while near := self._listener.accept()[0]:
            if self.is_cut:
                near.close()
                continue
            self._open += [near, far := socket.create_connection(self._to)]
            for ends in ((near, far), (far, near)):
                threading.Thread(target=self._pass, args=ends, daemon=True).start()

    def _pass(self, source, sink):
        with suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


def main():
    with Lab("--machines", 2, "--controllers", 1) as lab:
        lab.publish("m:v1")
        lab.publish("m:v2")
        lab.ok(
            "scale", "chat", "--version", "m:v1", "-n", 1, "--runtime", "web", "--drain-seconds", 1, "--wait"
        )
        with open(lab.cluster) as file:
            cluster = json.load(file)
        link = Link(cluster["api"][0])
        client = Client(link.url, cluster["token"])
        [replica] = client.endpoints("chat")
        with client.tracker() as tracker:
            tracker.follow([replica])
            time.sleep(2)
            if not CONTROL:
                link.cut()
            lab.ok("scale", "chat", "--version", "m:v2", "--reload", "--max-unavailable", 1, "--wait")
            time.sleep(12)
            link.is_cut = False
            until(lambda: tracker.latest(replica.id).version == "m:v2", 20)
            tracked = tracker.latest(replica.id).version
        truth, served = client.get_start(replica.id).version, ask(replica.endpoint)[1]["model"]
        assert truth == served == "m:v2", (truth, served)
        return tracked != truth, f"the start and its server say {truth}, and the tracker says {tracked}"


run(main)

"""A throw-away cluster made as in docs/runbooks/install.md, whose machines each have their own network, mounts and processes.

Importing this runs the script again in private namespaces, so it takes root or user namespaces, and `ip`.
Nothing outside them is changed or reached. The script's own namespace holds the controllers and the origin, and routes.
"""

import http.client
import json
import os
import re
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import threading

from lab import Lab, W, until

PRIVATE = ["--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
if "HOSTS_TMP" not in os.environ:
    with tempfile.TemporaryDirectory(prefix="repro-") as folder:
        # A first cluster installs etcd if need be, which takes the real network.
        subprocess.run(
            [W, "up", "--dir", folder + "/first", "--machines", "1", "--controllers", "1"],
            capture_output=True,
        )
        subprocess.run([W, "down", "--dir", folder + "/first"], capture_output=True)
        as_root = ["--map-root-user"] if os.geteuid() else []
        again = ["sh", "-c", '"$@"; exit $?', "sh", sys.executable, *sys.argv]
        sys.exit(
            subprocess.run(
                ["unshare", *as_root, *PRIVATE, *again], env=dict(os.environ, HOSTS_TMP=folder)
            ).returncode
        )

HUB = "10.9.0.1"
WEB = f"""
[runtimes.web]
command = ["{sys.executable}", "-m", "http.server", "{{port}}", "--bind", "{{host}}", "--directory", "{{model_dir}}"]
ready = {{ http = "/" }}
"""


def sh(script, *inside):
    return subprocess.run(
        [*inside, "sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def served(start, path):
    """What a router gets from the start's endpoint, or the error."""
    try:
        connection = http.client.HTTPConnection(start["endpoint"], timeout=3)
        connection.request("GET", "/" + path)
        return connection.getresponse().read()
    except OSError as error:
        return error


def name_server(delay_s=lambda: 0):
    """At HUB. Every name has HUB's address."""
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind((HUB, 53))

    def serve():
        while True:
            query, asker = listener.recvfrom(512)
            end = query.index(0, 12) + 5
            count = query[end - 3] == 1  # only A records
            record = bytes.fromhex("c00c 0001 0001 00000005 0004") + socket.inet_aton(HUB)
            reply = (
                query[:2] + bytes([0x81, 0x80, 0, 1, 0, count, 0, 0, 0, 0]) + query[12:end] + record * count
            )
            threading.Timer(delay_s(), listener.sendto, (reply, asker)).start()

    threading.Thread(target=serve, daemon=True).start()


class Node:
    """A process and its log."""

    def __init__(self, log, *command):
        self.path = log
        with open(log, "a") as file:
            self.process = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=file, stderr=file
            )

    def exited(self):
        return self.process.poll() is not None

    def log(self):
        with open(self.path, errors="replace") as file:
            return file.read()


class Machine:
    """The nth has the addresses 10.9.n.2 and fd09:n::2."""

    def __init__(self, hosts, n):
        self.hosts, self.n, self.name, self.address = hosts, n, f"m{n}", f"10.9.{n}.2"
        self.dir = f"{hosts.tmp}/{self.name}"
        os.mkdir(self.dir)
        shutil.copy(hosts.tmp + "/setup/join.token", self.dir)
        self.holder = subprocess.Popen(
            ["unshare", *PRIVATE, "sh", "-c", "echo; sleep infinity; :"], stdout=subprocess.PIPE
        )
        self.holder.stdout.readline()
        pid = int(open(f"/proc/{self.holder.pid}/task/{self.holder.pid}/children").read())
        self.inside = ["nsenter", "--target", str(pid), "--net", "--mount", "--pid"]
        sh(
            f"ip link add name to{n} type veth peer name eth0 netns {pid}; ip addr add 10.9.{n}.1/24 dev to{n}"
        )
        sh(f"ip addr add fd09:{n}::1/64 dev to{n} nodad; ip link set to{n} up")
        self.sh(
            f"ip link set lo up; ip link set eth0 up; ip addr add fd09:{n}::2/64 dev eth0 nodad; ip route add default via fd09:{n}::1"
        )
        self.readdress(self.address)

    def sh(self, script):
        return sh(script, *self.inside)

    def readdress(self, address):
        self.address = address
        self.sh(
            f"ip -4 addr flush dev eth0; ip addr add {address}/24 dev eth0; ip route add default via 10.9.{self.n}.1"
        )

    def etc(self, name, text):
        """Gives this machine alone another file in /etc."""
        with open(f"{self.dir}.{name}", "w") as file:
            file.write(text)
        self.sh(f"mount --bind {file.name} /etc/{name}")

    def run_agent(self, *options):
        """With the options that it has saved, and these."""
        self.node = Node(self.dir + ".log", *self.inside, W, "agent", "--dir", self.dir, *options)

    def join(self, *options, gpus=1, disk="200MB"):
        """Whether it became ready."""
        self.run_agent(
            "--join",
            self.hosts.controllers[0],
            "--name",
            self.name,
            "--gpus",
            gpus,
            "--disk",
            disk,
            "--runtimes",
            self.hosts.tmp + "/runtimes.toml",
            "--default-runtime",
            "checksum",
            *options,
        )
        until(lambda: self.node.exited() or self.state() == "ready", 30)
        return not self.node.exited() and self.state() == "ready"

    def clone(self):
        """Another machine, booted from an image of this one's folder."""
        twin = self.hosts.machine()
        shutil.rmtree(twin.dir)
        shutil.copytree(self.dir, twin.dir, ignore=shutil.ignore_patterns("store"))
        sh(f"grep -rlF {self.dir} {twin.dir} | xargs -r sed -i 's#{self.dir}#{twin.dir}#g'")
        twin.run_agent("--host", twin.address)
        return twin

    def supervise(self):
        """As the systemd unit's Restart=always does."""
        if self.node.exited():
            self.run_agent()

    def stop_agent(self):
        """Its servers stay."""
        pid = self.node.process.pid
        os.kill(int(open(f"/proc/{pid}/task/{pid}/children").read()), 15)
        self.node.process.wait(30)

    def state(self):
        return self.hosts.get("machines/" + self.name).get("state")


class Hosts(Lab):
    def __init__(self, host=HUB, names="", runtimes=WEB):
        """`host` is how the controllers and the origin are reached, and `names` goes into every /etc/hosts."""
        self.tmp, self.count = os.environ["HOSTS_TMP"], 0
        self.dir = self.tmp + "/setup"
        for name, text in (
            ("runtimes.toml", runtimes.replace("@TMP@", self.tmp)),
            ("hosts", f"127.0.0.1 localhost\n{names}\n"),
        ):
            with open(f"{self.tmp}/{name}", "w") as file:
                file.write(text)
        sh(
            f"mount --bind {self.tmp}/hosts /etc/hosts; ip link set lo up; ip addr add {HUB} dev lo; ip addr add fd09::1 dev lo"
        )
        sh(
            "cd /proc/sys/net; echo 1 > ipv4/ip_forward; echo 1 > ipv6/conf/all/forwarding; echo 0 > ipv6/conf/default/accept_dad"
        )
        self.controllers = [f"{host}:{port}" for port in (7401, 7421, 7431)]
        subprocess.run(
            [W, "init", "--dir", self.dir, "--controller", *self.controllers, "--origin", host],
            check=True,
            capture_output=True,
        )
        with open(self.dir + "/cluster.json") as file:
            self.c = json.load(file)
        self.trust = ssl.create_default_context(cafile=self.dir + "/ca.pem")
        roles = {"origin": "origin", "c0": "controller", "c1": "controller", "c2": "controller"}
        self.nodes = {
            n: Node(f"{self.tmp}/{n}.log", W, role, "--dir", f"{self.dir}/{n}") for n, role in roles.items()
        }
        self.formed = until(self._formed, 40)

    def _formed(self):
        try:
            return [c["state"] for c in self.get("cluster").get("controllers", [])] == ["voting"] * 3
        except OSError:
            return False

    def _ask(self, url, method, path, body=None):
        connection = http.client.HTTPSConnection(url.removeprefix("https://"), timeout=60, context=self.trust)
        connection.request(
            method, path, body and json.dumps(body), {"Authorization": "Bearer " + self.c["token"]}
        )
        reply = connection.getresponse()
        return reply.status, reply.read().decode()

    def api(self, method, path, body=None, at=0):
        status, text = self._ask(self.c["api"][at], method, "/v1/" + path, body)
        return status, json.loads(text)

    def origin_bytes(self):
        text = self._ask(self.c["origin"], "GET", "/metrics")[1]
        return sum(map(float, re.findall(r"(?m)^weightline_origin_sent_bytes_total\S* +(\S+)", text)))

    def machine(self):
        self.count += 1
        return Machine(self, self.count)

"""One host's part in a trial of several sites. Run it on every host, by whatever means you manage them.

    python -m bench.real_machines.sites PLAN SETUP ME WORK LOGS STEP [ARGUMENT...]

PLAN is a JSON file such as this, whose first site is the one that publishes:

    {"origin": "store", "model_bytes": 200000000,
     "sites": {"paris": {"controllers": ["ctl0"], "machines": ["gpu1", "gpu2"], "wan": "50Mbit/s"}}}

ME is this host's name there, and WORK is on the disk under test. The steps are:

    init           make SETUP. Do this once, and copy that folder to every host
    up             start this host's node, also after a power cut
    join           the origin's host joins the sites into a fleet
    publish NAME   the origin's host ends all deployments and publishes fresh data
    burst NAME AT  each site's first controller asks for a replica on every machine at the Unix time AT.
                   If it has been acknowledged before, it only goes on waiting
    report         sum up the folders of LOGS, one from each host

Each server checks its files with sha256sum before it is ready, and exits if they differ.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import msgspec
import tomli_w

from weightline.client import Client
from weightline.records.units import parse_rate

GPUS, GATEWAYS, SHARDS = 8, 4, 4
MODELS_A_DISK = 2.25
CHECK = 'cd "$0" && grep -qx "$1" name && sha256sum --quiet -c sums && echo ready && exec sleep inf'
RUNTIME = {"command": ["sh", "-c", CHECK, "{model_dir}", "{version}"], "ready": {"stdout": "ready"}}
WEIGHTLINE = [sys.executable, "-m", "weightline"]


class Site(msgspec.Struct):
    controllers: list[str]
    machines: list[str]
    wan: str


class Plan(msgspec.Struct):
    origin: str
    model_bytes: int
    sites: dict[str, Site]


class Outcome(msgspec.Struct):
    burst: str
    site: str
    wait_s: float
    received_bytes: dict[str, int]
    """By sender. It begins anew with each leader."""
    ended: dict[str, int]
    """Starts that ended, by reason."""


class Host:
    def __init__(self, plan: Plan, setup: Path, me: str, work: Path, logs: Path) -> None:
        self.plan, self.setup, self.me, self.work, self.logs = plan, setup, me, work, logs
        self.first_site = next(iter(plan.sites))
        homes = (name for name, site in plan.sites.items() if me in site.controllers + site.machines)
        self.site = next(homes, self.first_site)

    def init(self) -> None:
        origin = ["--origin", self.plan.origin]
        for name, site in self.plan.sites.items():
            options = ["--site", name, "--wan", site.wan, *origin, "--controller", *site.controllers]
            subprocess.run([*WEIGHTLINE, "init", "--dir", self.setup / name, *options], check=True)
            origin = ["--same-origin-as", str(self.setup / self.first_site / "c0")]

    def up(self) -> None:
        site, node, made = self.plan.sites[self.site], self.work / "node", self.setup / self.site
        if self.me in site.machines:
            command = ["agent", *self._agent_options(site, node)]
        else:
            is_origin = self.me == self.plan.origin
            command = ["origin" if is_origin else "controller"]
            if not node.exists():
                shutil.copytree(
                    made / ("origin" if is_origin else f"c{site.controllers.index(self.me)}"), node
                )
        os.sync()
        with (self.logs / "node.log").open("a") as log:
            subprocess.Popen(
                [*WEIGHTLINE, *command, "--dir", node], stdout=log, stderr=log, start_new_session=True
            )

    def join(self) -> None:
        if self.me == self.plan.origin:
            for name in list(self.plan.sites)[1:]:
                with self._client(self.first_site) as inviter, self._client(name) as invited:
                    invited.join_sites(inviter.invite_site().token)

    def publish(self, name: str) -> None:
        if self.me != self.plan.origin:
            return
        for site in self.plan.sites:
            with self._client(site) as client:
                for deployment in list(client.deployments()):
                    client.delete_deployment(deployment.name)
        with tempfile.TemporaryDirectory() as folder, self._client(self.first_site) as client:
            for shard in range(SHARDS):
                Path(folder, f"{shard}.bin").write_bytes(os.urandom(self.plan.model_bytes // SHARDS))
            Path(folder, "name").write_text(f"{name}:1\n")
            subprocess.run("sha256sum *.bin >sums", shell=True, cwd=folder, check=True)
            client.publish(f"{name}:1", folder, warm=0)

    def burst(self, name: str, at: str) -> None:
        site, asked = self.plan.sites[self.site], self.logs / f"{name}.asked"
        if self.me != site.controllers[0]:
            return
        with self._client(self.site, timeout_s=120) as client:
            before = Counter[str]()
            if not asked.exists():
                before = self._received(client)
                time.sleep(max(0, float(at) - time.time()))
                client.scale(name, f"{name}:1", len(site.machines), gpus=GPUS, runtime="check", drain_s=0)
                asked.touch()
            deployment = client.get_deployment(name)
            next(each for each in client.follow_endpoints(name) if len(each) == deployment.replicas)
            wait_s = time.time() - float(at)
            time.sleep(3)  # Machines report their last bytes a little later.
            ended = Counter(
                start.reason.code.value for start in client.starts(deployment=name) if start.ended_at
            )
            outcome = Outcome(name, self.site, wait_s, dict(self._received(client) - before), dict(ended))
        (self.logs / f"{name}.json").write_bytes(msgspec.json.encode(outcome))
        self._show(outcome)

    def report(self) -> None:
        outcomes = [
            msgspec.json.decode(path.read_bytes(), type=Outcome) for path in self.logs.glob("*/*.json")
        ]
        for outcome in sorted(outcomes, key=lambda outcome: (outcome.burst, outcome.site)):
            self._show(outcome)

    def _show(self, outcome: Outcome) -> None:
        size = self.plan.model_bytes
        floors = outcome.wait_s * parse_rate(self.plan.sites[outcome.site].wan) / size
        senders = ", ".join(
            f"{name} {count / size:.2f}" for name, count in sorted(outcome.received_bytes.items())
        )
        copies = sum(outcome.received_bytes.values()) / size
        print(
            f"{outcome.burst} {outcome.site}: {outcome.wait_s:.1f} s, {floors:.2f} floors, "
            f"{copies:.2f} copies ({senders}), ended {outcome.ended}"
        )

    def _agent_options(self, site: Site, node: Path) -> list[str]:
        if not node.exists():
            node.mkdir(parents=True)
            shutil.copy(self.setup / self.site / "join.token", node)
            (node / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": {"check": RUNTIME}}))
        options = {
            "--join": ",".join(site.controllers),
            "--name": self.me,
            "--gpus": GPUS,
            "--disk": int(MODELS_A_DISK * self.plan.model_bytes),
            "--runtimes": node / "runtimes.toml",
            "--gateway": self.me if self.me in site.machines[:GATEWAYS] else "off",
        }
        return [f"{name}={value}" for name, value in options.items()]

    def _client(self, site: str, timeout_s: float = 30) -> Client:
        return Client.from_file(self.setup / site / "cluster.json", timeout_s=timeout_s)

    @staticmethod
    def _received(client: Client) -> Counter[str]:
        return Counter(next(site for site in client.sites() if site.own).received_from)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name in ("plan", "setup", "me", "work", "logs"):
        parser.add_argument(name, type=str if name == "me" else Path)
    parser.add_argument("step", choices=("init", "up", "join", "publish", "burst", "report"))
    parser.add_argument("arguments", nargs="*")
    options = parser.parse_args()
    plan = msgspec.json.decode(options.plan.read_bytes(), type=Plan)
    getattr(Host(plan, options.setup, options.me, options.work, options.logs), options.step)(
        *options.arguments
    )


if __name__ == "__main__":
    main()

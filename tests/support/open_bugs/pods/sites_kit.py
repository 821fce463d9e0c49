"""A lab of several sites. The machines of s0 are the Nodes of a real API server, with two gate controllers and no kubelet."""

import os
import subprocess
import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

from kit import W, within


class Sites:
    def __init__(self, root):
        self.root, self.dir = root, root / "lab"

    def wl(self, site, *words):
        where = ["--cluster", self.dir / "sites" / site / "cluster.json"] if site else ["--dir", self.dir]
        return subprocess.run(
            [W, *map(str, (*words, *where))],
            capture_output=True,
            text=True,
            timeout=180,
            stdin=subprocess.DEVNULL,
        )

    def must(self, site, *words):
        result = self.wl(site, *words)
        assert result.returncode == 0, (words, result.stdout, result.stderr)
        return result.stdout

    def publish(self, site, version, *options, size=200_000):
        source = Path(tempfile.mkdtemp(dir=self.root))
        (source / "w.bin").write_bytes(os.urandom(size))
        self.must(site, "publish", version, source, "--warm", 0, *options)


@contextmanager
def kubernetes_site(sites=2, machines=1, *options):
    from tests.support.kubernetes.control_plane import control_plane, node
    from tests.support.kubernetes.gates import running_gates
    from weightline.lab.cluster import LocalCluster
    from weightline.lab.disks import remove_tree

    with ExitStack() as stack:
        lab = Sites(Path(tempfile.mkdtemp(prefix="weightline-test-")))
        stack.callback(remove_tree, lab.root)
        stack.callback(lab.wl, None, "down")
        lab.must(None, "up", "--sites", sites, "--machines", machines, "--controllers", 1, *options)
        plane = stack.enter_context(control_plane(lab.root / "plane"))
        names = [f"m{number}" for number in range(machines)]
        for name in names:
            config = LocalCluster(lab.dir).layout.config(name)
            config.write_text(f'pods_socket = "{lab.root}/{name}.pods"\n{config.read_text()}')
            plane.client().create(node(name))
        lab.must(None, "fault", "restart", *names)
        lab.gates = stack.enter_context(running_gates(lab.dir / "cluster.json", plane))
        assert within(30, lambda: lab.must("s0", "machines").count("ready") == machines)
        yield lab, plane

"""A real agent starts a server from memory while its victim is unconfirmed, and writes the copy later."""

from pathlib import Path

import pytest

from tests.support.clusters.local import PATIENCE_S, eventually, restart_agent, sha256_of_files, write_model
from weightline.client import State
from weightline.lab.disks import used_bytes

MB = 1_000_000
CAP_BYTES = 30 * MB


@pytest.mark.parametrize("fault", [None, "crash", "reboot"])
def test_it_serves_within_the_cap_and_is_on_the_disk_once_its_victim_has_gone(up, tmp_path, fault):
    lab = up(machines=2, controllers=1, disk_bytes=CAP_BYTES, memory_bytes=40 * MB)
    store = lab.layout.disk("m0").resolve()
    sizes = {"a.dat": 12 * MB, "more/b.dat": 10 * MB, "small.dat": 1000}
    sources = {
        name: write_model(tmp_path / name, sizes, seed) for seed, name in enumerate(("old:1", "new:1"))
    }
    with lab.client() as client:

        def copies() -> dict[str, tuple[bool, bool, bool]]:
            return {c.version: (c.in_memory, c.synced, c.custody) for c in client.copies(machine="m0")}

        for (version, source), machine in zip(sources.items(), ("m0", "m1"), strict=True):
            client.publish(version, source, warm=0)
            (start,) = client.wait(client.start(version, machine=machine), PATIENCE_S)
            client.stop([start.id])
        eventually(lambda: not list(client.starts(state="running,stopping")))
        lab.fault("pause", "origin")
        (start,) = client.wait(client.start("new:1", machine="m0"), PATIENCE_S)
        assert start.state is State.RUNNING, start.reason
        if fault == "crash":
            restart_agent(lab, "m0")
        eventually(lambda: copies() == {"old:1": (False, True, True), "new:1": (True, False, False)})
        assert sha256_of_files(start.model_dir) == sha256_of_files(sources["new:1"])
        assert sha256_of_files(store / "copies" / "old@1") == sha256_of_files(sources["old:1"])
        assert used_bytes(store) <= CAP_BYTES

        lab.fault("resume", "origin")
        eventually(lambda: copies() == {"new:1": (True, True, True)})
        assert client.get_start(start.id).state is State.RUNNING and used_bytes(store) <= CAP_BYTES
        in_memory = Path(start.model_dir).resolve()
        for node in ("origin", "m1"):
            lab.fault("pause", node)
        if fault == "reboot":
            lab.fault("power", "m0")
        client.stop([start.id])
        eventually(lambda: copies() == {"new:1": (False, True, True)} and not in_memory.exists())
        eventually(lambda: [each.name for each in (store / "copies").iterdir()] == ["new@1"])
        (start,) = client.wait(client.start("new:1", machine="m0"), PATIENCE_S)
        assert start.state is State.RUNNING, start.reason
        assert sha256_of_files(store / "copies" / "new@1") == sha256_of_files(sources["new:1"])

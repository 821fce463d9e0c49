"""`verify` reads what a server has, even if that is no longer in the store."""

import shutil

import tomli_w

from tests.support.clusters.local import PATIENCE_S, eventually, publish, restart_agent
from tests.support.servers import engine
from weightline.client import State
from weightline.lab.disks import flip_byte
from weightline.records.pods import COPY_DAMAGED


def test_a_server_on_the_former_folder_runs_on_until_that_has_wrong_bytes(up, tmp_path):
    runtimes = tmp_path / "runtimes.toml"
    runtimes.write_text(tomli_w.dumps({"runtimes": {"web": engine.runtime(tmp_path / "engine")}}))
    lab = up(machines=1, controllers=1, runtimes=str(runtimes))
    publish(lab, "m:1", 1_000_000)
    with lab.client() as client:

        def verdicts() -> list[tuple[object, ...]]:
            return [(each.checked, each.damaged) for each in client.verify(["m0"])]

        (start,) = client.wait(client.start("m:1", runtime="web"), PATIENCE_S)
        eventually(lambda: [copy.synced for copy in client.copies()] == [True])
        lab.fault("crash", "m0")
        store = lab.layout.disk("m0")
        shutil.copytree(former := store.rename(store.with_name("former")), store, symlinks=True)
        restart_agent(lab)
        eventually(lambda: verdicts() == [(("m:1",), ())])
        flip_byte(max((former / "copies/m@1").iterdir(), key=lambda path: path.stat().st_size))
        assert verdicts() == [(("m:1",), ("m:1",))]
        eventually(lambda: (reason := client.get_start(start.id).reason) and reason.cause == COPY_DAMAGED)
        eventually(lambda: client.get_start(start.id).state is State.FAILED)

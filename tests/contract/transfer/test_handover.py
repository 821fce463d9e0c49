"""A relay finishes its own fetch while a peer that is behind still reads from it."""

import logging
import threading

import pytest

from tests.support.transfer.rig import Rig, until, via
from weightline.records.plans import FetchPlan
from weightline.transfer.files import StoredFile
from weightline.transfer.outlet import Outlet


async def test_a_peer_keeps_its_source_when_the_staged_file_moves(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    caplog.set_level(logging.INFO)
    model = await rig.publish({"w": bytes(range(256)) * 8192})
    relay, child = await rig.machine(), await rig.machine()
    sending, moved, send = threading.Event(), threading.Event(), Outlet.send

    def send_late(outlet: Outlet, file: StoredFile, end: int) -> bool:
        sending.set()
        assert moved.wait(60)
        file.native.is_withdrawn = False  # As if it had looked just before the file was.
        return send(outlet, file, end)

    monkeypatch.setattr(Outlet, "send", send_late)
    fetch = relay.fetch(model, FetchPlan())
    (chunk_list,) = (await fetch.wait()).values()
    behind = child.fetch(model, via(relay))
    await until(sending.is_set)
    staged = relay.path(model.digest("w"))
    listed = staged.with_name("listed")
    relay.transfers.offer(model.manifest.files[0], [str(staged), str(listed)], lambda: chunk_list)
    await fetch.close()
    staged.rename(listed)
    moved.set()

    await child.finish(behind, model)
    assert "the connection was closed" not in caplog.text

"""A mirror that was removed is never sent a token that it did not have."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

from weightline.common.config import OriginAccess
from weightline.controller import former_mirrors
from weightline.controller.origin_tokens import token_mark
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.records.mirrors import FormerMirror, Mirror


async def test_it_is_left_alone_once_the_write_token_has_changed(tmp_path, monkeypatch):
    monkeypatch.setattr(former_mirrors, "TICK_S", 0)
    (token := tmp_path / "token").write_text("the-first-write-token")
    stores = Stores(Origin(OriginAccess(url="http://127.0.0.1:1", token_file=str(token))))
    former = FormerMirror("mirror-0", "http://127.0.0.1:2", token_mark(stores.origin))
    core = Mock(stores=stores, monotonic=lambda: 0.0, sites=SimpleNamespace(home=Mock(leads=False)))
    core.catalog.state.mirrors = {"mirror": Mirror("mirror", "s3://successor", former=(former,))}

    async def told() -> list[str]:
        core.origin_tokens.tell_too = (calls := asyncio.Queue()).put_nowait
        running = asyncio.create_task(former_mirrors.keep_closing_former_mirrors(core))
        stores = await calls.get()
        running.cancel()
        return [each.bucket.access.url for each in stores]

    assert await told() == [former.url]
    token.write_text("the-second-write-token")
    assert await told() == []

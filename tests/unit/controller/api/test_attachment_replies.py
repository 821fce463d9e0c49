"""The reply to an attach or a detach is of that write, whatever has come since."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from weightline.controller.api import attachments
from weightline.policy.state import CatalogState
from weightline.records.attachment_views import AttachmentBody, AttachmentView
from weightline.records.views import AttachmentState

RIVALS = {
    "another version": AttachmentView("sql", "b:1", None, AttachmentState.ATTACHED, 1, 1, None),
    "another count": AttachmentView("sql", "a:1", 1, AttachmentState.ATTACHED, 1, 1, None),
    "a detach": AttachmentView("sql", None, None, AttachmentState.DETACHED, 0, 0, None),
}


def api_showing(view: AttachmentView, monkeypatch: pytest.MonkeyPatch) -> SimpleNamespace:
    monkeypatch.setattr(attachments, "summary", lambda *_: view)
    return SimpleNamespace(state=CatalogState(), core=AsyncMock())


@pytest.mark.parametrize("rival", RIVALS)
async def test_an_attach_is_not_answered_with_a_later_write(monkeypatch, rival):
    api = api_showing(RIVALS[rival], monkeypatch)
    reply = await attachments.attach_to_deployment(api, "chat", "sql", AttachmentBody("a:1"), None)
    assert (reply.version, reply.replicas, reply.state) == ("a:1", None, AttachmentState.ATTACHING)
    assert reply.wanted > reply.attached, "a wait would end at once"


async def test_nor_is_a_detach(monkeypatch):
    api = api_showing(RIVALS["another version"], monkeypatch)
    reply = await attachments.detach_from_deployment(api, "chat", "sql", None)
    assert (reply.version, reply.state) == (None, AttachmentState.DETACHING)

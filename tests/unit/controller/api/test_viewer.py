"""What is taken out of the replies to a team."""

import pytest
from msgspec import json

from weightline.controller.api.viewer import WHOLE_FLEET, Viewer

VIEWER, HIDDEN = Viewer("a", {"a", "b"}), "(another team's)"


def censored(reply: object, viewer: Viewer = VIEWER) -> object:
    return json.decode(viewer.censor(json.encode(reply)))


@pytest.mark.parametrize(
    "shape",
    [
        lambda text: {"params": {"x": '"}'}, "reason": {"code": "c", "message": text}},
        lambda text: {"decisions": ['"first"', text], "others": [{"why": text}]},
        lambda text: {"notices": [text, text], "notice": text, "problem": text, "spared": {"a/m:1": text}},
    ],
)
def test_sentences_lose_other_teams_names_and_no_others(shape):
    text = "{} holds 'a/m:1' in '{}', not meta/m:1, a/b/c:1 or /srv/b/x; \\ it waits for {}."
    reply = shape(text.format("b/d", "b/x/m:1~0", "b/chat"))
    assert censored(reply) == shape(text.format(*[HIDDEN] * 3))
    assert censored(reply, WHOLE_FLEET) == reply


def test_a_teams_own_text_stays_as_it_is():
    reply = {"params": {"k": "v", "message": "b/x"}, "path": "b/w.bin", "text": '{"message":"b/x"}'}
    assert censored(reply) == reply
